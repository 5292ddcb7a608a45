"""An excuse is no wider than its clause, and a benchmark fails on whatever it finds."""

import subprocess
import sys
from collections import Counter, defaultdict

import pytest

from bench.promise_runs import figures
from bench.promise_runs.parts import Run
from bench.spread.judge import met_a_dark_link
from lab.promises.judge_streams import judge_streams
from lab.promises.schedule import Fault
from lab.promises.verdict import Verdict
from lab.runtime import ROOT
from test_judges import CLOSED, CUT, PLAN, S, facts, flow_violations, record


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 51: no check kills a client")
def test_the_judge_knows_that_a_killed_proxy_cuts_its_own_streams():
    verdict, kill = Verdict(), Fault(0, "kill", "client0", start_ns=12 * S, end_ns=13 * S)
    judge_streams(record(apps={"client0": [CUT]}, origin=[CUT], faults=[kill]), verdict)
    assert verdict.violations == {}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 54: any relay's fault excuses")
def test_a_stall_of_a_relay_that_never_got_the_segment_does_not_excuse_its_silence():
    stall = Fault(0, "stall", "relay1", start_ns=22 * S - S // 10, end_ns=22 * S - S // 20)
    events = {**CLOSED, "unanswered": [13 * S, 22 * S]}
    assert flow_violations("owned", events, faults=[stall]) == ["unanswered"]
