"""The judges convict each kind of planted violation, and acquit what the promises allow."""

from pathlib import Path
from typing import Any

import pytest

from lab.backplane import Handoff, Kind, Step
from lab.hook import TakenBack
from lab.labels import Logged
from lab.pcap import FlowKey
from lab.plan import Options, Plan
from lab.promises import trace
from lab.promises.judge_flows import judge_flows
from lab.promises.judge_streams import judge_streams
from lab.promises.pauses import Script
from lab.promises.record import Record, Row
from lab.promises.schedule import Fault
from lab.promises.verdict import Verdict
from lab.routes import Conditions, pair_name, route

PLAN = Plan(Options(clients=2))
KEY = FlowKey(PLAN.clients[0].ipv4, 40000, PLAN.decoys[0].ipv4, 443)
S = 10**9
DIED = "died_without_cause"
CLOSED = {"client_fin": [14 * S], "server_fin": [15 * S]}


def record(plan: Plan = PLAN, **fields: Any) -> Record:
    empty: Row = {"flows": [], "totals": {"end_ns": 99 * S}, "handoffs": {}, "proxy_flows": {},
                  "apps": {}, "origin": [], "faults": [], "conditions": [(0, Conditions())]}
    return Record(plan, **{**empty, **fields})


def facts(events: Row, **fields: Any) -> Row:
    return {**KEY._asdict(), "start_ns": 10 * S, "end_ns": 15 * S, "client_isn": 1,
            "last_syn_ns": fields.get("start_ns", 10 * S),
            "server_isn": 2**32 - 1, "decoy_heard": 100, "decoy_heard_until_ns": 10 * S,
            "handoff_offset": 150, "server_sent": 200, "server_acknowledged": 200,
            "last_spoken_ns": 12 * S, "quickest_ack_ns": S, "quickest_reset_ns": S,
            "events": events, **fields}


def judged(kind: str, flows: list[Row], succeeded: int = 0, **fields: Any) -> Verdict:
    owners = {1: Step(11 * S, "tap0", "relay0")} if kind == "owned" else {}
    owners |= {2: Step(succeeded, "tap0", "relay1")} if succeeded else {}
    handoffs = {} if kind == "ordinary" else {(KEY, 1): Handoff(KEY, 1, {}, owners, 99)}
    later, verdict = facts({}, client_port=1, end_ns=99 * S), Verdict()
    judge_flows(record(flows=[*flows, later], handoffs=handoffs, **fields), verdict)
    return verdict


def flow_violations(kind: str, events: Row, heard: int = 100, until: int = 10 * S,
                    **fields: Any) -> list[str]:
    flow = facts(events, decoy_heard=heard, decoy_heard_until_ns=until)
    return list(judged(kind, [flow], **fields).violations)


@pytest.mark.parametrize("kind, events, expected", [
    ("owned", {**CLOSED, "taken_over": [11 * S], "missing_down": [11 * S]}, []),
    ("owned", {**CLOSED, "leak": [12 * S]}, ["leak"]),
    ("owned", {"taken_over": [11 * S]}, [DIED]),
    ("owned", {"client_gave_up": [45 * S], "client_rst": [45 * S]}, [DIED]),
    ("owned", {"server_rst": [13 * S]}, [DIED]),
    ("owned", {"server_rst": [13 * S], "client_alert": [12 * S]}, []),
    ("owned", {"server_rst": [13 * S], "bare_rst": [13 * S], "client_fin": [12 * S]}, [DIED]),
    ("owned", {**CLOSED, "server_rst": [16 * S], "bare_rst": [16 * S]}, []),
    ("owned", {"stalled": [12 * S], "server_fin": [72 * S]}, [DIED]),
    ("refused", {"stalled": [12 * S], "client_fin": [71 * S], "server_fin": [72 * S]},
     ["broken_fallback"]),
    ("refused", CLOSED, []),
    ("refused", {"client_fin": [14 * S]}, ["broken_fallback"]),
    ("refused", {**CLOSED, "taken_over": [11 * S]}, ["unclaimed"]),
    ("refused", {"server_fin": [12 * S], "client_fin": [13 * S]}, ["broken_fallback"]),
    ("refused", {}, ["broken_fallback"]),
    ("ordinary", CLOSED, []),
    ("ordinary", {**CLOSED, "missing_up": [12 * S]}, ["harmed"]),
])
def test_flows(kind: str, events: Row, expected: list[str]) -> None:
    assert flow_violations(kind, events) == expected


