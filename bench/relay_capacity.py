"""The most pages that one shard carries within the limits, and what it does with more."""

import math
import sys
from argparse import Namespace
from operator import attrgetter

from bench import relay_pages
from bench.crowds import PATIENCE_SECONDS
from bench.relay_pages import PagesRig, Step
from bench.report import Figure

# Against direct loads, and wire bytes for each useful one.
MEDIAN, P99, WIRE = 2, 3, 2
SLIP, CLOSE_ENOUGH = 1.1, 1.1
# Of its core, a shard spends about this much on waking up, however light its load.
FIXED_COST = 0.15
OVERLOADS = (1.5, 2, 3)

# By the number of taps.
_best_steps: dict[int, Step] = {}


def _step(rig: PagesRig, rate: float, **options: float) -> Step:
    step = rig.step(rate, **options)
    print(step, file=sys.stderr)
    return step


def holds(step: Step, light: Step) -> bool:
    """A limit that is missed even at a light load is reported so, and may slip by a tenth more."""
    def within(measure: str, limit: float) -> bool:
        ours, least = getattr(step, measure), getattr(light, measure)
        return bool(ours <= (limit if least <= limit else SLIP * least))

    return (within("median_ratio", MEDIAN) and within("wire", WIRE) and step.p99_ratio <= P99
            and not step.failed)


def next_rate(best: Step, too_much: float) -> float | None:
    """Aims at a full core until a limit gives way, and then halves the gap."""
    if too_much <= CLOSE_ENOUGH * best.offered:
        return None
    room = (1 - FIXED_COST) / max(best.shard_cores - FIXED_COST, 0.01)
    return min(best.offered * min(2.5, max(CLOSE_ENOUGH, room)), math.sqrt(best.offered * too_much))


def _search(rig: PagesRig, args: Namespace) -> list[Step]:
    """Every step, with the best first."""
    listed = iter(args.rates or ())
    steps = [light := _step(rig, next(listed, args.first_rate))]
    too_much = math.inf
    while rate := next(listed, None) if args.rates else next_rate(steps[0], too_much):
        if holds(step := _step(rig, rate), light):
            steps.insert(0, step)
        else:
            steps.append(step)
            too_much = rate
    return steps


def _figures(name: str, best: Step, fullest: Step) -> list[Figure]:
    return [Figure(name, best.carried, "/s", at_least=120),
            Figure(f"{name}: mean size", best.page_megabytes, "MB"),
            Figure(f"{name}: failed", best.failed, at_most=0),
            Figure(f"{name}: median", best.median, "s", best.direct_median, ratio_at_most=MEDIAN),
            Figure(f"{name}: p99", best.p99, "s", best.direct_p99, ratio_at_most=P99),
            Figure(f"{name}: wire per useful byte", best.wire, at_most=WIRE),
            Figure(f"{name}: handoffs", best.handoffs_per_page, "a page"),
            Figure(f"{name}: the shard", 1e3 * best.shard_cores / best.carried, "ms a page"),
            Figure(f"{name}: the taps", 1e3 * best.tap_cores / best.carried, "ms a page"),
            Figure(f"{name}: the rest of the lab", best.decoy_cores + best.other_cores, "cores"),
            Figure(f"{name}: the most in any step", fullest.carried, "/s")]


def pages(args: Namespace) -> list[Figure]:
    figures = []
    for taps in args.taps:
        name = f"page loads, {taps} taps"
        with relay_pages.running(args.seed, taps, args.slow) as rig:
            steps = _search(rig, args)
            best = _best_steps[taps] = steps[0]
            figures += _figures(name, best, max(steps, key=attrgetter("carried")))
            if not args.rates:
                # Up to 0.55 ms on the backplane, once to the relay and once to the gate.
                gate = _step(rig, 0.8 * best.offered, patience=0).gate_p99_ms
                figures.append(Figure(f"{name}: gate closed at 80% of that, p99", gate, "ms",
                                      at_most=2))
    return figures


def overload(args: Namespace) -> list[Figure]:
    """First newcomers ask for too much, and then the users who have tunnels do."""
    taps = args.taps[0]
    with relay_pages.running(args.seed, taps, args.slow) as rig:
        full = _best_steps.get(taps) or _search(rig, args)[0]
        surge = _step(rig, 0.8 * full.offered, newcomers=2.2 * full.offered,
                      patience=PATIENCE_SECONDS)
        steps = {"1x capacity": full,
                 **{f"{times:g}x capacity": _step(rig, times * full.offered, patience=0)
                    for times in OVERLOADS},
                 "3x capacity, with newcomers": surge}
    peak = max(step.useful_gbit_s for step in steps.values())
    return [*(figure for name, step in steps.items() for figure in (
        Figure(f"{name}: useful bytes", step.useful_gbit_s, "Gbit/s", peak,
               ratio_at_least=0.9 if name.startswith("3x") else None),
        Figure(f"{name}: the shard", step.shard_cores, "cores"))),
        Figure("3x capacity, with newcomers: p99 of admitted users", surge.p99, "s",
               surge.direct_p99, ratio_at_most=P99)]
