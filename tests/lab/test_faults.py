"""A small run of `./run bench promises`: each fault once, on a tap and on a relay, under load."""

from dataclasses import replace
from pathlib import Path

from lab import session, station
from lab.plan import Options
from lab.promises import record, trial
from lab.promises.judge_flows import HUNG
from lab.promises.schedule import Fault

OPTIONS = Options(taps=2, relays=2, clients=4, routes="split", decoys=("news", "files", "app"))
STRAY = ("bare_resets", "odd_resets", "spoke_after_reset")


def one_after_another(*faults: tuple[str, str, str]) -> list[Fault]:
    return [Fault(2.5 * index, kind, host, 1, step)
            for index, (kind, host, step) in enumerate(faults)]


def test_no_stream_is_lost_while_the_relays_live() -> None:
    faults = one_after_another(
        ("kill", "tap0", "CLAIM"), ("pause", "tap1", "WATCH"), ("reroute", "", ""),
        ("wipe", "tap0", ""), ("cut", "tap1", ""), ("restart", "tap1", ""),
        ("pause", "relay0", "CLAIM_REPLY"), ("cut", "relay1", ""),
    )
    with session.running("faults", OPTIONS) as lab:
        verdict = trial.run(lab, faults, seconds=2, bypass=True)
        watched_until = record.collect(lab, faults).totals["end_ns"]
    assert watched_until > faults[-1].end_ns + HUNG, "a flow that it silenced could pass"
    assert verdict.violations == {}
    assert verdict.tells.keys().isdisjoint(STRAY), verdict.tells
    assert verdict.counts["handoffs"] > 20 and verdict.counts["ordinary"] > 0
    assert verdict.counts["not_hidden_leak"] > 0, "the checker is blind to a real leak"


def test_a_relay_crash_is_an_error_at_both_ends_and_a_successor_ends_its_flows() -> None:
    faults = one_after_another(
        ("kill", "relay0", "EMIT"), ("wipe", "relay1", ""), ("kill", "relay0", "CLAIM"),
    )
    with session.running("crashes", replace(OPTIONS, skewed=True)) as lab:
        verdict = trial.run(lab, faults, seconds=3)
        clocks = {Path(f"/proc/{lab.pid(node, station.JOB)}/timens_offsets").read_text()
                  for node in lab.plan.nodes}
    assert len(clocks) == 3, "the taps share a clock, and each relay has its own"
    assert verdict.violations == {}
    assert verdict.tells.keys().isdisjoint(STRAY), verdict.tells
    assert verdict.counts["orphans"] > 0 and verdict.counts["streams_cut_by_crash"] > 0
    assert verdict.cases["orphans_with_header_break"] == []
    assert max(verdict.recovery_seconds) < float("inf")
