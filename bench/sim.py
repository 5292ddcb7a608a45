"""Handoffs in the seeded simulator, under every fault, judged against the promises P1 to P4."""

import json
import os
import subprocess
import sys
from pathlib import Path

from bench.report import Figure, parser, report
from lab.runtime import BIN

Counts = dict[str, int]
# The other three kinds take turns with power losses and long cuts, and so make those rarer.
CORE_FAULTS = ("kill-relay,pause-relay,cut-relay,kill-tap,pause-tap,cut-tap,wipe-tap,power-tap,"
               "long-cut-tap,reroute,freeze,reset,alter")
TIMING_FAULTS = f"{CORE_FAULTS},cut-pair,change-fleet,unplug-tap,slow-tap,stop-relay,stop-tap"
WARDEN_FAULTS = ("long-cut-tap,power-tap,slow-tap,unplug-tap,wipe-tap,cut-tap,kill-relay,reroute,"
                 "kill-warden,pause-warden,cut-warden,kill-hook,stall-hook,take-back,drain-tap")


def simulate(*arguments: object, program: Path = BIN / "refract-sim",
             quiet: bool = False) -> Counts:
    """The counts over all runs. Violations go to stderr, each with its seed."""
    done = subprocess.run([program, "--json", *map(str, arguments)], stdout=subprocess.PIPE,
                          stderr=subprocess.DEVNULL if quiet else None)
    counts: Counts = json.loads(done.stdout or '{"violation: the simulator crashed": 1}')
    return counts


def section(counts: Counts, title: str) -> Counts:
    return {name.removeprefix(f"{title}: "): count for name, count in counts.items()
            if name.startswith(f"{title}: ") and count > 0}


def _marks_of_loss(title: str, counts: Counts) -> list[Figure]:
    """Against the plain flows that crossed a tap in the same runs."""
    headers = section(counts, "headers")

    def share(kind: str, family: str, mark: str) -> float:
        flows = headers.get(f"{kind} {family} flows", 1)
        return 100 * headers.get(f"{kind} flows that {mark}", 0) / flows

    return [Figure(f"{title}: flows that {mark}", share("refracted", family, mark), "%",
                   baseline=share("plain", family, mark))
            for family, mark in (("IPv4", "skipped IP IDs"), ("IPv6", "changed their flow label"))]


def figures_of(title: str, counts: Counts) -> list[Figure]:
    ends = section(counts, "ends")
    aborted, closed = ends.get("successor's reset", 0), ends.get("successor's close", 0)
    return [
        Figure(f"{title}: handoffs", counts.get("handoffs", 0)),
        Figure(f"{title}: faults", sum(section(counts, "faults").values())),
        Figure(f"{title}: successions", counts.get("successions", 0)),
        Figure(f"{title}: successors that aborted", 100 * aborted / max(aborted + closed, 1), "%"),
        *(Figure(f"{title}: apart, {name}", count)
          for name, count in section(counts, "counted apart").items()),
        *(Figure(f"{title}: deaths, {name}", count)
          for name, count in section(counts, "deaths").items()),
        *_marks_of_loss(title, counts),
        *(Figure(f"{title}: {name}", count) for name, count in section(counts, "flaw").items()),
        Figure(f"{title}: flawed flows", counts.get("flows: flawed", 0), at_most=0),
        Figure(f"{title}: violations", sum(section(counts, "violation").values()), at_most=0),
    ]


def main() -> bool:
    arguments = parser(__doc__)
    arguments.add_argument("--minutes", type=int, default=1, help="for each of seven campaigns")
    arguments.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    arguments.add_argument("--handoffs", type=int, default=2_000_000,
                           help="the fewest that pass")
    options = arguments.parse_args()
    common = ("--seed", options.seed * 10**6, "--runs", 10**6, "--minutes", options.minutes,
              "--jobs", options.jobs)
    campaigns = {"lone faults": simulate(*common, "--lone"), "overlapping": simulate(*common),
                 "13 kinds, lone": simulate(*common, "--faults", CORE_FAULTS, "--lone"),
                 "13 kinds, overlapping": simulate(*common, "--faults", CORE_FAULTS),
                 "slow taps and clocks": simulate(*common, "--faults", TIMING_FAULTS,
                                                  "--drift", 0.0002),
                 "recovery": simulate(*common, "--faults", TIMING_FAULTS, "--recover"),
                 "wardens": simulate(*common, "--wardens", "--faults", WARDEN_FAULTS, "--busy", 20,
                                     "--fault-gap", 700, "--router-delay", 300,
                                     "--router-gap", 10_000)}
    handoffs = sum(counts.get("handoffs", 0) for counts in campaigns.values())
    return report("sim", options.seed, [
        *(figure for title, counts in campaigns.items() for figure in figures_of(title, counts)),
        Figure("handoffs", handoffs, at_least=options.handoffs),
    ], counts=campaigns)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
