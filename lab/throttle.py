"""Caps a process's CPU time as a container's quota does, with no control group."""

import os
import signal
import threading
import time
from contextlib import contextmanager
from typing import Iterator

PERIOD_SECONDS = 0.1
_POLL_SECONDS = 0.001


def cpu_seconds(pid: int) -> float:
    """Of all its threads. The clock's id is what clock_getcpuclockid(3) gives."""
    return time.clock_gettime(~pid << 3 | 2)


def _enforce(pid: int, cores: float, over: threading.Event) -> None:
    allowed = cpu_seconds(pid)
    while not over.is_set():
        end = time.monotonic() + PERIOD_SECONDS
        # What a period leaves unused is lost, and what it overran is owed.
        allowed = min(allowed, cpu_seconds(pid)) + cores * PERIOD_SECONDS
        while time.monotonic() < end and cpu_seconds(pid) < allowed:
            os.kill(pid, signal.SIGCONT)
            time.sleep(_POLL_SECONDS)
        if (left := end - time.monotonic()) > 0:
            os.kill(pid, signal.SIGSTOP)
            time.sleep(left)
    os.kill(pid, signal.SIGCONT)


@contextmanager
def capped(quotas: dict[int, float]) -> Iterator[None]:
    """Takes the cores that each process may use, by its id."""
    over = threading.Event()
    threads = [threading.Thread(target=_enforce, args=(*each, over)) for each in quotas.items()]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        over.set()
        for thread in threads:
            thread.join()
