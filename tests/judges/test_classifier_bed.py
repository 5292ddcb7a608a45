"""The conditions of a classifier's run: whose programs it judges, and how busy its hosts are."""

import json
import os
import sys

import pytest

from bench.classifier import lab_figures
from lab.classifier import builds, trial
from lab.errors import LabError
from lab.runtime import BIN, RELAY_BIN

STAT = """cpu  900 0 0 900 0 0 0 0 0 0
cpu1 30 1 9 35 5 2 8 10 7 0
cpu10 500 0 0 0 0 0 0 0 0 0
cpu2 0 0 0 100 0 0 0 0 0 0
intr 5
"""
# What a lab would run, and where.
SHOW = """
import json, os, pathlib, sys
from lab.runtime import BIN, PROGRAMS, RELAY_BIN, lab_name
out = pathlib.Path(sys.argv[1].removeprefix("--out="))
out.mkdir()
programs = PROGRAMS / "refractctl", RELAY_BIN / "refract-relay", BIN / "lab-web"
(out / "seen").write_text(json.dumps({
    "programs": [str(each.resolve()) for each in programs],
    "own": [lab_name(), *os.sched_getaffinity(0)]}))
sys.exit(out.name == "failing")
"""


def built(checkout):
    for folder in {"bin", RELAY_BIN.name}:
        (checkout / "build" / folder).mkdir(parents=True)
        for name in (*builds.PROGRAMS, "lab-web"):
            (checkout / "build" / folder / name).touch()
    return checkout


def test_only_the_hosts_cores_count_and_withheld_time_is_busy():
    assert trial.core_ticks(STAT, [1, 2]) == {"all": 200, "idle": 140}


@pytest.mark.parametrize("shares, passes", [([59, 20], True), ([20, 61], False)])
def test_a_run_misses_if_any_machines_hosts_were_too_busy(tmp_path, shares, passes):
    folders = [tmp_path / str(share) for share in shares]
    for folder, share in zip(folders, shares):
        folder.mkdir()
        (folder / trial.LATENESS_FILE).write_text('{"internet": {"frames": 9, "overdue": 0}}')
        (folder / trial.PAGES_FILE).write_text("[1]")
        (folder / trial.BUSY_FILE).write_text(str(share))
    assert all(figure.met for figure in lab_figures(folders)) == passes


def test_each_arm_has_its_own_product_and_cores_and_the_same_lab(tmp_path):
    arms = [builds.Arm(built(tmp_path / f"{name}-checkout"), tmp_path / name)
            for name in ("passing", "failing")][:len(os.sched_getaffinity(0))]
    assert builds.side_by_side(arms, [sys.executable, "-c", SHOW]) == [True, False][:len(arms)]
    seen = [json.loads((arm.out / "seen").read_text()) for arm in arms]
    for arm, each in zip(arms, seen):
        build = arm.checkout / "build"
        assert each["programs"] == list(map(str, (
            build / "bin/refractctl", build / RELAY_BIN.name / "refract-relay",
            (BIN / "lab-web").resolve())))
    owned = [thing for each in seen for thing in each["own"]]
    assert len(set(owned)) == len(owned)


def test_a_checkout_that_is_not_built_is_named(tmp_path):
    with pytest.raises(LabError, match="other/build/bin/refract-client is missing"):
        builds.side_by_side([builds.Arm(tmp_path / "other", tmp_path / "out")], ["true"])
