"""The judges of outages, refusals, UDP and the aftermath convict what is planted, and only that."""

from dataclasses import replace

import pytest

from bench.promise_runs.parts import PARTS
from lab.plan import Options, Plan
from lab.promises import schedule
from lab.promises.aftermath import Aftermath, judge_aftermath
from lab.promises.calls import PEERS
from lab.promises.judge_calls import judge_calls
from lab.promises.judge_streams import judge_streams, whole_streams
from lab.promises.proxy import Via
from lab.promises.schedule import Fault
from lab.promises.verdict import Verdict
from lab.routes import Conditions
from lab.runtime import ROOT
from test_excuses import WAITED, missed
from test_judges import CLOSED, CUT, DIED, PLAN, S, WHOLE, facts, flow_violations, judged, record

ONE_OF_EACH = Plan(Options(clients=2, taps=1, relays=1))
REFUSED = {**CUT, "end": "refused", "confirmed_ns": 0, "code": 3, "received": 0,
           "bytes_ns": [], "first_byte_ns": 0, "last_byte_ns": 0}


def faults(text):
    """As in "kill relay0 12 13, pause tap0 11 20", with seconds."""
    return [Fault(0, kind, host, start_ns=int(float(start) * S), end_ns=int(float(end) * S))
            for kind, host, start, end in map(str.split, filter(None, text.split(",")))]


def streams(app, origin, trouble="", plan=PLAN, **fields):
    verdict = Verdict()
    judge_streams(replace(record(apps={"client0": [app]}, origin=origin, faults=faults(trouble),
                                 due_service=["client0"], **fields), plan=plan), verdict)
    return list(verdict.violations)


def silent_until(row, second, **fields):
    return {**row, "bytes_ns": [11 * S], "last_byte_ns": second * S, "end_ns": second * S,
            "long_waits": [(11 * S, second * S, 60)], **fields}


@pytest.mark.parametrize("trouble, plan, excused", [
    ("offline client0 12 82", PLAN, True), ("sleep client0 12 82", PLAN, True),
    ("pause relay0 12 82", PLAN, True), ("cut tap0 12 82", ONE_OF_EACH, True),
    ("uplink relay0 12 82", PLAN, True), ("cut relay0 12 82", PLAN, True),
    ("uplink relay1 12 82", PLAN, False), ("cut relay1 12 82", PLAN, False),
    ("", PLAN, False), ("offline client1 12 82", PLAN, False), ("pause relay1 12 82", PLAN, False),
    ("cut tap0 12 82", PLAN, False), ("offline client0 12 62", PLAN, False),
    *((f"{kind} relay0 12 82", ONE_OF_EACH, False)
      for kind in ("resolver", "starve", "narrow")),
])
def test_only_a_long_outage_of_every_way_excuses_a_wait(trouble, plan, excused):
    late = silent_until(WHOLE, 90)
    assert streams(late, [late], trouble, plan) == ["silent_cut"] * (not excused)


@pytest.mark.parametrize("end, expected", [
    (silent_until(WHOLE, 140), []), (silent_until(WHOLE, 141), ["silent_cut"]),
    (silent_until(CUT, 90), ["lost"]), (CUT, ["lost"]),
    (silent_until(CUT, 90, end="timeout"), ["silent_cut"]),
])
def test_a_stream_must_outlive_an_outage_and_the_rest_of_its_wait_counts(end, expected):
    assert streams(end, [end], "offline client0 12 82, pause relay0 12 82") == expected


@pytest.mark.parametrize("limit, expected", [(60, ["silent_cut"]), (None, ["long_wait"])])
def test_one_ends_wait_counts_though_the_other_gets_bytes(limit, expected):
    origin = {**WHOLE, "bytes_ns": [t * S for t in range(11, 150)], "end_ns": 150 * S}
    app = silent_until(WHOLE, 150, long_waits=[(11 * S, 150 * S, limit)])
    assert streams(app, [origin], "offline client0 12 82") == expected
    assert streams(app, [origin], "offline client0 12 102") == []


