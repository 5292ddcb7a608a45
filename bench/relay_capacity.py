"""The most pages that shards carry within the limits, and what they do with more."""

import math
import sys
from argparse import Namespace
from dataclasses import dataclass
from operator import attrgetter
from typing import Any, Callable, ContextManager

from bench import relay_pages
from bench.crowds import PATIENCE_SECONDS
from bench.relay_pages import PagesRig, Step
from bench.report import Figure
from lab.plan import Options

# Against direct loads, and wire bytes for each useful one.
MEDIAN, P99, WIRE = 2, 3, 2
SLIP, CLOSE_ENOUGH, MOST_STEPS = 1.1, 1.12, 5
# Of its core, a shard spends about this much on waking up, however light its load.
FIXED_COST = 0.15
OVERLOADS = (1.5, 3)

# What a full shard did, by the number of taps.
_full_steps: dict[int, Step] = {}


def _running(args: Namespace, taps: int) -> ContextManager[PagesRig]:
    return relay_pages.running(
        Options(seed=args.seed, taps=taps, relays=args.relays, shards=args.shards_each,
                slow_relays=args.slow, surveyed=args.surveyed, persona=args.persona,
                queue_ms=args.queue_ms))


def _step(rig: PagesRig, rate: float, **options: Any) -> Step:
    step = rig.step(rate, **options)
    print(step, file=sys.stderr)
    return step


def is_within(step: Step, median: float = MEDIAN, wire: float = WIRE) -> bool:
    return (step.median_ratio <= median and step.p99_ratio <= P99 and step.wire <= wire
            and not step.failed)


@dataclass
class Search:
    """Finds the rate that fills the shard, and the highest within the limits, which may be less.

    A shard is full where wait or wire grow a tenth beyond those of the first step, a light one.
    """

    steps: list[Step]
    shards: int = 1

    def _copes(self, step: Step) -> bool:
        light = self.steps[0]
        return is_within(step, max(MEDIAN, SLIP * light.median_ratio),
                         max(WIRE, SLIP * light.wire))

    def _best(self, passes: Callable[[Step], bool]) -> Step | None:
        return max((step for step in self.steps if passes(step)), key=attrgetter("offered"),
                   default=None)

    @property
    def full(self) -> Step:
        return self._best(self._copes) or self.steps[0]

    @property
    def within_limits(self) -> Step | None:
        return self._best(is_within)

    def _above(self, best: Step) -> float | None:
        """Aims at a full core until a step has failed, and then halves the gap."""
        too_much = min((step.offered for step in self.steps if step.offered > best.offered),
                       default=math.inf)
        if too_much <= CLOSE_ENOUGH * best.offered:
            return None
        room = (1 - FIXED_COST) / max(best.shard_cores / self.shards - FIXED_COST, 0.01)
        return min(best.offered * min(2.5, max(1.1, room)), math.sqrt(best.offered * too_much))

    def next_rate(self) -> float | None:
        if len(self.steps) == MOST_STEPS:
            return None
        within = self.within_limits
        return self._above(self.full) or (self._above(within) if within else None)


def _search(rig: PagesRig, args: Namespace, taps: int) -> Search:
    rig.is_profiled, rig.idle_users = args.profile, args.idle_users
    search = Search([_step(rig, rate) for rate in args.rates or [args.first_rate]],
                    args.relays * args.shards_each)
    while not args.rates and (rate := search.next_rate()):
        search.steps.append(_step(rig, rate))
    _full_steps[taps] = search.full
    return search


def _figures(name: str, search: Search) -> list[Figure]:
    """Those of the best step within the limits, or of the full shard if there is none."""
    within = search.within_limits
    best = within or search.full
    return [Figure(f"{name}, within the limits", within.carried if within else 0, "/s",
                   at_least=120 * search.shards),
            Figure(f"{name}, on a full shard", search.full.carried, "/s"),
            Figure(f"{name}: mean size", best.page_megabytes, "MB"),
            Figure(f"{name}: failed", best.failed, at_most=0),
            Figure(f"{name}: median", best.median, "s", best.direct_median, ratio_at_most=MEDIAN),
            Figure(f"{name}: p99", best.p99, "s", best.direct_p99, ratio_at_most=P99),
            Figure(f"{name}: wire per useful byte", best.wire, at_most=WIRE),
            Figure(f"{name}: handoffs", best.handoffs_per_page, "a page"),
            Figure(f"{name}: packets over 0.5 ms late", best.late_percent, "%"),
            Figure(f"{name}: the shard", 1e3 * best.shard_cores / best.carried, "ms a page"),
            Figure(f"{name}: the taps", 1e3 * best.tap_cores / best.carried, "ms a page"),
            Figure(f"{name}: the decoys", 1e3 * best.decoy_cores / best.carried, "ms a page"),
            *(Figure(f"{name}: {part}", ms, "ms a page") for part, ms in best.rig_ms.items()),
            Figure(f"{name}: the rest of the lab", best.decoy_cores + best.other_cores, "cores"),
            Figure(f"{name}: withheld by the host", best.stolen_cores, "cores")]


def pages(args: Namespace) -> list[Figure]:
    figures = []
    for taps in args.taps:
        name = f"page loads, {taps} taps"
        with _running(args, taps) as rig:
            search = _search(rig, args, taps)
            figures += _figures(name, search)
            if not args.rates and taps == args.taps[0]:
                # Up to 0.55 ms on the backplane, once to the relay and once to the gate.
                gate = _step(rig, 0.8 * search.full.offered, patience=0).gate_p99_ms
                figures.append(Figure(f"{name}: gate closed at 80% load, p99", gate, "ms",
                                      at_most=2))
    return figures


def overload(args: Namespace) -> list[Figure]:
    """First newcomers ask for too much, and then the users who have tunnels do."""
    taps = args.taps[0]
    with _running(args, taps) as rig:
        full = _full_steps.get(taps) or _search(rig, args, taps).full
        surge = _step(rig, full.offered, newcomers=2 * full.offered, patience=PATIENCE_SECONDS)
        steps = {"1x capacity": full,
                 **{f"{times:g}x capacity": _step(rig, times * full.offered, patience=0)
                    for times in OVERLOADS},
                 "3x capacity, with newcomers": surge}
    peak = max(step.useful_gbit_s for step in steps.values())
    return [*(figure for name, step in steps.items() for figure in (
        Figure(f"{name}: useful bytes", step.useful_gbit_s, "Gbit/s", peak,
               ratio_at_least=0.9 if name.startswith("3x") else None),
        Figure(f"{name}: the shard", step.shard_cores, "cores"),
        # Refused flows are plain visits, and can be more than the rest of the lab carries.
        Figure(f"{name}: frames that the rig lost", sum(step.frames_missed.values())))),
        Figure("3x capacity, with newcomers: p99 of admitted users", surge.p99, "s",
               surge.direct_p99, ratio_at_most=P99)]
