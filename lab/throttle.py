"""Takes CPU time from a process, with no control group: as a quota does, or as a slow core."""

import os
import signal
import subprocess
import sys
import threading
import time
from contextlib import contextmanager
from typing import Iterator

PERIOD_SECONDS = 0.1
_POLL_SECONDS = 0.001
_SLICE_SECONDS = 0.0004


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


@contextmanager
def slowed(core: int, share: float) -> Iterator[None]:
    """Leaves others this share of a core, in slices too short to show as stalls."""
    thief = subprocess.Popen(["taskset", "-c", str(core), "chrt", "--fifo", "1", sys.executable,
                              __file__, str(share), str(os.getpid())])
    try:
        yield
    finally:
        thief.kill()
        thief.wait()


def _steal(share: float, parent: int) -> None:
    """Waking costs time too, so its own clock says how much it has taken."""
    lead = time.process_time() - (1 - share) * time.monotonic()
    while os.getppid() == parent:
        time.sleep(_SLICE_SECONDS * share)
        latest = time.monotonic() + 2 * _SLICE_SECONDS
        while time.process_time() - (1 - share) * (now := time.monotonic()) < lead and now < latest:
            pass
        lead = time.process_time() - (1 - share) * now


if __name__ == "__main__":
    _steal(float(sys.argv[1]), int(sys.argv[2]))
