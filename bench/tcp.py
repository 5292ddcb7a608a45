"""How closely the relay's TCP follows a real Linux socket, and what it costs by itself."""

import json
import os
import re
import subprocess
import sys

from bench.report import Figure, parser, report
from lab.runtime import BIN

LINKS = {
    "CleanLink": "clean link",
    "Loss": "1% loss",
    "HeavyLoss": "6% loss",
    "LossAndReordering": "1% loss, 2% reordering",
}


def live(tests: str, **settings: int) -> str:
    """Runs tests that need a real socket. They fail on any difference, which is counted here."""
    return subprocess.run(
        [BIN / "tcp_test", "--gtest_also_run_disabled_tests", f"--gtest_filter={tests}"],
        env=os.environ | {name: str(value) for name, value in settings.items()},
        stdout=subprocess.PIPE, text=True, check=False,
    ).stdout


def scripts() -> Figure:
    output = live("*Live*")
    return Figure("scripts with every packet the same", output.count("[       OK ]"), "",
                  output.count("[ RUN      ]"), ratio_at_least=0.9)


def survey(link: str, seed: int, count: int) -> Figure:
    output = live(f"*Survey.{link}", TCP_FIRST=seed, TCP_COUNT=count)
    differences, packets = map(int, re.findall(r"(\d+) first differences in (\d+)", output)[0])
    return Figure(f"packets per difference, {LINKS[link]}", packets / max(differences, 1),
                  at_least=200)


def rates() -> list[Figure]:
    runs = json.loads(subprocess.check_output([BIN / "tcp-rates", "--benchmark_format=json"]))
    cost = {run["name"]: run["cpu_time"] for run in runs["benchmarks"]}
    return [
        Figure("takeover and a 1 KB answer", cost["download/1000"] / 1000, "us"),
        Figure("takeover and a 100 KB answer", cost["download/100000"] / 1000, "us"),
        Figure("bulk, one core", 8e7 / cost["download/10000000"], "Gbps"),
    ]


def main() -> bool:
    arguments = parser(__doc__)
    arguments.add_argument("--count", type=int, default=100, help="conversations on each link")
    options = arguments.parse_args()
    surveys = [survey(link, options.seed, options.count) for link in LINKS]
    return report("tcp", options.seed, [scripts(), *surveys, *rates()],
                  kernel=os.uname().release)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
