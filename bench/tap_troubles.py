"""What befalls a tap's daemon during a run. Each begins with the run, and is mended after it."""

import os
import signal
import threading
import time
from contextlib import contextmanager
from typing import Iterator

from bench.tap_rig import Rig
from lab.runtime import in_background

# Long enough for the traffic to have begun.
LEAD = 0.5


@contextmanager
def paused(rig: Rig) -> Iterator[None]:
    time.sleep(LEAD)
    daemon = rig.daemon
    os.kill(daemon, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(daemon, signal.SIGCONT)


@contextmanager
def killed(rig: Rig) -> Iterator[None]:
    time.sleep(LEAD)
    rig.stop_daemon(signal.SIGKILL)
    yield
    rig.start_daemon()


@contextmanager
def upgraded(rig: Rig) -> Iterator[None]:
    time.sleep(LEAD)
    rig.stop_daemon(signal.SIGTERM)
    rig.start_daemon()
    yield


@contextmanager
def slowed(rig: Rig, share: float) -> Iterator[None]:
    """The daemon runs for only that share of the time, about a millisecond at once."""
    daemon = rig.daemon

    def throttle(done: threading.Event) -> None:
        while not done.is_set():
            start = time.monotonic()
            time.sleep(0.001)
            os.kill(daemon, signal.SIGSTOP)
            done.wait((time.monotonic() - start) * (1 / share - 1))
            os.kill(daemon, signal.SIGCONT)

    with in_background(throttle):
        yield