@pytest.mark.parametrize("via", [Via.SOCKS_NAME, Via.HTTP_PLAIN])
@pytest.mark.parametrize("kind, expected", [("offline", ["silent_cut"]), ("sleep", [])])
def test_a_new_stream_must_get_its_answer_during_an_outage(via, kind, expected):
    trouble = f"{kind} client0 12 82"
    assert streams({**REFUSED, "via": via, "end_ns": 83 * S}, [], trouble) == expected
    times = {"via": via, "bytes_ns": [], "last_byte_ns": 84 * S, "end_ns": 84 * S}
    assert streams({**WHOLE, **times, "confirmed_ns": 83 * S},
                   [{**WHOLE, **times, "start_ns": 83 * S}], trouble) == expected


@pytest.mark.parametrize("trouble, excused", [
    ("", False), ("cut relay0 12 16", False), ("kill client0 12 13", True),
    ("sleep client0 12 82", True),
])
def test_a_destination_may_not_wait_a_minute_for_its_first_byte(trouble, excused):
    found = streams(WHOLE, [WHOLE, silent_until(CUT, 90, id=-1)], trouble)
    assert found == ["silent_cut"] * (not excused)


@pytest.mark.parametrize("reset, crash, excused", [
    (934, "", True), (916, "", True), (900, "", False), (100, "", False),
    (100, "kill relay0 99 101", True), (100, "kill relay1 99 101", False),
    (200, "kill relay0 99 101", False),
])
def test_a_deserted_destination_is_reset_at_the_horizon_or_by_its_relays_crash(reset, crash,
                                                                               excused):
    found = streams(CUT, [{**WAITED, "late_reset_ns": reset * S}], f"kill client0 14 15,{crash}")
    assert found == ["silent_cut"] * (not excused)


@pytest.mark.parametrize("trouble, told, expected", [
    ("uplink relay0 12 82", 60, ["lost"]), ("uplink relay0 12 82", 150, ["silent_cut"]),
    ("cut relay0 12 20", 16, ["lost"]), ("cut relay0 12 82", 75, ["lost"]),
    ("uplink relay0 12 82", 25, ["lost"]), ("uplink relay0 12 30", 35, ["lost"]),
    ("uplink relay1 12 82", 60, ["lost"]), ("resolver relay0 12 82", 60, ["lost"]),
])
def test_no_cut_and_no_dead_uplink_may_end_a_stream(trouble, told, expected):
    end = {**CUT, "end_ns": told * S}
    assert streams(end, [end], trouble) == expected


@pytest.mark.parametrize("kind, expected", [
    ("wipe", {"errors_after_power_loss": [14], "errors_after_restart": [6]}),
    ("kill", {"errors_after_kill": [14]}),
])
def test_an_error_is_timed_from_when_the_crash_could_be_known(kind, expected):
    end, verdict = {**CUT, "end_ns": 26 * S}, Verdict()
    slow_to_serve = Fault(0, kind, "relay0", 8, start_ns=12 * S, end_ns=24 * S)
    judge_streams(record(apps={"client0": [end]}, origin=[end], faults=[slow_to_serve]), verdict)
    assert {name: times for name, times in verdict.cases.items() if "errors" in name} == expected


@pytest.mark.parametrize("via, trouble, plan, excused", [
    (Via.SOCKS_NAME, "", PLAN, False), (Via.SOCKS_NAME, "kill client1 9 11", PLAN, False),
    (Via.SOCKS_NAME, "starve relay0 -9 1", PLAN, True),
    (Via.SOCKS_NAME, "starve relay0 -9 -1", PLAN, False),
    (Via.SOCKS_NAME, "resolver relay0 5 20", PLAN, True),
    (Via.SOCKS_ADDRESS, "resolver relay0 5 20", PLAN, False),
    (Via.SOCKS_NAME, "uplink relay0 5 80", PLAN, True),
    (Via.SOCKS_NAME, "uplink relay0 -15 80", PLAN, False),
    (Via.SOCKS_NAME, "uplink relay0 -15 80", ONE_OF_EACH, True),
    (Via.DIRECT_NAME, "kill relay0 9 11", PLAN, False),
    (Via.DIRECT_NAME, "kill client0 9 11", PLAN, True),
])
def test_a_refusal_needs_a_fault_that_bears_on_it(via, trouble, plan, excused):
    assert streams({**REFUSED, "via": via}, [], trouble, plan) == ["unserved"] * (not excused)


