"""A broken fallback is put down to an open bug only on all of that bug's evidence."""

import pytest

from held_watches import MISSED_RELEASE, OPEN_CLAIM, bug_of
from lab.backplane import Kind, Step
from lab.labels import Logged
from lab.pcap import FlowKey
from lab.plan import Options, Plan
from lab.promises.record import Record
from lab.promises.schedule import Fault
from lab.routes import Conditions, route

S = 10**9
PLAN = Plan(Options(taps=2, relays=1, routes="split"))
CLIENT, DECOY = PLAN.clients[0], PLAN.decoys[0]
KEY = FlowKey(CLIENT.ipv4, 40000, DECOY.ipv4, 443)
GATE, OTHER = (route(PLAN, Conditions(reroutes=each), CLIENT, DECOY).down[0] for each in (0, 1))
WATCHED = {(GATE, Kind.WATCH): 9.9, (OTHER, Kind.WATCH): 9.9}
EVIDENCE = {
    MISSED_RELEASE: (OTHER, {**WATCHED, (GATE, Kind.RELEASE): 14}),
    OPEN_CLAIM: (GATE, {**WATCHED, ("relay0", Kind.CLAIM): 10.01}),
}


def found(bug, events=None, messages=None, reroutes=1, answered=True):
    """The cut lasts from 10 s to 45 s, and routes move at 15 s. A message at None never came."""
    away, usual = EVIDENCE[bug]
    faults = [Fault(0, "cut", away, 35, start_ns=10 * S, end_ns=45 * S),
              Fault(5, "reroute", start_ns=15 * S, end_ns=15 * S)]
    conditions = [(0, Conditions()), (15 * S, Conditions(reroutes=reroutes))]
    seen = {node.name: {} for node in PLAN.nodes}
    for (node, kind), seconds in {**usual, **(messages or {})}.items():
        if seconds is not None:
            seen[node][kind] = Step(int(seconds * S), "relay0", node)
    events = {"missing_down": [15, 16, 40], **(events or {})}
    flow = {**KEY._asdict(), "start_ns": 9 * S,
            "events": {name: [each * S for each in times] for name, times in events.items()}}
    logged = {KEY: [Logged(9 * S, "fallback", answered)]}
    return bug_of(flow, Record(PLAN, [flow], {}, {}, logged, {}, [], faults, conditions), seen)


@pytest.mark.parametrize("bug", EVIDENCE)
def test_each_bug_is_known_by_its_evidence(bug):
    assert found(bug) == found(bug, messages={(OTHER, Kind.RELEASE): 45.1}) == bug


@pytest.mark.parametrize("bug", EVIDENCE)
@pytest.mark.parametrize("change", [
    {"events": {"missing_down": []}},
    {"events": {"missing_down": [12, 16]}},
    {"events": {"missing_down": [16, 50]}},
    *({"events": {name: [20]}} for name in ("missing_up", "forged_to_decoy", "decoy_reset",
                                            "taken_over", "server_fin", "server_rst")),
    {"messages": {(OTHER, Kind.WATCH): None}},
    {"messages": {(GATE, Kind.WATCH): None}},
    {"messages": {(OTHER, Kind.RELEASE): 14}},
    {"messages": {(OTHER, Kind.OWN): 10}},
    {"messages": {(GATE, Kind.RELEASE): None, ("relay0", Kind.CLAIM): None}},
    {"messages": {(GATE, Kind.RELEASE): None, ("relay0", Kind.RELEASE): 11}},
    {"messages": {(GATE, Kind.RELEASE): 6, ("relay0", Kind.CLAIM): 6}},
    {"events": {"stalled": [9.5]}},
    {"reroutes": 0},
    {"answered": False},
], ids=str)
def test_any_other_flow_stays_a_violation(bug, change):
    assert found(bug, **change) is None
