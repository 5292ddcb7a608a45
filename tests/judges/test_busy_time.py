import os
import time

from bench.affinity import confined_to
from bench.busy_time import busy_seconds


def test_work_that_keeps_clear_of_the_kernels_ticks_is_counted():
    """Whatever else runs on the core can only add to it."""
    core = [max(os.sched_getaffinity(0))]
    with confined_to(core):
        before, own = busy_seconds(core), time.thread_time()
        while time.thread_time() < own + 0.5:
            time.sleep((0.0002 - time.monotonic()) % 0.001)
            while time.monotonic() % 0.001 < 0.0008:
                pass
        assert busy_seconds(core) - before > 0.35
