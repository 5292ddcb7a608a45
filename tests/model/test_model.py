"""Searches the spin model of the handoff exhaustively: whole, and with each safeguard left out."""

import re
import shutil
import subprocess
from pathlib import Path

import pytest

MODEL = Path(__file__).parents[2] / "model"
SAFEGUARDS = dict(re.findall(r"^#define (\w+) (\d\d+)", (MODEL / "rules.pml").read_text(), re.M))


def search(folder: Path, without: str) -> str:
    shutil.copytree(MODEL, folder, dirs_exist_ok=True)
    for command in (["spin", f"-DWITHOUT={without}", "-a", "handoff.pml"],
                    ["cc", "-O1", "-w", "-DSAFETY", "-DNOREDUCE", "-DCOLLAPSE", "-opan", "pan.c"]):
        subprocess.run(command, cwd=folder, check=True)
    return subprocess.check_output(["./pan", "-E", "-w24"], cwd=folder, text=True)


def test_no_order_of_events_breaks_a_promise(tmp_path: Path) -> None:
    report = search(tmp_path, "0")
    assert "errors: 0" in report, report
    assert "Search not completed" not in report and "depth too small" not in report, report


def test_every_rule_has_a_switch() -> None:
    assert {int(number) // 10 for number in SAFEGUARDS.values()} >= {*range(1, 13), *range(21, 26)}


@pytest.mark.parametrize("safeguard", SAFEGUARDS)
def test_leaving_out_a_safeguard_breaks_a_promise(tmp_path: Path, safeguard: str) -> None:
    assert re.search(r"pan:1: assertion violated", search(tmp_path, safeguard))
