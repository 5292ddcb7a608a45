"""Puts the claims that many machines recorded on one edge's clock."""

import time
from collections import defaultdict
from dataclasses import replace
from pathlib import Path
from statistics import median_low
from typing import Callable

from lab import backplane
from lab.backplane import Handoff, Kind, Step
from lab.pcap import FlowKey
from lab.plan import Plan
from lab.promises.record import Row, rows

Handoffs = dict[tuple[FlowKey, int], Handoff]
_SECOND = 10**9
_CALENDAR_AHEAD = time.time_ns() - time.monotonic_ns()


def steady_ns() -> int:
    """The calendar time as it would be, had nobody set the clock since this program began."""
    return time.monotonic_ns() + _CALENDAR_AHEAD


def unskewed(recorded: int, samples: list[Row]) -> int:
    """A skew must be longer than the run, so that a time shows whether it applied."""
    if not samples:
        return recorded
    began: int = samples[0]["time_ns"]
    skews: set[int] = {0, *(each["skew_ns"] for each in samples if abs(each["skew_ns"]) > _SECOND)}
    return recorded - min(skews, key=lambda skew: abs(recorded - skew - began))


def _retimed(handoff: Handoff, time_of: Callable[[Step], int]) -> Handoff:
    def moved(step: Step) -> Step:
        return step._replace(time_ns=time_of(step))

    return replace(handoff, steps={kind: moved(step) for kind, step in handoff.steps.items()},
                   owners={epoch: moved(step) for epoch, step in handoff.owners.items()},
                   stragglers=list(map(moved, handoff.stragglers)))


def _read(plan: Plan, captures: list[Path]) -> list[Handoff]:
    handoffs = []
    for path in captures:
        samples = rows(path.with_name("samples.jsonl"))
        handoffs += [_retimed(each, lambda step: unskewed(step.time_ns, samples))
                     for each in backplane.read_files(plan, [path])]
    return handoffs


def on_gates_clocks(at_taps: list[Handoff], at_relays: list[Handoff]) -> Handoffs:
    """The first record of each claim and OWN. A relay's stands in for a claim's that was lost."""
    granted = {(each.flow, each.client_isn, epoch): step.time_ns
               for each in at_taps for epoch, step in each.owners.items()}
    differences = defaultdict(list)
    for each in at_relays:
        for epoch, step in each.owners.items():
            if at_gate := granted.get((each.flow, each.client_isn, epoch)):
                differences[step.sender, step.receiver].append(at_gate - step.time_ns)
    behind = {pair: median_low(found) for pair, found in differences.items()}
    handoffs: Handoffs = {}
    for records, offsets in ((at_taps, dict[tuple[str, str], int]()), (at_relays, behind)):
        for each in records:
            key = each.flow, each.client_isn
            known = handoffs.setdefault(key, Handoff(*key))
            for epoch, step in each.owners.items():
                step = step._replace(time_ns=step.time_ns + offsets.get(step[1:], 0))
                if epoch not in known.owners or step < known.owners[epoch]:
                    known.owners[epoch] = step
                    known.handoff_seq = each.handoff_seq if epoch == 1 else known.handoff_seq
    for each in at_taps:
        handoffs[each.flow, each.client_isn].stragglers += each.stragglers
        if own := each.steps.get(Kind.OWN):
            steps = handoffs[each.flow, each.client_isn].steps
            steps[Kind.OWN] = min(own, steps.get(Kind.OWN, own))
    return {key: each for key, each in handoffs.items() if each.owners}


def won_claims(plan: Plan, results: Path) -> Handoffs:
    return on_gates_clocks(*(_read(plan, list(results.rglob(f"{kind}*.backplane.pcap")))
                             for kind in ("tap", "relay")))


def on_edges_clock(handoffs: Handoffs, taps_behind: dict[str, int]) -> Handoffs:
    """Each step has the time of the tap that sent or received it."""
    def time_of(step: Step) -> int:
        return step.time_ns + taps_behind[step.sender if step.sender in taps_behind else
                                          step.receiver]

    return {key: _retimed(each, time_of) for key, each in handoffs.items()}
