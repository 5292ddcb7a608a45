"""What a tap adds to untagged traffic, at a link's full rate and whatever befalls its daemon."""

import os
import statistics
import sys
from contextlib import ExitStack, nullcontext
from dataclasses import replace
from functools import partial
from operator import itemgetter
from typing import Callable, ContextManager

from bench import tap_rig
from bench.report import Figure, parser, report
from bench.tap_rig import Result, Rig
from bench.tap_troubles import killed, paused, slowed, upgraded

Trouble = Callable[[], ContextManager[object]]

LINK_GBPS = 40
FLOWS = 10_000_000
HELLOS = 25_000
MAX_FLOWS = 1_250_000
ENTRIES = 1_200_000
SLOW_CHECKS = 11_000
# Counters of the tap that each run notes: its checks, and every way in which it can lose a tag.
SHED = ("ring_full", "queue_full", "too_old", "withheld", "no_relay")
COUNTERS = {"checks": "refract_tap_checks_total",
            **{reason: f'refract_tap_shed_total{{reason="{reason}"}}' for reason in SHED}}
PARTS = ("against_bare_redirect", "standard", "daemon_faults", "overloaded_checker", "full_table")


def harmed(result: Result) -> int:
    return int(result["missing"] + result["unexpected"])


def delay(since: str, key: str, result: Result) -> float:
    return float(result[f"since_{since}"][key])


p99 = partial(delay, "sent", "p99")


def total(results: list[Result], key: str) -> float:
    return float(sum(result[key] for result in results))


def per_second(results: list[Result], key: str) -> float:
    return total(results, key) / total(results, "seconds")


def found(results: list[Result], kind: str) -> float:
    return 100 * total(results, f"{kind}_found") / max(total(results, kind), 1)


def median_of(results: list[Result], measure: Callable[[Result], float]) -> float:
    return statistics.median(map(measure, results))


