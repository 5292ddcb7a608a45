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
from lab.runtime import BIN, RELAY_BIN, ROOT, in_parallel, lab_name

# The last learns profiles and draws visits with the product's own code.
PRODUCT = ("refract-client", "refract-relay", "refract-tap", "refractctl", "lab-scripts")
_VARIABLE = "REFRACT_LAB_BUILD"


class Arm(NamedTuple):
    checkout: Path
    out: Path


def is_arm() -> bool:
    return _VARIABLE in os.environ


def assemble(arm: Arm) -> Path:
    """A build folder of links: to the arm's product, and to this checkout's other programs."""
    theirs, folder = arm.checkout.absolute() / "build", arm.out.absolute() / "build"
    links = {Path("bin", program.name): program for program in BIN.iterdir()}
    for name in PRODUCT:
        place = Path(RELAY_BIN.name if name == "refract-relay" else "bin", name)
        if not (theirs / place).exists():
            raise LabError(f"{theirs / place} is missing; run './run bench classifier --help'"
                           f" in {arm.checkout}, which builds it")
        links[place] = theirs / place
    for place, program in links.items():
        (folder / place).parent.mkdir(parents=True, exist_ok=True)
        (folder / place).unlink(missing_ok=True)
        (folder / place).symlink_to(program)
    return folder


def side_by_side(arms: list[Arm], command: list[str]) -> list[bool]:
    """Whether the command passed in each. It is also given the arm's folder as --out."""
    cores, folders = sorted(os.sched_getaffinity(0)), list(map(assemble, arms))
    each = len(cores) // len(arms)

    def run(index: int) -> subprocess.CompletedProcess[str]:
        own = ",".join(map(str, cores[index * each:][:each]))
        return subprocess.run(
            ["taskset", "--cpu-list", own, *command, f"--out={arms[index].out.absolute()}"],
            env={**os.environ, _VARIABLE: str(folders[index]), "LAB": f"{lab_name()}{index}"},
            cwd=ROOT, stdout=subprocess.PIPE, text=True)

    results = in_parallel(run, range(len(arms)))
    for arm, result in zip(arms, results):
        sys.stdout.write(f"\nThe programs of {arm.checkout}:\n{result.stdout}")
        sys.stdout.flush()
    return [result.returncode == 0 for result in results]
