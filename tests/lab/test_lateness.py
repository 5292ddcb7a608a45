"""Open bugs that depend on the machine's speed, so that each shows only now and then."""

import os
import signal
import statistics
import time

import pytest

from bench import tap_rig
from bench.tap import p99
from lab import links, session, station
from lab.plan import Options
from lab.promises import record
from lab.wiring import BACKPLANE


@pytest.mark.alone
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="bug 34: on slower machines")
def test_a_tap_adds_under_50_us_at_p99():
    load = dict(seconds=0.5, rate=100_000, hellos=500, flows=5_000)
    with tap_rig.running(lanes=1, max_flows=1000) as rig:
        added = [p99(rig.play("tap", **load)) - p99(rig.play("wire", **load)) for _ in range(3)]
    print(added)
    assert statistics.median(added) <= 50


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="bug 38: late links depose relays")
def test_no_flow_changes_hands_when_the_whole_backplane_is_late():
    options = Options(taps=2, relays=2, clients=4, decoys=("news", "app", "feed"))
    with session.running("late", options) as lab:
        with record.streaming(lab, lab.plan.seed, each=1):
            fabric = lab.pid(BACKPLANE, links.JOB)
            for _ in range(4):
                time.sleep(1.5)
                os.kill(fabric, signal.SIGSTOP)
                time.sleep(0.5)
                os.kill(fabric, signal.SIGCONT)
            time.sleep(1)
            outcomes = [station.outcomes(lab, relay) for relay in lab.plan.relays]
    print(outcomes)
    if not any(each["won"] for each in outcomes):
        pytest.fail("no flow was taken over")
    assert [each["succeeded"] for each in outcomes] == [0, 0]
