"""The design load in virtual time: 3,000 pages a second through 24 taps and 150 relays.

The real cores carry whole pages with their cover, and every byte is checked. After a calm time a
tap and a third of the relays lose power, and later one route group's load rises tenfold. It shows
the fleet's logic and tables, and nothing of XDP or speed. See docs/results.md.
"""

import argparse
import json
import math
import subprocess
import sys
from collections import Counter
from pathlib import Path
from statistics import mean
from typing import Iterable, Iterator

from bench.crowds import Load
from bench.report import Figure, parser, report
from bench.users import quantile
from lab import profiles
from lab.plan import Options
from lab.promises.record import Row
from lab.runtime import BIN, CORES, lab_name

GROUPS, TAPS, RELAYS, RATE = 8, 24, 150, 3000
SURGE = 10
# In seconds. Every user loads a page once in the first phase's length.
PHASES = {"filling": 8, "calm": 6, "outage": 6, "back": 4, "surge": 3, "after": 5}
# A tap's table, for each page a second in its group. That holds a run's flows in a tenth of the
# default's memory.
_TAP_FLOWS = 500
Spans = dict[str, tuple[int, int]]


def spans_of(lengths: Iterable[int]) -> Spans:
    spans, start = {}, 0
    for name, length in zip(PHASES, lengths):
        spans[name] = start, start + length
        start += length
    return spans


def simulate(args: argparse.Namespace, decoys: Iterable[Path]) -> Iterator[Row]:
    """Yields the totals after each second, until the last load has ended."""
    spans, each_group = spans_of(args.phases), args.rate / args.groups
    command = [BIN / "bench-design-load", *decoys, "--seed", args.seed, "--threads", args.threads,
               "--groups", args.groups, "--taps", args.taps, "--relays", args.relays,
               "--tap-flows", round(_TAP_FLOWS * each_group), "--rate", args.rate,
               "--users", round(args.rate * spans["filling"][1]), "--seconds", sum(args.phases),
               "--outage", *spans["outage"], "--surge", *spans["surge"],
               "--newcomers", (SURGE - 1) * each_group]
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE) as program:
        yield from map(json.loads, program.stdout or [])
    if program.returncode:
        sys.exit(f"bench-design-load ended with status {program.returncode}")


def _print_second(seconds: list[Row]) -> None:
    now = seconds[-1]
    before = seconds[-2] if len(seconds) > 1 else {"outcomes": {}, "wire_bytes": 0}
    flows = Counter[str](now["outcomes"]) - Counter[str](before["outcomes"])
    failed = sum(bool(load["error"]) for load in now["loads"])
    row = {"second": len(seconds), "pages": len(now["loads"]) - failed, "failed": failed,
           "Mbit": (now["wire_bytes"] - before["wire_bytes"]) * 8e-6, "won": flows["won"],
           "plain": flows.total() - flows["won"] - flows["succeeded"],
           "busy %": 100 * mean(now["busy"]), "busiest": 100 * max(now["busy"]),
           **{name: now[name] for name in ("flows", "tunnels", "rationing", "in_line", "deposed")}}
    if len(seconds) == 1:
        print("".join(f"{title:>10}" for title in row))
    print("".join(f"{value:10.0f}" for value in row.values()), flush=True)


def figures(seconds: list[Row], spans: Spans) -> list[Figure]:
    loads = [Load(**load) for second in seconds for load in second["loads"]]

    def waits(title: str, some: list[Load], most_failed: int | None) -> list[Figure]:
        times = [load.wait for load in some] or [math.nan]
        return [Figure(f"{title}: median", quantile(times, 0.5), "s"),
                Figure(f"{title}: p99", quantile(times, 0.99), "s"),
                Figure(f"{title}: failed, of those begun", sum(bool(load.error) for load in some),
                       "", len(some), at_most=most_failed)]

    cut = spans["outage"][0] if spans["outage"][0] < spans["outage"][1] else math.inf
    under_way = [load for load in loads if load.start < cut <= load.end]
    others = [load for load in loads if load.kind == "page" and not load.start < cut <= load.end]
    found = []
    for name, (since, until) in spans.items():
        if since < until:
            ended = sum(since <= load.end < until and not load.error for load in loads)
            offered = sum(since <= load.start < until for load in loads) / (until - since)
            found += [Figure(f"{name}: pages", ended / (until - since), "/s", offered,
                             ratio_at_least=0.97 if name == "calm" else None),
                      *waits(name, [load for load in others if since <= load.start < until], 0)]
    useful = sum(load.bytes for load in loads)
    return [*found,
            # A page that is loading from a relay when it dies is lost.
            *waits("under way at the outage", under_way, None),
            Figure("of those, not with their tunnel",
                   sum(load.error not in ("", "tunnel lost") for load in under_way), at_most=0),
            *waits("newcomers", [load for load in loads if load.kind == "newcomer"], None),
            Figure("mean page", mean(load.bytes for load in loads if not load.error) / 1e6, "MB"),
            Figure("wire bytes for each useful one", seconds[-1]["wire_bytes"] / useful),
            Figure("wrong bytes", sum(load.error == "wrong bytes" for load in loads), at_most=0),
            Figure("flows that leaked a decoy's bytes", seconds[-1]["leaks"], at_most=0),
            Figure("flows taken from a living relay: before the outage",
                   seconds[spans["outage"][0] - 1]["deposed"], at_most=0),
            Figure("in all, with those of the lost gate", seconds[-1]["deposed"])]


def arguments() -> argparse.ArgumentParser:
    known = parser(__doc__)
    for name, default in (("groups", GROUPS), ("taps", TAPS), ("relays", RELAYS), ("rate", RATE),
                          ("threads", CORES)):
        known.add_argument(f"--{name}", type=int, default=default)
    known.add_argument("--phases", type=int, nargs=len(PHASES), default=list(PHASES.values()),
                       metavar=tuple(PHASES), help="their lengths in seconds")
    return known


def main() -> int:
    args = arguments().parse_args()
    seconds = []
    for second in simulate(args, profiles.learned(lab_name(), Options(visits=120)).values()):
        seconds.append(second)
        _print_second(seconds)
    errors = Counter(load["error"] for each in seconds for load in each["loads"] if load["error"])
    met = report("design_load", args.seed, figures(seconds, spans_of(args.phases)),
                 errors=errors, outcomes=+Counter(seconds[-1]["outcomes"]))
    return 0 if met else 1


if __name__ == "__main__":
    sys.exit(main())
