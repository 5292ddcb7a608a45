"""A relay that is slow is not dead."""

import threading
import time

from lab import faults, links, session, station
from lab.plan import Options
from lab.promises import trial
from lab.wiring import BACKPLANE

# Of the links' histogram of lateness: over 16 ms.
SILENCE_BUCKET = 15


def test_stalls_move_no_flow() -> None:
    options = Options(taps=2, relays=2, clients=4, decoys=("news", "app", "feed"))
    with session.running("stalls", options) as lab:
        done = threading.Event()

        def stall() -> None:
            for turn in range(1000):
                if done.wait(0.5):
                    return
                relay = lab.plan.relays[turn % 2]
                faults.pause(lab, relay)
                time.sleep((0.03, 0.1, 0.25)[turn % 3])
                faults.resume(lab, relay)

        staller = threading.Thread(target=stall)
        staller.start()
        try:
            verdict = trial.run(lab, [], streams=2, seconds=6, settle=3)
        finally:
            done.set()
            staller.join()
        outcomes = [station.outcomes(lab, relay) for relay in lab.plan.relays]
        # A backplane that stands still on a busy machine is a cut, after which flows do move.
        was_cut = any(links.ask(lab, BACKPLANE)["lateness"][SILENCE_BUCKET:])
    assert verdict.violations == {} and verdict.counts["stream_bytes"] > 0
    assert sum(each["won"] for each in outcomes) > 10
    assert was_cut or [each["succeeded"] for each in outcomes] == [0, 0]
