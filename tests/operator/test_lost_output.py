"""A command whose output is lost says so, and fails."""

import json
import subprocess
from pathlib import Path

import pytest

from lab.runtime import BIN

SERVER = {"client_hellos": 6, "server_hellos": 6, "tls13": 6, "names": {"news.example": 6},
          "syns": [[1, 0]], "syn_acks": [[1, 20_000]]}


@pytest.mark.parametrize("words", ["decoy candidates census", "status --json", "--version"])
def test_output_to_a_full_disk_is_a_failure(tmp_path: Path, words: str) -> None:
    def ctl(command: str, output: str) -> subprocess.CompletedProcess[str]:
        with open(tmp_path / output, "w") as file:
            return subprocess.run(["unshare", "--net", BIN / "refractctl", *command.split()],
                                  cwd=tmp_path, stdout=file, stderr=subprocess.PIPE, text=True)

    (tmp_path / "census").write_text(
        json.dumps({"census": 1, "from": 0, "to": 600, "servers": {"192.0.2.1": SERVER}}))
    assert ctl("init", "said").returncode == 0
    assert ctl(words, "said").returncode == 0
    lost = ctl(words, "/dev/full")
    assert lost.returncode == 1 and "its output could not be written" in lost.stderr


def test_so_is_an_error_that_cannot_be_written(tmp_path: Path) -> None:
    with open("/dev/full", "w") as full:
        assert subprocess.run(["unshare", "--net", BIN / "refractctl", "check"], cwd=tmp_path,
                              stdout=full, stderr=full).returncode == 1