@pytest.mark.parametrize("events, expected", [
    ({"server_rst": [13 * S]}, []),
    ({"server_rst": [13 * S], "stale_rst": [13 * S]}, [DIED]),
    ({"server_rst": [13 * S, 14 * S], "stale_rst": [13 * S]}, []),
    ({"server_rst": [13 * S, 46 * S], "stale_rst": [13 * S], "client_gave_up": [45 * S]}, [DIED]),
    ({"server_rst": [13 * S], "bare_rst": [13 * S]}, [DIED]),
])
def test_a_successor_may_abort_but_must_be_heard(events: Row, expected: list[str]) -> None:
    assert list(judged("owned", [facts(events)], 12 * S).violations) == expected


@pytest.mark.parametrize("events, acknowledged, hung", [
    ({"rst_left_client": [15 * S]}, 200, False),
    ({}, 200, True),
    ({"rst_left_client": [45 * S]}, 200, True),  # it had hung before
    ({"rst_left_client": [15 * S], "client_fin": [14 * S]}, 200, True),
    ({"rst_left_client": [15 * S], "client_timeout": [14 * S]}, 200, True),
    ({"rst_left_client": [15 * S], "client_timeout": [11 * S]}, 200, False),
    ({"rst_left_client": [15 * S]}, 199, True),
    ({"rst_left_client": [13 * S], "stalled": [12 * S], "server_fin": [72 * S]}, 199, False),
    ({"rst_left_client": [42 * S], "stalled": [12 * S], "server_fin": [72 * S]}, 199, True),
])
def test_only_a_lost_reset_excuses_silence(events: Row, acknowledged: int, hung: bool) -> None:
    verdict = judged("owned", [facts(events, server_acknowledged=acknowledged)])
    assert list(verdict.violations) == [DIED] * hung


@pytest.mark.parametrize("client, excused", [(0, False), (1, True)])
def test_only_a_lossy_link_excuses_a_reset_that_was_not_taken(client: int, excused: bool) -> None:
    key = KEY._replace(client_ip=PLAN.clients[client].ipv4)
    flow = facts({"server_rst": [13 * S], "client_gave_up": [45 * S]}, client_ip=key.client_ip)
    handoffs = {(key, 1): Handoff(key, 1, {}, {1: Step(11 * S, "tap0", "relay0"),
                                               2: Step(12 * S, "tap0", "relay1")}, 99)}
    verdict = Verdict()
    judge_flows(record(flows=[flow], handoffs=handoffs), verdict)
    assert verdict.counts["resets_not_taken"] == excused
    assert list(verdict.violations) == ([] if excused else [DIED])


@pytest.mark.parametrize("wiped, used, answered, expected", [
    ("tap0", False, True, []),
    ("tap0", False, False, ["broken_fallback"]),
    ("tap0", True, True, ["leak"]),
    ("tap1", False, True, ["leak"]),
])
def test_only_a_grant_that_died_unused_leaves_a_plain_flow(wiped: str, used: bool, answered: bool,
                                                           expected: list[str]) -> None:
    won, verdict = Step(11 * S, "tap0", "relay0"), Verdict()
    handoff = Handoff(KEY, 1, {Kind.OWN: won} if used else {}, {1: won}, 99)
    judge_flows(record(flows=[facts(CLOSED, decoy_heard=200)], handoffs={(KEY, 1): handoff},
                       faults=[Fault(0, "wipe", wiped, start_ns=11 * S + 1, end_ns=12 * S)],
                       proxy_flows={KEY: [Logged(10 * S, "fallback", answered)]}), verdict)
    assert list(verdict.violations) == expected


@pytest.mark.parametrize("earlier, from_decoy, retried, expected", [
    ("owned", False, True, []),
    ("ordinary", True, True, []),
    ("owned", True, True, ["leak"]),
    ("owned", False, False, ["harmed"]),
    ("ordinary", False, True, ["harmed"]),
])
def test_only_its_owner_answers_for_an_old_connection(earlier: str, from_decoy: bool,
                                                      retried: bool, expected: list[str]) -> None:
    events = dict.fromkeys(["old_connection", "old_connection_at_decoy"][:1 + from_decoy], [20 * S])
    syn = facts(events, start_ns=20 * S, client_isn=2, server_sent=0)
    retries = [facts(CLOSED, start_ns=21 * S, client_isn=2)] * retried
    assert list(judged(earlier, [facts(CLOSED), syn, *retries]).violations) == expected


