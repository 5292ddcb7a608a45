"""A running tap and relay that were exported by 0.3.0, and whose users have today's client."""

import shutil
import subprocess
from pathlib import Path

import pytest

from lab.runtime import BIN, wait_until
from running_station import Operator
from test_released import HOST


@pytest.fixture
def daemons():
    """The folder of the programs that the nodes run."""
    return BIN


@pytest.fixture
def ctl(tmp_path, request, daemons):
    """Its parameter, if any, lists the files that the nodes start without."""
    root = shutil.copytree(Path(__file__).with_name("released") / "0.3.0", tmp_path / "0.3.0")
    for key in root.glob("*/keys/*"):
        key.chmod(0o600)
    missing = getattr(request, "param", [])
    for name in missing:
        (root / name).unlink()
    for name in ("station/fleet.toml", "station/.fleet.sent"):
        text = (root / name).read_text().replace("[station]", "[station]\nprofile_version = 7")
        tables = text.split("\n\n")
        (root / name).write_text("\n\n".join(
            table for table in tables if '"tap1"' not in table and '"relay1"' not in table))
    with (root / "nodes.log").open("a") as log, subprocess.Popen(
            ["unshare", "--net", "--mount", "sh", "-ec", HOST, daemons], cwd=root,
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log) as host:
        assert host.stdout.readline()
        operator = Operator(root, host)
        if not missing:
            wait_until(lambda: "down" not in operator.states(), "the nodes")
        yield operator
    print((root / "nodes.log").read_text())
