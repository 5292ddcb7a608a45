"""An excuse is no wider than its clause, and a benchmark fails on whatever it finds."""

import subprocess
import sys
from collections import Counter, defaultdict

import pytest

from bench.promise_runs import figures
from bench.promise_runs.parts import PARTS, Run
from bench.spread.judge import met_a_dark_link
from lab.backplane import Handoff, Step
from lab.plan import Options, Plan
from lab.promises.judge_flows import judge_flows
from lab.promises.judge_streams import judge_streams
from lab.promises.schedule import Fault
from lab.promises.verdict import Verdict
from lab.routes import Conditions, route
from lab.runtime import ROOT
from test_judges import CLOSED, CUT, KEY, PLAN, S, WHOLE, facts, flow_violations, record

WAITED = {**CUT, "end": "timeout", "end_ns": 94 * S}


def missed(part, **counts):
    sound = {"handoffs": 10**6, "ordinary": 1, "not_hidden_leak": 1, "orphans": 1}
    samples = defaultdict(list, lateness_p99=[0], lateness_max=[0])
    run = Run(part, 1, Counter(sound | counts), samples)
    return [figure.name for figure in figures.of([run]) if not figure.met]


@pytest.mark.parametrize("flaw", ["gap", "broken_fallback", "header_break", "too_soon"])
def test_one_flawed_flow_in_a_million_fails_the_check(flaw):
    assert missed("overlapping", **{flaw: 1}) and not missed("overlapping")


def test_a_refused_stream_fails_the_part_that_has_no_fault():
    assert missed("busy-profiles", streams_unserved=1) and not missed("busy-profiles")


@pytest.mark.parametrize("harms, excused", [
    (["missing_up", "missing_down"], True), (["missing_up", "decoy_reset"], False),
    (["forged_to_decoy"], False), (["old_connection"], False),
])
def test_a_dark_link_excuses_only_missing_packets(harms, excused):
    wipes = [Fault(0, "wipe", tap.name, start_ns=12 * S, end_ns=13 * S) for tap in PLAN.taps]
    assert met_a_dark_link(PLAN, facts(dict.fromkeys(harms, [12 * S])), wipes) == excused


def test_a_benchmark_that_misses_a_target_exits_with_1():
    done = subprocess.run([sys.executable, "-m", "bench.sim", "--minutes", "0"], cwd=ROOT,
                          capture_output=True, text=True)
    assert "MISSED" in done.stdout and done.returncode == 1


def stream_violations(app, origin, faults=()):
    verdict = Verdict()
    judge_streams(record(apps={"client0": [app]}, origin=[origin], faults=faults), verdict)
    return list(verdict.violations)


@pytest.mark.parametrize("kind, host, second, origin, expected", [
    ("kill", "client0", 12, CUT, []), ("kill", "client1", 12, CUT, ["lost"]),
    ("pause", "client0", 12, CUT, ["lost"]), ("kill", "client0", 8, CUT, ["lost"]),
    ("kill", "client0", 16, {**CUT, "end_ns": 66 * S}, ["lost"]),
    ("kill", "client0", 12, {**CUT, "end": "eof"}, ["clean_cut"]),
    ("kill", "client0", 12, {**CUT, "end": "timeout"}, ["silent_cut"]),
    ("kill", "client0", 14, {**CUT, "end_ns": 72 * S}, []),
    ("kill", "client0", 14, {**CUT, "end_ns": 937 * S}, ["silent_cut"]),
    ("kill", "client0", 14, {**WAITED, "late_reset_ns": 934 * S}, []),
    ("kill", "client0", 14, {**WAITED, "late_reset_ns": 937 * S}, ["silent_cut"]),
    ("kill", "client0", 14, {**WAITED, "late_reset_ns": 0}, ["silent_cut"]),
    ("kill", "client0", 40, {**WAITED, "late_reset_ns": 934 * S}, ["silent_cut"]),
    ("kill", "client0", 80, {**WAITED, "late_reset_ns": 934 * S}, ["silent_cut"]),
    ("kill", "client1", 14, {**WAITED, "late_reset_ns": 934 * S}, ["silent_cut"]),
    ("pause", "client0", 14, {**WAITED, "late_reset_ns": 934 * S}, ["silent_cut"]),
])
def test_the_judge_knows_that_a_killed_proxy_cuts_its_own_streams(kind, host, second, origin,
                                                                  expected):
    fault = Fault(0, kind, host, start_ns=second * S, end_ns=(second + 1) * S)
    assert stream_violations(CUT, origin, [fault]) == expected


@pytest.mark.parametrize("end, received, expected", [
    ("error", 9, []), ("error", 8, ["lost"]), ("eof", 9, ["clean_cut"]),
    ("timeout", 9, ["silent_cut"]),
])
def test_a_reset_must_arrive_and_follow_its_bytes(end, received, expected):
    app = {**WHOLE, "due_end": "error", "end": end, "received": received}
    assert stream_violations(app, WHOLE) == expected


@pytest.mark.parametrize("seconds, end, told, expected", [
    ([11, 50, 72], "eof", 73, []), ([11, 50, 100], "stopped", 73, []),
    ([11, 50, 100], "eof", 101, ["long_wait"]), ([11, 72, 100], "eof", 101, ["long_wait"]),
    ([11, 75, 100], "eof", 101, ["silent_cut"]), ([11, 50, 100], "eof", 160, ["silent_cut"]),
    ([11, 50, 100], "stopped", 90, ["long_wait"]), ([11, 50, 80], "stopped", 90, ["silent_cut"]),
    ([11, 50, 100], "timeout", 74, ["silent_cut"]),
])
def test_an_application_may_await_its_upload_for_under_a_minute(seconds, end, told, expected):
    times = [each * S for each in seconds]
    origin = {**WHOLE, "bytes_ns": times, "last_byte_ns": times[-1], "end_ns": times[-1]}
    app = {**WHOLE, "end": end, "end_ns": told * S, "long_waits": [(14 * S, told * S, None)]}
    assert stream_violations(app, origin) == expected


def test_a_stall_of_a_relay_that_never_got_the_segment_does_not_excuse_its_silence():
    stall = Fault(0, "stall", "relay1", start_ns=22 * S - S // 10, end_ns=22 * S - S // 20)
    events = {**CLOSED, "unanswered": [13 * S, 22 * S]}
    assert flow_violations("owned", events, faults=[stall]) == ["unanswered"]


def test_a_flow_that_falls_silent_at_the_end_of_a_run_is_convicted_though_no_packet_follows():
    handoff, verdict = Handoff(KEY, 1, {}, {1: Step(11 * S, "tap0", "relay0")}, 99), Verdict()
    judge_flows(record(flows=[facts({"taken_over": [11 * S]})], handoffs={(KEY, 1): handoff},
                       totals={"end_ns": 31 * S}), verdict)
    assert list(verdict.violations) == ["died_without_cause"]


def test_the_check_has_a_part_with_skewed_clocks():
    assert PARTS["skew"].options.skewed


@pytest.mark.parametrize("seed", range(5))
def test_a_narrow_user_passes_a_gate_to_one_decoy_and_changes_no_other_route(seed):
    plain = Plan(Options(clients=3, routes="mixed", seed=seed))
    plan = Plan(Options(clients=4, routes="mixed", seed=seed, narrow=1))

    def routes(of):
        return [[route(of, Conditions(), client, decoy) for decoy in of.decoys]
                for client in of.clients]

    *others, narrow = routes(plan)
    assert others == routes(plain)
    assert [each.kind for each in narrow if each.up] == ["split"]
