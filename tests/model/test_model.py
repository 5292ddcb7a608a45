"""Searches each spin model exhaustively: whole, and with each of its safeguards left out."""

import re
import shutil
import subprocess
from pathlib import Path

import pytest

MODEL = Path(__file__).parents[2] / "model"
# By the file that lists a model's safeguards: how spin is to read the model.
MODELS = {
    "rules": ["handoff.pml"],
    "early_takeover": ["early_takeover.pml"],
    "late_watch": ["late_watch.pml"],
}
# The bounds within which each of the warden's safeguards is first missed, if not the least.
WARDENS_BOUNDS = {"VOUCHED": ["-DLOSSES=1"], "READS_ROUTER": ["-DLOSSES=1"],
                  "OWNS_UP": ["-DLOSSES=1"], "TOLD_FIRST": ["-DLOSSES=1"],
                  "SPARE": ["-DLOSSES=0", "-DLINKS=7"]}


def safeguards(model: str) -> dict[str, str]:
    """They are defined ahead of the file's first #include, if it has one."""
    head = (MODEL / f"{model}.pml").read_text().partition("#include")[0]
    return dict(re.findall(r"^#define (\w+) (\d+)", head, re.M))


def search(folder: Path, model: str, without: str, *defines: str, depth: int = 500_000,
           flags: tuple[str, ...] = ("-DCOLLAPSE",)) -> str:
    shutil.copytree(MODEL, folder, dirs_exist_ok=True)
    for command in (["spin", f"-DWITHOUT={without}", *defines, "-a", *MODELS[model]],
                    ["cc", "-O1", "-w", "-DSAFETY", "-DNOREDUCE", *flags, "-opan", "pan.c"]):
        subprocess.run(command, cwd=folder, check=True)
    return subprocess.check_output(["./pan", "-E", "-w24", f"-m{depth}"], cwd=folder, text=True)


def assert_proved(report: str) -> None:
    assert "errors: 0" in report, report
    assert "Search not completed" not in report and "depth too small" not in report, report


@pytest.mark.parametrize("model", MODELS)
def test_no_order_of_events_breaks_a_promise(tmp_path: Path, model: str) -> None:
    assert_proved(search(tmp_path, model, "0"))


def test_a_takeover_at_the_hello_breaks_no_promise_but_for_replays(tmp_path: Path) -> None:
    assert_proved(search(tmp_path, "early_takeover", "FRESH", "-DREPLAYS=false"))


def test_a_search_that_is_cut_short_proves_nothing(tmp_path: Path) -> None:
    report = search(tmp_path, "early_takeover", "0", depth=5)
    assert "errors: 0" in report
    with pytest.raises(AssertionError):
        assert_proved(report)


def test_every_rule_has_a_switch() -> None:
    numbers = safeguards("rules").values()
    assert {int(number) // 10 for number in numbers} >= {*range(1, 13), *range(21, 26)}


@pytest.mark.parametrize(("model", "safeguard"),
                         [(model, name) for model in MODELS for name in safeguards(model)])
def test_leaving_out_a_safeguard_breaks_a_promise(tmp_path: Path, model: str,
                                                  safeguard: str) -> None:
    assert re.search(r"pan:1: assertion violated", search(tmp_path, model, safeguard))


def test_no_order_of_events_breaks_a_promise_beside_a_warden(tmp_path: Path) -> None:
    """`./run bench warden_model` adds losses of memory, and the gate's link."""
    assert_proved(search(tmp_path, "rules", "0", "-DWARDEN", "-DLOSSES=0",
                         flags=("-O2", "-DHC4")))


@pytest.mark.parametrize("safeguard", safeguards("warden_rules"))
def test_leaving_out_a_wardens_safeguard_breaks_a_promise(tmp_path: Path, safeguard: str) -> None:
    """Breadth first, since each takes few steps to go wrong."""
    bounds = WARDENS_BOUNDS.get(safeguard, ["-DLOSSES=0"])
    report = search(tmp_path, "rules", safeguard, "-DWARDEN", "-DBRIEF", *bounds,
                    flags=("-DBFS", "-DHC4"))
    assert re.search(r"pan:1: assertion violated", report)