@pytest.mark.parametrize("code", [2, 4, 5, 403])
def test_no_fault_of_the_station_may_be_blamed_on_the_destination(code):
    assert streams({**REFUSED, "code": code}, [], "uplink relay0 5 20") == ["false_code"]


@pytest.mark.parametrize("via, peer, end, expected", [
    (Via.DIRECT_NAME, PLAN.clients[0], WHOLE, []),
    (Via.DIRECT_NAME, PLAN.relays[0], WHOLE, ["misrouted"]),
    (Via.SOCKS_NAME, PLAN.clients[0], WHOLE, ["misrouted"]),
    (Via.DIRECT_PLAIN, PLAN.clients[0], CUT, ["lost"]),
])
def test_a_direct_stream_has_nothing_to_do_with_any_relay(via, peer, end, expected):
    assert streams({**end, "via": via}, [], "kill relay0 12 13",
                   domestic=[{**end, "peer": peer.ipv4}]) == expected


def echo(number, second, peer=None):
    return [number, second * S, list(PEERS[number % 2 if peer is None else peer])]


def arrival(number, **fields):
    return {"id": 1, "number": number, "port": PEERS[number % 2][1], "peer": PLAN.relays[0].ipv4,
            **fields}


@pytest.mark.parametrize("changes, more, trouble, expected", [
    ({}, [], "", []),
    ({}, [arrival(1)], "", ["false_datagram"]),
    ({}, [arrival(9)], "", ["false_datagram"]),
    ({}, [arrival(4, port=PEERS[1][1])], "", ["false_datagram"]),
    ({}, [arrival(-1, id=-1)], "", ["false_datagram"]),
    *(({"echoes": [echo(0, 11), wrong]}, [], "", ["false_datagram"])
      for wrong in (echo(0, 12), echo(-1, 12), echo(1, 12, peer=0), echo(4, 12))),
    ({"end": "ended"}, [], "", ["call_lost"]),
    ({"end": "ended"}, [], "kill relay0 14 16", []),
    ({"end": "ended"}, [], "kill relay1 14 16, wipe tap0 14 16", ["call_lost"]),
    ({"end": "ended"}, [], "uplink relay0 3 16", ["call_lost"]),
    ({"end": "ended", "end_ns": 60 * S}, [], "uplink relay0 13 80", ["call_lost"]),
    ({"end": "ended", "end_ns": 145 * S}, [], "uplink relay0 13 80", ["swallowed"]),
    ({"end_ns": 90 * S}, [], "offline client0 13 83", []),
    ({"end_ns": 90 * S, "echoes": [echo(0, 11), echo(1, 12), echo(2, 50)]}, [], "", ["swallowed"]),
    ({"end": "refused"}, [], "", ["unserved"]),
    ({"end": "refused"}, [], "cut tap0 9 11", []),
])
def test_associations(changes, more, trouble, expected):
    call = {"id": 1, "start_ns": 10 * S, "confirmed_ns": 10 * S, "sent": 5, "end_ns": 15 * S,
            "echoes": [echo(0, 11), echo(1, 12)], "end": "done", **changes}
    verdict = Verdict()
    judge_calls(record(calls={"client0": [call]}, datagrams=[*map(arrival, range(4)), *more],
                       faults=faults(trouble), due_service=["client0"]), verdict)
    assert list(verdict.violations) == expected


FIRST = {"relay0 ready": 1, "relay0 refract_relay_streams": 0, "relay0 descriptors": 18}