class Bench:
    def __init__(self, rig: Rig, seed: int, seconds: float, rounds: int, trace: str) -> None:
        self.rig, self.seconds, self.rounds = rig, seconds, rounds
        self.load: dict[str, object] = dict(seed=seed, trace=trace, flows=FLOWS, hellos=HELLOS)
        self.gbps = 0.0
        self.figures: list[Figure] = []
        self.runs: dict[str, list[Result]] = {}

    def play(self, name: str, link: str, during: Trouble = nullcontext,
             **options: object) -> Result:
        settings: dict[str, object] = {"seconds": self.seconds, **self.load, **options}
        before = self.rig.metrics()
        with ExitStack() as stack:
            result = self.rig.play(link, 0, lambda: stack.enter_context(during()), **settings)
        after = self.rig.metrics()
        result.update({key: after[series] - before[series] for key, series in COUNTERS.items()},
                      offered=settings["rate"], seconds=settings["seconds"])
        self.runs.setdefault(f"{name}, {link}", []).append(result)
        print(f"{name}, {link}: {result['gbps']:.1f} Gbps, p99 {p99(result)} us", file=sys.stderr)
        return result

    def take_turns(self, name: str, during: Trouble = nullcontext,
                   **options: object) -> tuple[list[Result], list[Result]]:
        """The wire's runs and the tap's. The machine's own delays drift, so they alternate."""
        for _ in range(self.rounds):
            self.play(name, "wire", nullcontext, **options)
            self.play(name, "tap", during, **options)
        return self.runs[f"{name}, wire"], self.runs[f"{name}, tap"]

    def judge(self, name: str, during: Trouble = nullcontext, **options: object) -> list[Result]:
        """A tap that held the senders up would pass the delay's test, but not the rate's."""
        wire, tap = self.take_turns(name, during, **options)
        added = [p99(ours) - p99(plain) for plain, ours in zip(wire, tap)]
        self.figures += [
            Figure(f"{name}: frames harmed", sum(map(harmed, tap)), at_most=0),
            Figure(f"{name}: rate", median_of(tap, itemgetter("frames_per_second")) / 1e6, "Mpps",
                   tap[0]["offered"] / 1e6, ratio_at_least=0.995),
            Figure(f"{name}: p99 added", statistics.median(added), "us", at_most=50),
            Figure(f"{name}: p99 added, worst round", max(added), "us"),
            # On a busy machine the wire's own tail would hide anything that the tap adds.
            Figure(f"{name}: p99 of the rig alone", median_of(wire, p99), "us", at_most=50),
        ]
        return tap

    def load_table(self) -> None:
        """The entries expire after two minutes, but every frame still pays for its lookup."""
        entries = self.rig.fill(ENTRIES)
        self.figures.append(Figure("entries loaded", entries, at_least=0.999 * ENTRIES))

    def capacity(self) -> None:
        """Also sets the rate of all later runs."""
        runs = self.take_turns("flat out", unpaced=True, rate=6_000_000, seconds=1)
        wire, tap = (median_of(results, itemgetter("gbps")) for results in runs)
        self.gbps = min(LINK_GBPS, 0.8 * wire)
        # The size of the mean frame moves a little with the rate, hence the 1%.
        sample = runs[0][0]
        self.load["rate"] = round(1.01 * self.gbps * sample["frames_per_second"] / sample["gbps"])
        # The same cores make and check the frames, so the tap's share is the difference.
        cores = len(self.rig.cpus) * LINK_GBPS * (1 / tap - 1 / wire)
        self.figures += [
            Figure("flat out: carried", tap, "Gbps", wire, at_least=min(LINK_GBPS, wire)),
            Figure("flat out: frames harmed", sum(map(harmed, runs[1])), at_most=0),
            Figure("the tap's cores for 40 Gbps", cores, at_most=8),
        ]

    def standard(self) -> None:
        self.play("10,000 flows", "tap", flows=10_000, seconds=2)
        few = self.rig.megabytes()
        tap = self.judge("standard", seconds=2 * self.seconds)
        wire = self.runs["standard, wire"]

        def both(measure: Callable[[Result], float], name: str, unit: str) -> Figure:
            return Figure(name, median_of(tap, measure), unit, median_of(wire, measure))

        self.figures += [
            replace(both(itemgetter("gbps"), "carried", "Gbps"), at_least=self.gbps),
            Figure("flows that sent", median_of(tap, itemgetter("flows")), at_least=0.99 * FLOWS),
            Figure("candidate hellos", per_second(tap, "hellos"), "/s", at_least=0.99 * HELLOS),
            *(both(partial(delay, since, key), f"delay since {since}, {key}", "us")
              for since in ("sent", "due") for key in ("p50", "p99", "p99.9", "max")),
            Figure("frames lost in the rig alone", sum(map(harmed, wire))),
            Figure("tags found", found(tap, "tags"), "%", at_least=100),
            Figure("tokens found", found(tap, "tokens"), "%", at_least=100),
            *(Figure(f"hellos shed: {reason}", total(tap, reason)) for reason in SHED),
            Figure("other hellos taken for tags", total(tap, "false_tags"), at_most=0),
            Figure("memory, 10 million flows to 10,000", self.rig.megabytes(), "MB", few,
                   ratio_at_most=1.005),
        ]

    def daemon_faults(self) -> None:
        for name, trouble in (("paused", paused), ("killed", killed), ("upgraded", upgraded)):
            self.judge(name, partial(trouble, self.rig))
        self.judge("no relay", no_relay=True)

    def overloaded_checker(self) -> None:
        # The flood is nothing but SYNs and hellos, ten times as many as the checkers can verify.
        most = max(per_second([self.play("checker flat out", "tap", trace="flood", tagged=0,
                                         hellos=300_000, rate=660_000, seconds=1)], "checks")
                   for _ in range(self.rounds))
        flood = self.judge("flood", trace="flood", tagged=0.0005, hellos=10.1 * most,
                           rate=round(22 * most))
        slow = self.judge("slow checker", partial(slowed, self.rig, SLOW_CHECKS / most))
        self.figures += [
            Figure("slow checker: checks", per_second(slow, "checks"), "/s", most,
                   at_most=SLOW_CHECKS),
            Figure("flood: hellos", per_second(flood, "hellos"), "/s", most, ratio_at_least=10),
            Figure("flood: tokens found", found(flood, "tokens"), "%", at_least=99),
        ]

    def one_core_rate(self, link: str, trace: str) -> float:
        with self.rig.on_its_own_core(link) as cpu_seconds:
            frames, seconds = self.rig.arrivals(link), cpu_seconds()
            self.rig.play(link, 3, trace=trace, hellos=0, seconds=1, unpaced=True, blind=True)
            return (self.rig.arrivals(link) - frames) / (cpu_seconds() - seconds) / 1e6

    def against_bare_redirect(self) -> None:
        cases = (("bare", "smallest"), ("tap", "smallest"), ("tap", "unlisted"))
        with self.rig.bare_redirect():
            tails = [[p99(self.rig.play(link, 1, trace="smallest", hellos=0, rate=100_000))
                      for link in ("bare", "tap")] for _ in range(self.rounds)]
            rounds = [[self.one_core_rate(*case) for case in cases] for _ in range(2 * self.rounds)]
        bare_tail, tail = (statistics.median(delays) for delays in zip(*tails))
        bare, decoys, others = (statistics.median(rates) for rates in zip(*rounds))
        self.figures += [
            Figure("one core, 64 B, all to decoys", decoys, "Mpps", bare, ratio_at_least=0.85),
            Figure("one core, 64 B, none to decoys", others, "Mpps", bare, ratio_at_least=0.85),
            Figure("p99 at 100 kpps, to bare XDP", tail, "us", bare_tail, at_most=bare_tail + 5),
        ]

    def full_table(self) -> None:
        asked = 3 * MAX_FLOWS
        self.figures.append(Figure("full table: entries", self.rig.fill(asked), "", asked))
        self.judge("full table")


def main() -> bool:
    cores = len(os.sched_getaffinity(0))
    arguments = parser(__doc__)
    arguments.add_argument("--trace", default="standard",
                           help="or flights, in which a whole flight answers each hello at once,"
                           " or a pcap or pcapng file")
    arguments.add_argument("--seconds", type=float, default=2, help="for each run")
    arguments.add_argument("--rounds", type=int, default=3, help="for each condition")
    arguments.add_argument("--only", nargs="+", choices=PARTS, default=PARTS)
    arguments.add_argument("--lanes", type=int, choices=range(1, 33), metavar="N",
                           default=max(1, min(32, cores - max(2, cores // 8))),
                           help="queues, each with a core")
    options = arguments.parse_args()
    with tap_rig.running(options.lanes, MAX_FLOWS) as rig:
        bench = Bench(rig, options.seed, options.seconds, options.rounds, options.trace)
        bench.load_table()
        bench.capacity()
        for part in sorted(options.only, key=PARTS.index):
            getattr(bench, part)()
    return report("tap", options.seed, bench.figures, lanes=options.lanes, runs=bench.runs)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