@pytest.mark.parametrize("earlier, routes, expected", [
    ("owned", "untapped", []), ("owned", "", ["harmed"]), ("ordinary", "untapped", ["harmed"]),
])
def test_an_old_flows_relay_may_be_heard_only_if_the_new_syn_met_no_tap(
        earlier: str, routes: str, expected: list[str]) -> None:
    new = facts({**CLOSED, "taken_over": [21 * S]}, start_ns=20 * S, client_isn=2)
    history = [(0, Conditions()), (19 * S, Conditions(routes=routes))]
    assert list(judged(earlier, [facts(CLOSED), new], conditions=history).violations) == expected


@pytest.mark.parametrize("events, succeeded, flaws", [
    (CLOSED, 12.1, []),
    (CLOSED, 0, ["abandoned"]),
    ({"client_rst": [12 * S + 1]}, 0, []),
    ({"server_rst": [13 * S]}, 12.1, ["aborted"]),
    ({**CLOSED, "client_timeout": [12 * S + 9], "heard_before_timeout": [11 * S]}, 12.1, ["late"]),
    ({**CLOSED, "header_break": [14 * S]}, 12.1, ["with_header_break"]),
])
def test_orphans(events: Row, succeeded: float, flaws: list[str]) -> None:
    crash = Fault(0, "kill", "relay0", start_ns=12 * S, end_ns=13 * S)
    verdict = judged("owned", [facts(events)], int(succeeded * S), faults=[crash])
    assert verdict.counts["orphans"] == 1
    assert [name for name in verdict.cases if name.startswith("orphans")] == [
        f"orphans_{flaw}" for flaw in flaws]


@pytest.mark.parametrize("wiped, event", [
    ("tap0", "header_break"), ("tap1", "header_break"),
    ("tap0", "ip_id_skip"), ("tap1", "ip_id_skip"),
])
def test_no_wiped_tap_excuses_a_break_in_the_headers(wiped: str, event: str) -> None:
    faults = [Fault(0, "wipe", wiped, start_ns=11 * S + 1, end_ns=12 * S),
              Fault(0, "kill", "relay0", start_ns=12 * S, end_ns=13 * S)]
    verdict = judged("owned", [facts({**CLOSED, event: [13 * S]})], 12 * S + 1, faults=faults)
    assert verdict.counts["orphans_with_header_break"] == 1


@pytest.mark.parametrize("event, change, counted", [
    ("ip_id_skip", Conditions(cut=["tap0"]), 0),
    ("ip_id_skip", Conditions(cut=["relay1"]), 0),
    ("ip_id_skip", Conditions(cut=["tap1"]), 1),
    ("ip_id_skip", Conditions(reroutes=1), 1),
    ("header_break", Conditions(cut=["tap0"]), 1),
])
def test_a_cut_on_the_flows_own_way_excuses_only_what_looks_like_loss(
        event: str, change: Conditions, counted: int) -> None:
    crash = Fault(0, "kill", "relay0", start_ns=12 * S, end_ns=13 * S)
    verdict = judged("owned", [facts({**CLOSED, event: [14 * S]})], 12 * S + 1, faults=[crash],
                     conditions=[(0, Conditions()), (13 * S, change)])
    assert verdict.counts["orphans_with_header_break"] == counted


@pytest.mark.parametrize("usual, ours, odd", [
    ("server_alert", "server_alert", 0),
    ("server_alert", "", 1),
    ("", "server_alert", 1),
    ("", "client_alert", 1),
    ("client_alert", "", 0),
])
def test_a_successor_closes_as_the_decoy_does(usual: str, ours: str, odd: int) -> None:
    plain = [facts({**CLOSED, usual: [14 * S]}, client_port=port) for port in range(2, 30)]
    verdict = judged("owned", [*plain, facts({**CLOSED, ours: [14 * S]})], 12 * S)
    assert verdict.counts["orphans_with_odd_close"] == odd


@pytest.mark.parametrize("breaks, expected", [([], []), ([13 * S + 1], ["old_epoch"])])
def test_a_woken_relay_must_not_be_heard(breaks: list[int], expected: list[str]) -> None:
    pause = Fault(0, "pause", "relay0", start_ns=12 * S, end_ns=13 * S)
    flow = facts({**CLOSED, "header_break": breaks} if breaks else CLOSED)
    assert list(judged("owned", [flow], 12 * S + 1, faults=[pause]).violations) == expected


