"""A relay that is slow is not dead."""

import threading
import time

import pytest

from lab import faults, links, session, station
from lab.plan import Options
from lab.promises import trial
from lab.wiring import BACKPLANE

# Of the links' histogram of lateness: over 32 ms, which there and back is a relay's 60 ms.
SILENCE_BUCKET = 16


def test_stalls_move_no_flow() -> None:
    options = Options(taps=2, relays=2, clients=4, decoys=("news", "app", "feed"))
    with session.running("stalls", options) as lab:
        done = threading.Event()
        late: list[int] = []
        moved: list[int] = []

        def count() -> None:
            moved.append(sum(station.outcomes(lab, each)["succeeded"] for each in lab.plan.relays))
            late.append(sum(links.ask(lab, BACKPLANE)["lateness"][SILENCE_BUCKET:]))

        def stall() -> None:
            for turn in range(1000):
                if done.wait(0.5):
                    return
                count()
                relay = lab.plan.relays[turn % 2]
                faults.pause(lab, relay)
                time.sleep((0.03, 0.1, 0.25)[turn % 3])
                faults.resume(lab, relay)

        count()
        staller = threading.Thread(target=stall)
        staller.start()
        try:
            verdict = trial.run(lab, [], streams=2, seconds=6, settle=3)
        finally:
            done.set()
            staller.join()
        count()
        won = sum(station.outcomes(lab, relay)["won"] for relay in lab.plan.relays)
    assert verdict.violations == {} and verdict.counts["stream_bytes"] > 0
    assert won > 10
    assert verdict.tells == {}
    # A backplane that stands still on a busy machine is a cut. It excuses that turn and the next.
    judged = [turn for turn in range(1, len(moved)) if late[turn] == late[max(turn - 2, 0)]]
    assert [turn for turn in judged if moved[turn] > moved[turn - 1]] == []
    if len(judged) < len(moved) / 2:
        pytest.skip("the lab's backplane stood still in most turns")
