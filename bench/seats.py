"""Up to 28 times the users that a station has room for, in the simulator on the real cores."""

import math
import os
import sys
from collections import Counter
from pathlib import Path
from typing import NamedTuple

from bench.report import Figure, parser, report
from bench.sim import Counts, section, simulate
from lab.runtime import BIN, in_parallel

# Of what fills the station. The first is the baseline of a page's time.
LOADS = (0.3, 1, 1.5, 3, 10, 28)
SECONDS, COUNTED = 70, 40
# One relay's share of a million users online, and of 1,700 new ones a second.
ONLINE, NEWCOMERS_A_SECOND, SHARDS = 6700, 1700 / 150, 4
LINE_SECONDS = 5
CRISIS_GATHERS, CRISIS_SECONDS, CRISIS_COUNTED = 20, 50, 25


class Station(NamedTuple):
    users: int  # who about fill it
    arguments: tuple[object, ...]


STATIONS = {
    "backplane": Station(40, ("--relays", 3, "--backplane", 100)),
    "many-relays": Station(40, ("--relays", 60, "--backplane", 100)),
    "time": Station(25, ("--relays", 1, "--slowness", 8)),
}


def _run(args: tuple[object, ...], seed: int, program: Path, seconds: int = SECONDS,
         counted: int = COUNTED) -> Counts:
    return simulate("--crowd", "--faults", "none", "--loss", 0, "--quiet", 0, "--seed", seed,
                    "--busy", seconds, "--counts-from", seconds - counted, *args, program=program)


def _times(counts: Counts, what: str) -> list[float]:
    tenths = Counter(section(counts, f"{what} by tenths"))
    return sorted(int(each) / 10 for each in tenths.elements())


def _quantile(times: list[float], share: float) -> float:
    return times[int(share * len(times))] if times else math.inf


def _harm(title: str, runs: list[Counts]) -> list[Figure]:
    return [
        Figure(f"{title}: failed pages", sum(len(_times(c, "failed pages")) for c in runs),
               at_most=0),
        Figure(f"{title}: violations", sum(sum(section(c, "violation").values()) for c in runs),
               at_most=0),
        *(Figure(f"{title}: longest wait for {what}",
                 max((time for c in runs for time in _times(c, counted)), default=0), "s",
                 at_most=60)
          for what, counted in (("a new stream", "answers"), ("a byte", "silences"))),
    ]


def _surge(name: str, runs: dict[float, Counts]) -> list[Figure]:
    rates = {load: len(_times(counts, "pages")) / COUNTED for load, counts in runs.items()}
    alone = _quantile(_times(runs[LOADS[0]], "pages"), 0.99)
    figures = []
    for load, counts in runs.items():
        title, is_surge = f"{name}, {load}x", load >= 3
        plain = sum(count for outcome, count in section(counts, "relay").items()
                    if outcome not in ("won", "succeeded"))
        figures += [
            Figure(f"{title}: pages, to the peak", rates[load], "/s", max(rates.values()),
                   ratio_at_least=0.9 if is_surge else None),
            Figure(f"{title}: median page", _quantile(_times(counts, "pages"), 0.5), "s"),
            Figure(f"{title}: p99 once its turn has come, to a light load's",
                   _quantile(_times(counts, "turns"), 0.99), "s", alone),
            Figure(f"{title}: the same, without the search for a first tunnel",
                   _quantile(_times(counts, "admitted turns"), 0.99), "s", alone),
            Figure(f"{title}: flows left plain", 100 * plain / (plain + counts["handoffs"]), "%"),
        ]
    return figures + _harm(name, list(runs.values()))


def _crisis(online: int, seed: int, program: Path) -> list[Figure]:
    """With fewer users than a relay's share, the relay is as much smaller."""
    share = online / ONLINE
    newcomers = round(share * NEWCOMERS_A_SECOND * (CRISIS_SECONDS - CRISIS_GATHERS))
    counts = _run(("--chats", "--users", online + newcomers, "--newcomers", newcomers,
                   "--gathers", CRISIS_GATHERS, "--relays", SHARDS, "--slowness", 1 / share,
                   "--backplane", round(800 * share), "--decoy-handshakes", round(4000 * share)),
                  seed, program, CRISIS_SECONDS, CRISIS_COUNTED)
    lines = _times(counts, "lines")
    lines += [math.inf for age in _times(counts, "unanswered lines") if age > LINE_SECONDS]
    return [
        Figure("crisis: tunnels, to users", counts["tunnels at the end"], "", online + newcomers),
        Figure("crisis: lines", len(lines)),
        Figure("crisis: lines echoed within 5 s",
               100 * sum(time <= LINE_SECONDS for time in lines) / len(lines), "%", at_least=95),
        Figure("crisis: median line", _quantile(lines, 0.5), "s"),
        Figure("crisis: pages", len(_times(counts, "pages")) / CRISIS_COUNTED, "/s",
               at_least=share),
        *_harm("crisis", [counts]),
    ]


def main() -> int:
    arguments = parser(__doc__)
    arguments.add_argument("--only", nargs="+", choices=[*STATIONS, "crisis"], default=STATIONS,
                           help="all but crisis by default")
    arguments.add_argument("--online", type=int, default=ONLINE, help="users in the crisis")
    arguments.add_argument("--no-priority", action="store_true", help="the backplane ignores DSCP")
    arguments.add_argument("--program", type=Path, default=BIN / "refract-sim")
    args = arguments.parse_args()

    def surge(name: str, load: float) -> Counts:
        users, station = STATIONS[name]
        return _run((*station, "--users", round(load * users), "--decoy-handshakes", 500,
                     *["--no-priority"] * args.no_priority), args.seed, args.program)

    figures = []
    for name in args.only:
        if name == "crisis":
            figures += _crisis(args.online, args.seed, args.program)
        else:
            runs = in_parallel(lambda load: surge(name, load), LOADS,
                               threads=len(os.sched_getaffinity(0)))
            figures += _surge(name, dict(zip(LOADS, runs)))
    return 0 if report("seats", args.seed, figures) else 1


if __name__ == "__main__":
    sys.exit(main())