@pytest.mark.parametrize("kind, host, start, end, excused", [
    ("wipe", "tap0", 12, 13, True), ("wipe", "tap1", 12, 13, False),
    ("wipe", "tap0", 30, 31, False), ("wipe", "relay0", 12, 13, False),
    ("cut", "tap0", 12, 14, True), ("cut", "relay0", 12, 14, True),
    ("cut", "tap0", 12, 13, False), ("cut", "relay1", 12, 14, False),
    ("pause", "tap0", 12, 15, False),
    ("unplug", "tap0", 12, 14, False), ("unplug", "tap1", 12, 14, False),
    ("unplug", "tap0", 5, 10, False),
])
def test_a_flow_may_die_only_of_a_wiped_gate_or_a_long_cut(kind: str, host: str, start: int,
                                                           end: int, excused: bool) -> None:
    flow = facts({"taken_over": [11 * S], "client_gave_up": [45 * S], "server_rst": [45 * S + 1]})
    verdict = judged("owned", [flow],
                     faults=[Fault(0, kind, host, start_ns=start * S, end_ns=end * S)])
    assert list(verdict.violations) == ([] if excused else [DIED])


@pytest.mark.parametrize("host, start, end, excused", [
    ("tap0", 12, 14, True), ("tap1", 12, 14, False), ("tap0", 5, 10, False),
    ("tap0", 12, 13, False),
])
def test_an_unplugged_gate_excuses_a_reset_for_a_client_that_still_waits(
        host: str, start: int, end: int, excused: bool) -> None:
    flow = facts({"taken_over": [11 * S], "server_rst": [14 * S], "bare_rst": [14 * S]})
    unplug = Fault(0, "unplug", host, start_ns=start * S, end_ns=end * S)
    assert list(judged("owned", [flow], faults=[unplug]).violations) == ([] if excused else [DIED])


def test_an_unplugged_gate_excuses_no_silence() -> None:
    flow = facts({"taken_over": [11 * S], "client_gave_up": [45 * S]})
    unplug = Fault(0, "unplug", "tap0", start_ns=12 * S, end_ns=20 * S)
    assert list(judged("owned", [flow], faults=[unplug]).violations) == [DIED]


@pytest.mark.parametrize("own_tap, wiped, expected", [
    (True, 25, []), (True, 30, [DIED]), (False, 25, [DIED]),
])
def test_a_flow_may_die_of_a_wipe_until_its_client_has_tried_again_after_a_cut(
        own_tap: bool, wiped: int, expected: list[str]) -> None:
    [up] = route(PLAN, Conditions(), PLAN.clients[0], PLAN.decoys[0]).up
    faults = [Fault(0, "cut", up if own_tap else "tap8", start_ns=13 * S, end_ns=21 * S),
              Fault(0, "wipe", "tap9", start_ns=wiped * S, end_ns=33 * S)]
    handoff, verdict = Handoff(KEY, 1, {}, {1: Step(11 * S, "tap9", "relay0")}, 99), Verdict()
    flow = facts({"taken_over": [11 * S], "server_rst": [34 * S], "bare_rst": [34 * S]})
    judge_flows(record(flows=[flow], handoffs={(KEY, 1): handoff}, faults=faults), verdict)
    assert list(verdict.violations) == expected


@pytest.mark.parametrize("second, expected", [(13, []), (14, [DIED])])
def test_cuts_of_gate_and_owner_add_up_if_they_join(second: int, expected: list[str]) -> None:
    cuts = [Fault(0, "cut", host, start_ns=start * S, end_ns=(start + 1) * S)
            for host, start in (("tap0", 12), ("relay0", second))]
    assert flow_violations("owned", {"taken_over": [11 * S]}, faults=cuts) == expected


@pytest.mark.parametrize("cut_until, expected", [(11.5, ["unanswered"]), (14, [])])
def test_a_segment_may_go_unanswered_for_7_s_at_a_connected_tap(cut_until: float,
                                                                expected: list[str]) -> None:
    history = [(0, Conditions()), (11 * S, Conditions(cut=["tap0", "tap1"])),
               (int(cut_until * S), Conditions())]
    events = {**CLOSED, "unanswered": [13 * S, 16 * S, 22 * S]}
    assert flow_violations("owned", events, conditions=history) == expected


