"""What a machine's cores have done since it started, in seconds."""

import os
from collections import Counter
from contextlib import suppress
from pathlib import Path

_TICKS = os.sysconf("SC_CLK_TCK")
# The columns of /proc/stat. Nearly all of the kernel's work here is on packets.
_STATES = "programs", "programs", "kernel", "idle", "disk", "kernel", "kernel", "withheld"


def states() -> Counter[str]:
    """`withheld` is what a virtual machine's host has given to others."""
    found = Counter[str]()
    for state, ticks in zip(_STATES, Path("/proc/stat").read_text().split()[1:]):
        found.update({state: int(ticks) / _TICKS})
    return found


def programs() -> Counter[str]:
    """By the names of those that still run. The kernel's threads are named without their number."""
    found = Counter[str]()
    for path in Path("/proc").glob("[0-9]*/stat"):
        with suppress(OSError):
            name, _, rest = path.read_text().partition("(")[2].rpartition(")")
            found.update({name.partition("/")[0]: sum(map(int, rest.split()[11:13])) / _TICKS})
    return +found
