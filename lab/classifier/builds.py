"""Runs a benchmark on other commits' programs: in this checkout's lab, and side by side.

A machine's state moves a score by more than most changes do. So two builds are judged at the same
time, with one seed, each in a lab of its own on half of the cores.
"""

import os
import subprocess
import sys
from pathlib import Path
from typing import NamedTuple

from lab.errors import LabError
from lab.runtime import RELAY_BIN, ROOT, in_parallel, lab_name

PROGRAMS = ("refract-client", "refract-relay", "refract-tap", "refractctl", "lab-scripts")


class Arm(NamedTuple):
    checkout: Path
    out: Path
    flags: tuple[str, ...] = ()


def check_built(checkout: Path) -> None:
    for name in PROGRAMS:
        program = checkout / "build" / (RELAY_BIN.name if name == "refract-relay" else "bin") / name
        if not program.exists():
            raise LabError(f"{program} is missing; run './run bench classifier --help'"
                           f" in {checkout}, which builds it")


def side_by_side(arms: list[Arm], command: list[str]) -> list[bool]:
    """Whether the command passed in each. It is also given the arm's flags, and its --out."""
    for arm in arms:
        check_built(arm.checkout)
    cores = sorted(os.sched_getaffinity(0))
    each = len(cores) // len(arms)

    def run(index: int) -> subprocess.CompletedProcess[str]:
        own = ",".join(map(str, cores[index * each:][:each]))
        return subprocess.run(
            ["taskset", "--cpu-list", own, *command, *arms[index].flags,
             f"--out={arms[index].out.absolute()}"],
            env={**os.environ, "REFRACT_PRODUCT": str(arms[index].checkout.absolute()),
                 "LAB": f"{lab_name()}{index}"},
            cwd=ROOT, stdout=subprocess.PIPE, text=True)

    results = in_parallel(run, range(len(arms)))
    for arm, result in zip(arms, results):
        sys.stdout.write(f"\nThe programs of {arm.checkout}:\n{result.stdout}")
        sys.stdout.flush()
    return [result.returncode == 0 for result in results]
