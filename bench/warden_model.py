"""The long searches of the spin model with a warden. Two losses take over 10 GB of memory."""

import argparse
import re
import shutil
import subprocess
import sys
import tempfile

from bench import report
from bench.report import Figure
from lab.runtime import ROOT, in_parallel

SEARCHES = {
    "one-loss": ["-DLOSSES=1"],
    "two-losses": ["-DLOSSES=2"],
    "gates-link": ["-DLOSSES=0", "-DLINKS=1"],
}


def _search(name: str) -> list[Figure]:
    """States are stored as 64-bit hashes, so there is a slight chance that one is missed."""
    with tempfile.TemporaryDirectory() as folder:
        shutil.copytree(ROOT / "model", folder, dirs_exist_ok=True)
        for command in (["spin", "-DWARDEN", *SEARCHES[name], "-a", "handoff.pml"],
                        ["cc", "-O2", "-w", "-DSAFETY", "-DNOREDUCE", "-DHC4", "-opan", "pan.c"]):
            subprocess.run(command, cwd=folder, check=True)
        said = subprocess.check_output(["./pan", "-E", "-w28", "-m500000"], cwd=folder, text=True)
    [states] = re.findall(r"(\S+) states, stored", said)
    is_proved = "errors: 0" in said and not re.search("not completed|too small", said)
    if not is_proved:
        print(said, file=sys.stderr)
    return [Figure(f"{name}: states", float(states)),
            Figure(f"{name}: ended with no error", is_proved, at_least=1)]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--searches", nargs="+", choices=SEARCHES, default=list(SEARCHES))
    found = in_parallel(_search, parser.parse_args().searches)
    return 0 if report.report("warden_model", 0, sum(found, [])) else 1


if __name__ == "__main__":
    sys.exit(main())