@pytest.mark.parametrize("used, spoke, cut_until, expected", [
    (30, 30, 23, []), (11, 30, 23, ["unanswered"]), (30, 11, 23, ["unanswered"]),
    (30, 30, 20, ["unanswered"]),
])
def test_a_segment_may_go_unanswered_while_only_a_cut_off_gate_knows_of_the_claim(
        used: int, spoke: int, cut_until: int, expected: list[str]) -> None:
    history = [(0, Conditions()), (11 * S, Conditions(cut=["tap9"])), (cut_until * S, Conditions())]
    handoff = Handoff(KEY, 1, {Kind.OWN: Step(used * S, "relay0", "tap0")},
                      {1: Step(11 * S, "tap9", "relay0")}, 99)
    events = {**CLOSED, "unanswered": [13 * S, 22 * S], "taken_over": [spoke * S]}
    flows, verdict = [facts(events)], Verdict()
    judge_flows(record(flows=flows, handoffs={(KEY, 1): handoff}, conditions=history), verdict)
    assert list(verdict.violations) == expected


@pytest.mark.parametrize("relay, killed, sent, excused", [
    ("relay1", 22 * S - 10**7, Step(22 * S, "tap0", "relay1"), True),
    ("relay1", 21 * S, Step(22 * S, "tap0", "relay1"), False),
    ("relay1", 22 * S - 10**7, Step(13 * S, "tap0", "relay1"), False),
    ("relay0", 22 * S - 10**7, Step(22 * S, "tap0", "relay1"), False),
    ("relay0", 22 * S - 10**7, Step(13 * S, "tap0", "relay1"), True),  # its owner got it
])
def test_a_segment_may_be_lost_with_a_relay_that_has_just_died(relay: str, killed: int, sent: Step,
                                                               excused: bool) -> None:
    handoff = Handoff(KEY, 1, {}, {1: Step(11 * S, "tap0", "relay0")}, 99, stragglers=[sent])
    flows, verdict = [facts({**CLOSED, "unanswered": [13 * S, 22 * S]})], Verdict()
    judge_flows(record(flows=flows, handoffs={(KEY, 1): handoff},
                       faults=[Fault(0, "kill", relay, start_ns=killed, end_ns=23 * S)]), verdict)
    assert list(verdict.violations) == ([] if excused else ["unanswered"])