@pytest.mark.parametrize("last, served_by, expected", [
    (FIRST, ["relay0", "relay0", "relay1"], []),
    (FIRST, ["relay0", ""], ["shut_out"]),
    (FIRST, ["relay0"] * 20, ["shut_out"]),
    *(({**FIRST, name: 19}, ["relay0", "relay1"], ["stuck"]) for name in FIRST),
    ({"relay0 ready": 1, "relay0 descriptors": 18}, ["relay0", "relay1"], ["stuck"]),
])
def test_each_node_must_end_as_it_began_and_serve_a_new_user(last, served_by, expected):
    verdict = Verdict()
    judge_aftermath(Aftermath(FIRST, last, ["relay0", "relay1"], served_by), verdict)
    assert list(verdict.violations) == expected


@pytest.mark.parametrize("trouble, excused", [
    ("kill relay0 12 13, kill tap0 11.5 16", True),
    ("wipe relay0 12 13, pause tap0 12.5 16", True),
    ("kill relay0 12 13, kill tap0 11.5 15", False), ("kill relay0 12 13, kill tap0 14 19", False),
    ("kill relay1 12 13, kill tap0 11.5 16", False),
    ("kill relay0 12 13, kill tap1 11.5 16", False), ("kill tap0 11.5 16", False),
])
def test_no_successor_can_come_while_the_gates_daemon_is_away(trouble, excused):
    found = flow_violations("owned", {"server_rst": [17 * S], "bare_rst": [17 * S]},
                            faults=faults(trouble))
    assert found == [DIED] * (not excused)


@pytest.mark.parametrize("kind, violation", [("owned", DIED), ("refused", "broken_fallback")])
@pytest.mark.parametrize("client, since, excused", [
    ("client0", 13, True), ("client1", 13, False), ("client0", 30, False),
])
def test_a_flow_may_stall_when_its_own_client_goes_offline(kind, violation, client, since, excused):
    history = [(0, Conditions()), (since * S, Conditions(offline=[client]))]
    found = flow_violations(kind, {"stalled": [12 * S]}, conditions=history)
    assert found == [violation] * (not excused)


@pytest.mark.parametrize("kind, violation", [("owned", DIED), ("refused", "broken_fallback")])
def test_an_outage_that_a_flow_outlived_excuses_no_later_stall(kind: str, violation: str) -> None:
    history = [(0, Conditions()), (13 * S, Conditions(offline=["client0"])), (20 * S, Conditions())]
    flow = facts({"stalled": [40 * S]}, last_spoken_ns=40 * S)
    assert list(judged(kind, [flow], conditions=history).violations) == [violation]


@pytest.mark.parametrize("settled, expected", [(9.5, ["unwatched"]), (10.5, [])])
def test_a_cut_counts_only_from_when_it_surely_held(settled, expected):
    history = [(0, Conditions()), (9 * S, Conditions(cut=["tap1"], settled_ns=int(settled * S)))]
    assert flow_violations("owned", CLOSED, conditions=history) == expected


def test_a_part_fails_if_one_of_its_kinds_of_request_was_never_served():
    served = {whole_streams(Via.HTTP_CONNECT): 1, "streams_cut_with_proxy": 1}
    assert missed("http", **served)
    assert not missed("http", **served, **{whole_streams(Via.HTTP_PLAIN): 1})


@pytest.mark.parametrize("part, draw, kinds, seconds", [
    ("outages", schedule.outages, {"offline", "sleep", "cut", "pause"}, 60),
    ("egress", schedule.dead_ends, {"uplink", "resolver"}, 60),
    ("overload", schedule.overloads, {"starve", "narrow"}, 25),
])
def test_a_part_has_time_for_each_of_its_long_faults(part, draw, kinds, seconds):
    for seed in range(20):
        drawn = draw(Plan(PARTS[part].options), seed, PARTS[part].seconds)
        assert {fault.kind for fault in drawn if fault.seconds > seconds} == kinds


def test_one_part_has_the_settings_that_are_shipped():
    options, source = PARTS["defaults"].options, (ROOT / "src/config/fleet.hpp").read_text()
    assert not options.client_flags and not options.relay_settings
    for setting in (f'persona = "{options.persona}";', f"shards = {options.shards};",
                    "max_flows = " + f"{options.tap_flows:_};".replace("_", "'")):
        assert setting in source
