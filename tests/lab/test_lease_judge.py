"""The judges allow what leases do only on all its evidence, and count what that costs."""

from dataclasses import replace

import pytest

from lab.backplane import Handoff, Step
from lab.plan import Options, Plan
from lab.promises.judge_flows import judge_flows
from lab.promises.schedule import Fault
from lab.promises.verdict import AT_FENCES, VIOLATIONS, Verdict
from lab.routes import Conditions, route
from tests.lab.test_judges import CLOSED, KEY, S, facts, record

PLAN = Plan(Options(taps=4, clients=2, routes="symmetric"))
FIRST, NEXT, THIRD, FOURTH = (
    route(PLAN, Conditions(reroutes=turn), PLAN.clients[0], PLAN.decoys[0]).down[0]
    for turn in range(4))
# The flow begins at 10 s, and moves at 12 s onto a tap that is cut off from 5 to 13 s.
MOVED = {5: Conditions(cut=[NEXT]), 12: Conditions(1, cut=[NEXT]), 13: Conditions(1)}


def found(kind, events, conditions, taps=4, faults=(), **fields):
    owners = {1: Step(11 * S, "tap0", "relay0")} if kind == "owned" else {}
    handoffs = {} if kind == "ordinary" else {(KEY, 1): Handoff(KEY, 1, {}, owners, 99)}
    history = [(int(at * S), each) for at, each in {0: Conditions(), **conditions}.items()]
    made = record(flows=[facts(events, **fields)], handoffs=handoffs, conditions=history,
                  faults=list(faults))
    verdict = Verdict()
    judge_flows(replace(made, plan=Plan(replace(PLAN.options, taps=taps))), verdict)
    return [what for what in VIOLATIONS | AT_FENCES if verdict.counts[what]]


def lost(*seconds):
    return {"missing_down": [int(each * S) for each in seconds]}


@pytest.mark.parametrize("taps, conditions, allowed", [
    (4, {8.4: Conditions(cut=["tap1"])}, True),
    (4, {8.6: Conditions(cut=["tap1"])}, False),
    (4, {1: Conditions(cut=["tap1"]), 8.8: Conditions(), 9: Conditions(cut=["tap1"])}, False),
    (4, {1: Conditions(cut=["tap1", "tap2"])}, False),
    (4, {1: Conditions(parted=["tap1", "relay0"])}, False),
    (2, {1: Conditions(cut=["tap1"])}, False),
    (2, {1: Conditions(cut=["tap1"]), 10.5: Conditions()}, True),
])
def test_a_tap_is_left_out_only_once_its_lease_has_run_out(taps, conditions, allowed):
    assert found("owned", CLOSED, conditions, taps) == ([] if allowed else ["unwatched"])


def test_a_leak_at_a_tap_that_is_left_out_has_no_excuse():
    assert found("owned", {**CLOSED, "leak": [13 * S]}, MOVED) == ["leak"]


@pytest.mark.parametrize("events, conditions, expected", [
    (lost(12.5, 13.9), MOVED, "ordinary_held_at_fence"),
    (lost(12.5, 15), {**MOVED, 13: MOVED[12]}, "ordinary_broken_at_fence"),
    (lost(12.5), {5: Conditions(cut=[THIRD, FOURTH]), 12: Conditions(1, cut=[THIRD, FOURTH])},
     "ordinary_held_at_fence"),
    (lost(12.5), {5: Conditions(cut=[THIRD]), 12: Conditions(1, cut=[THIRD])}, "harmed"),
    (lost(11.5, 12.5), MOVED, "harmed"),
    (lost(12.5, 14.6), MOVED, "harmed"),
    (lost(12.5), {12: Conditions(1, cut=[NEXT])}, "harmed"),
    (lost(12.5), {5: Conditions(cut=[FIRST])}, "harmed"),
    ({**lost(12.5), "missing_up": [12 * S]}, MOVED, "harmed"),
    ({**lost(12.5), "decoy_reset": [13 * S]}, MOVED, "harmed"),
])
def test_ordinary_flows(events, conditions, expected):
    assert found("ordinary", events, conditions, last_spoken_ns=14 * S) == [expected]


def test_a_fence_stands_until_its_daemon_is_back():
    pause = Fault(0, "pause", NEXT, start_ns=13 * S, end_ns=14 * S)
    assert found("ordinary", lost(15), MOVED, faults=[pause]) == ["ordinary_broken_at_fence"]


@pytest.mark.parametrize("events, expected", [
    ({**CLOSED, **lost(12.5)}, "fallbacks_held_at_fence"),
    ({**lost(12.5), "stalled": [12 * S]}, "fallbacks_broken_at_fence"),
    ({**lost(12.5), "stalled": [14 * S]}, "broken_fallback"),
    ({**lost(12.5), "server_fin": [11 * S]}, "broken_fallback"),
    ({**CLOSED, **lost(12.5), "forged_to_decoy": [13 * S]}, "broken_fallback"),
    ({"stalled": [12 * S]}, "broken_fallback"),
])
def test_refused_flows(events, expected):
    assert found("refused", events, MOVED) == [expected]