@pytest.mark.parametrize("event, fields, tell", [
    ("unprompted_rst", {}, "bare_resets"), ("odd_rst", {}, "odd_resets"),
    ("spoke_after_reset", {}, "spoke_after_reset"), ("header_break", {}, "header_break"),
    ("ack_of_unsent", {}, "header_break"), ("", {"quickest_reset_ns": S // 100}, "too_soon"),
    ("", {"quickest_ack_ns": S // 100}, "too_soon"),
])
def test_a_packet_that_no_decoy_sends_is_a_tell(event: str, fields: Row, tell: str) -> None:
    flow = facts({**CLOSED, event: [80 * S]}, **fields)
    assert list(judged("owned", [flow]).tells) == [tell]
    assert judged("ordinary", [flow]).counts["tells_of_real_decoys"] == 1


def test_a_trace_tells_of_the_faults_and_of_the_ports_earlier_flow(tmp_path: Path) -> None:
    old = facts({}, trail=[f"{10 * S} client S 1 0 0"])
    new = facts({"taken_over": [91 * S]}, start_ns=90 * S, end_ns=92 * S, client_isn=2, trail=[])
    other = facts({"leak": [91 * S]}, client_port=1, trail=[])
    wipe = Fault(0, "wipe", "tap0", start_ns=88 * S, end_ns=89 * S)
    trace.write(record(flows=[old, new, other], faults=[wipe]), tmp_path, {"unclaimed": [new]})
    assert [line.strip() for line in (tmp_path / "unclaimed.txt").read_text().splitlines()[1:]] == [
        "-80.0000 wire: client S 1 0 0", "-2.0000 FAULT: wipe tap0 begins",
        "-1.0000 FAULT: wipe tap0 ends", "1.0000 event: taken_over"]


def test_one_decoy_byte_past_the_gates_decision_is_a_leak() -> None:
    assert flow_violations("owned", CLOSED, heard=101) == ["leak"]


def test_a_packet_that_came_to_the_gate_after_its_decision_is_a_leak() -> None:
    assert flow_violations("owned", CLOSED, until=11 * S - 10**6) == ["leak"]
    assert flow_violations("owned", CLOSED, until=11 * S - 10**6, clock_error_ns=S) == []
    assert flow_violations("owned", CLOSED, heard=101, clock_error_ns=S) == ["leak"]


@pytest.mark.parametrize("kind, expected", [("loss", ["first_packets_lost"]), ("pause", ["gap"])])
def test_a_gap_that_a_fault_explains_is_still_a_tell(kind: str, expected: list[str]) -> None:
    faults = [Fault(0, kind, "relay0", start_ns=9 * S, end_ns=13 * S)]
    verdict = judged("owned", [facts({**CLOSED, "gap": [12 * S]})], faults=faults)
    assert [*verdict.violations, *verdict.tells] == expected


def test_a_gap_that_stays_is_never_excused() -> None:
    flow = facts({**CLOSED, "gap": [12 * S]}, server_acknowledged=100)
    faults = [Fault(0, "loss", "relay0", start_ns=9 * S, end_ns=13 * S)]
    assert list(judged("owned", [flow], faults=faults).violations) == ["gap"]


@pytest.mark.parametrize("change, at, expected", [
    (Conditions(routes="untapped"), 12, []),
    (Conditions(routes="untapped"), 14, ["leak"]),
    (Conditions(reroutes=1), 12, ["leak"]),
])
def test_only_leaving_the_taps_excuses_a_leak(change: Conditions, at: int,
                                              expected: list[str]) -> None:
    history = [(0, Conditions()), (at * S, change)]
    assert flow_violations("owned", {**CLOSED, "leak": [13 * S]}, conditions=history) == expected


WHOLE = {"id": 1, "peer": PLAN.relays[0].ipv4, "start_ns": 10 * S, "end_ns": 15 * S,
         "first_byte_ns": 11 * S, "last_byte_ns": 14 * S, "bytes_ns": [11 * S],
         "long_waits": [], "via": 0, "confirmed_ns": 10 * S, "code": 0,
         "expected": 9, "received": 9, "intact": True, "end": "eof", "due_end": "eof"}
CUT = {**WHOLE, "received": 5, "end": "error"}
NAMELESS = {**CUT, "id": -1, "start_ns": 11 * S}


@pytest.mark.parametrize("app, origin, fault, expected", [
    (WHOLE, [WHOLE], "", []),
    (WHOLE, [WHOLE, WHOLE], "", ["corrupt"]),
    ({**WHOLE, "intact": False}, [WHOLE], "kill relay0", ["corrupt"]),
    (CUT, [{**CUT, "end": "eof"}], "kill relay0", ["clean_cut"]),
    ({**CUT, "end": "timeout"}, [CUT], "kill relay0", ["silent_cut"]),
    (CUT, [CUT], "kill relay0", []),
    (CUT, [CUT], "kill relay1", ["lost"]),
    ({**CUT, "end_ns": 11 * S}, [CUT], "kill relay0", ["lost"]),
    (CUT, [CUT], "pause relay0", ["lost"]),
    (WHOLE, [{**CUT, "end": "stopped", "end_ns": 14 * S + 1}], "", []),
    (WHOLE, [{**CUT, "end": "stopped", "end_ns": 16 * S}], "", ["silent_cut"]),
    (CUT, [{**CUT, "end": "stopped", "last_byte_ns": 16 * S, "end_ns": 16 * S}], "",
     ["silent_cut"]),
    (CUT, [{**CUT, "end": "timeout"}], "kill relay0", ["silent_cut"]),
    (WHOLE, [WHOLE, {**WHOLE, "id": 2}], "", ["corrupt"]),
    (CUT, [], "kill relay0", ["lost"]),
    (CUT, [NAMELESS], "kill relay0", []),
    (CUT, [{**NAMELESS, "start_ns": 9 * S}], "kill relay0", ["lost"]),
    (CUT, [{**NAMELESS, "peer": PLAN.relays[1].ipv4}], "kill relay0", ["lost"]),
    (CUT, [{**NAMELESS, "peer": PLAN.relays[1].ipv4}], "kill relay1", ["lost"]),
    (CUT, [], "kill relay1", ["lost"]),
    (WHOLE, [CUT], "wipe tap0", ["lost"]),
])
def test_streams(app: Row, origin: list[Row], fault: str, expected: list[str]) -> None:
    kind, _, host = fault.partition(" ")
    faults, verdict = [Fault(0, kind, host, start_ns=12 * S, end_ns=13 * S)], Verdict()
    handoffs = {(KEY, 1): Handoff(KEY, 1, {}, {1: Step(9 * S, "tap0", "relay0")})}
    judge_streams(record(apps={"client0": [app]}, origin=origin, faults=faults, handoffs=handoffs,
                         flows=[facts({})]), verdict)
    assert list(verdict.violations) == expected


@pytest.mark.parametrize("start, end, expected", [
    (1, 11, []), (8, 9, ["lost"]), (12, 15, ["lost"]),
])
def test_a_nameless_stream_is_excused_only_by_a_flow_that_could_have_opened_it(
        start: int, end: int, expected: list[str]) -> None:
    other = KEY._replace(client_port=1)
    handoffs = {(KEY, 1): Handoff(KEY, 1, {}, {1: Step(start * S, "tap0", "relay0")}),
                (other, 1): Handoff(other, 1, {}, {1: Step(9 * S, "tap0", "relay1")})}
    flows = [facts({}, start_ns=start * S, end_ns=end * S), facts({}, client_port=1)]
    crash, verdict = Fault(0, "wipe", "relay0", start_ns=12 * S, end_ns=13 * S), Verdict()
    judge_streams(record(apps={"client0": [CUT]}, origin=[NAMELESS], faults=[crash],
                         handoffs=handoffs, flows=flows), verdict)
    assert list(verdict.violations) == expected


@pytest.mark.parametrize("back, expected", [(20, ["unwatched"]), (10.5, [])])
def test_no_flow_is_taken_over_while_a_tap_is_away(back: float, expected: list[str]) -> None:
    history = [(0, Conditions(cut=["tap1"])), (int(back * S), Conditions())]
    assert flow_violations("owned", CLOSED, conditions=history) == expected


@pytest.mark.parametrize("last_syn, expected", [(10, ["unwatched"]), (10.6, [])])
def test_a_warden_stands_in_only_for_a_tap_that_the_last_syn_could_not_cross(last_syn, expected):
    plan = Plan(Options(clients=2, routed=True, warden="drains"))
    history = [(int(since * S), Conditions(cut=["tap1"], chosen={
        pair_name(plan.clients[0], plan.decoys[0]): [tap, tap]}))
        for since, tap in ((0, "tap1"), (10.3, "tap0"))]
    # If that is no SYN, the hello was sent again.
    flow = facts({**CLOSED, "client_timeout": [int(10.6 * S)]}, last_syn_ns=int(last_syn * S))
    steps = {Kind.TAGGED: Step(int(10.7 * S), "tap0", "relay0")}
    handoff = Handoff(KEY, 1, steps, {1: Step(11 * S, "tap0", "relay0")}, 99)
    verdict = Verdict()
    judge_flows(record(plan, flows=[flow], handoffs={(KEY, 1): handoff}, conditions=history),
                verdict)
    assert list(verdict.violations) == expected


@pytest.mark.parametrize("closed, expected", [(9, []), (11.5, ["leak"])])
def test_a_link_that_is_taken_back_excuses_only_flows_that_its_tap_missed(closed, expected):
    links = [TakenBack(tap.name, int(closed * S), 12 * S, 20 * S) for tap in PLAN.taps]
    assert flow_violations("owned", {**CLOSED, "leak": [13 * S]}, taken_back=links) == expected


def test_a_claim_just_after_a_take_back_is_an_unwatched_handoff() -> None:
    plan, back = Plan(Options(clients=2, routed=True, warden="drains")), int(10.95 * S)
    history = [(since, Conditions(cut=["tap1"], chosen={
        pair_name(plan.clients[0], plan.decoys[0]): [tap, tap]}))
        for since, tap in ((0, "tap0"), (back, "tap1"))]
    assert flow_violations("owned", CLOSED, plan=plan, conditions=history,
                           taken_back=[TakenBack("tap1", 9 * S, back, 12 * S)]) == ["unwatched"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 3966")
def test_a_flow_that_no_relay_was_there_to_finish_died_with_a_cause() -> None:
    crashes = [Fault(0, "kill", relay.name, start_ns=12 * S, end_ns=17 * S)
               for relay in PLAN.relays]
    events = {"taken_over": [11 * S], "server_rst": [18 * S], "bare_rst": [18 * S]}
    assert flow_violations("owned", events, faults=crashes) == []


def test_a_leak_through_a_tap_that_was_cut_off_has_no_excuse() -> None:
    history = [(0, Conditions(cut=["tap1"], avoided=["tap1"])),
               (int(10.5 * S), Conditions(avoided=["tap1"])),
               (12 * S, Conditions(avoided=["tap0"]))]
    assert flow_violations("owned", {**CLOSED, "leak": [13 * S]}, conditions=history) == ["leak"]


@pytest.mark.parametrize("relay, seconds, expected", [
    ("relay0", 5, []), ("relay1", 5, [DIED]), ("relay0", 1, [DIED]),
])
def test_a_parting_excuses_only_the_death_of_that_relays_flows(relay: str, seconds: int,
                                                               expected: list[str]) -> None:
    up = route(PLAN, Conditions(), PLAN.clients[0], PLAN.decoys[0]).up[0]
    fault = Fault(0, "part", up, start_ns=12 * S, end_ns=(12 + seconds) * S, peer=relay)
    assert flow_violations("owned", {"taken_over": [11 * S]}, faults=[fault]) == expected


IDLED = {"stalled": [12 * S], "server_fin": [87 * S], "client_fin": [88 * S]}
LEFT = {"stalled": [12 * S], "client_gave_up": [87 * S], "client_fin": [87 * S],
        "server_fin": [88 * S]}
PAUSE = [12 * S, 87 * S, 9000, True]


@pytest.mark.parametrize("kind, events, silences, script, expected", [
    ("owned", IDLED, [PAUSE], Script([(9100, 75 * S)], True), []),
    ("owned", LEFT, [PAUSE], Script([(9000, 75 * S)], False), []),
    ("owned", LEFT, [PAUSE], Script([(9000, 75 * S)], True), [DIED]),
    ("owned", IDLED, [PAUSE], Script([], True), [DIED]),
    ("owned", IDLED, [PAUSE], Script([(9000, 60 * S)], True), [DIED]),
    ("owned", IDLED, [PAUSE], Script([(9600, 75 * S)], True), [DIED]),
    ("owned", IDLED, [[*PAUSE[:3], False]], Script([(9000, 75 * S)], True), [DIED]),
    ("owned", IDLED, [PAUSE, [87 * S, 120 * S, 9000, True]], Script([(9000, 75 * S)], True),
     [DIED]),
    ("owned", {"stalled": [12 * S]}, [PAUSE], Script([(9000, 75 * S)], True), [DIED]),
    ("refused", IDLED, [PAUSE], Script([(20_000, 75 * S)], True), []),
    ("refused", IDLED, [[12 * S, 87 * S - 1000, 9000, True]], Script([(9000, 75 * S)], True), []),
    ("refused", IDLED, [[12 * S, 80 * S, 9000, True]], Script([(9000, 75 * S)], True),
     ["broken_fallback"]),
    ("refused", IDLED, [PAUSE], Script([(20_000, 75 * S)], False), ["broken_fallback"]),
    ("refused", IDLED, [PAUSE], Script([(20_000, 30 * S)], True), ["broken_fallback"]),
    ("refused", IDLED, [PAUSE], Script([(9000, 90 * S)], True), ["broken_fallback"]),
    ("refused", IDLED, [[61 * S, 87 * S, 9000, True]], Script([(9000, 75 * S)], True),
     ["broken_fallback"]),
    ("refused", IDLED, [[12 * S, 57 * S, 9000, True], [57 * S, 87 * S, 9000, True]],
     Script([(9000, 75 * S)], True), []),
    ("refused", IDLED, [[12 * S, 57 * S, 8000, True], [57 * S, 87 * S, 9000, True]],
     Script([(9000, 75 * S)], True), ["broken_fallback"]),
])
def test_only_its_own_script_excuses_a_long_silence(kind: str, events: Row, silences: list[Any],
                                                    script: Script, expected: list[str]) -> None:
    logged = Logged(10 * S, "", True)
    flow = facts(events | ({"taken_over": [11 * S]} if kind == "owned" else {}), silences=silences)
    verdict = judged(kind, [flow], proxy_flows={KEY: [logged]}, scripts={logged: script})
    assert list(verdict.violations) == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 3880")
def test_a_handshake_that_a_routers_restart_ended_is_no_broken_fallback() -> None:
    restart = Fault(0, "router", "east", start_ns=10 * S, end_ns=11 * S, how="router-kill")
    events = {"missing_up": [10 * S], "server_rst": [12 * S], "bare_rst": [12 * S]}
    assert flow_violations("refused", events, heard=1, plan=Plan(Options(routed=True)),
                           faults=[restart]) == []
