"""How long cores are busy, with interrupts and the kernel's work on packets.

Each of two measures can read too low, so this takes the higher.

/proc/stat may go by what each tick of the kernel finds. A shard whose rounds divide the tick is
always met in the same phase, and has read half as busy as it was. So each core is also sampled, at
a period that nothing else keeps to, which needs root. But no sample can be taken in an interrupt,
so those that wake a halted core pass for idleness.
"""

import ctypes
import mmap
import os
import platform
import re
import struct
import time
from functools import cache
from itertools import pairwise
from pathlib import Path
from typing import Sequence

# The golden section of a tick of 4 ms. Sixteen seconds give a share to within 0.6%.
_PERIOD_NS = 2_472_136
_PERF_EVENT_OPEN = {"x86_64": 298, "aarch64": 241}
_SOFTWARE, _CPU_CLOCK, _WITH_ADDRESS, _SAMPLE, _CLOSE_ON_EXEC = 1, 0, 1, 9, 8
_HEAD_AT, _TAIL_AT = 1024, 1032
# Ten minutes of samples.
_RING = 4 << 20
HALTING = "safe_halt|^(default|poll|mwait|intel|io)_idle|^cpu_idle_poll"


@cache
def _halting_code() -> list[range]:
    rows = map(str.split, Path("/proc/kallsyms").read_text().splitlines())
    symbols = sorted((int(row[0], 16), row[2]) for row in rows)
    return [range(start, end) for (start, name), (end, _) in pairwise(symbols)
            if re.search(HALTING, name)]


def _idle_seconds(core: int) -> float:
    rows = map(str.split, Path("/proc/stat").read_text().splitlines())
    row = next(row for row in rows if row[0] == f"cpu{core}")
    return (int(row[4]) + int(row[5])) / os.sysconf("SC_CLK_TCK")


class _Sampler:
    def __init__(self, core: int) -> None:
        self._halting = _halting_code()
        event = struct.pack("IIQQQ32x", _SOFTWARE, 64, _CPU_CLOCK, _PERIOD_NS, _WITH_ADDRESS)
        descriptor = ctypes.CDLL(None, use_errno=True).syscall(
            _PERF_EVENT_OPEN[platform.machine()], event, -1, core, -1, _CLOSE_ON_EXEC)
        if descriptor < 0:
            raise OSError(ctypes.get_errno(), f"cannot sample core {core}")
        self._ring = mmap.mmap(descriptor, mmap.PAGESIZE + _RING)
        os.close(descriptor)
        self._read_at, self._busy = time.monotonic(), 0.0
        self._core, self._idle = core, _idle_seconds(core)

    def _take_addresses(self) -> list[int]:
        head, tail = struct.unpack_from("QQ", self._ring, _HEAD_AT)
        addresses: list[int] = []
        while tail < head:
            kind, size = struct.unpack_from("I2xH", self._ring, mmap.PAGESIZE + tail % _RING)
            if kind == _SAMPLE:
                addresses += struct.unpack_from("Q", self._ring, mmap.PAGESIZE + (tail + 8) % _RING)
            tail += size
        struct.pack_into("Q", self._ring, _TAIL_AT, tail)
        return addresses

    def busy_seconds(self) -> float:
        now = time.monotonic()
        if addresses := self._take_addresses():
            halts = {at for at in set(addresses) if any(at in code for code in self._halting)}
            share = sum(at not in halts for at in addresses) / len(addresses)
            seconds, idle = now - self._read_at, _idle_seconds(self._core)
            self._busy += max(share * seconds, seconds - (idle - self._idle))
            self._read_at, self._idle = now, idle
        return self._busy


_sampler = cache(_Sampler)


def busy_seconds(cores: Sequence[int]) -> float:
    """Since the first call that named each."""
    return sum(_sampler(core).busy_seconds() for core in set(cores))
