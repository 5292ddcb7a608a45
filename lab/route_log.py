"""Writes each change of the routers' forwarding tables into the lab's history, for the judges."""

import select
import socket
import sys
import time
from contextlib import suppress

from lab import links
from lab.plan import EAST
from lab.runtime import ROOT, Lab

JOB = "routes"
# RTMGRP_LINK, RTMGRP_IPV4_ROUTE and RTMGRP_IPV6_ROUTE. A link with no carrier is left at once.
_GROUPS = 0x1 | 0x40 | 0x400
_STEP_SECONDS = 0.02


def start(lab: Lab) -> None:
    lab.spawn(EAST, JOB, [sys.executable, "-m", __name__, lab.name], {"PYTHONPATH": str(ROOT)})
    lab.wait_for(EAST, JOB, lab.log(EAST, JOB).read_text)


def _follow(lab: Lab) -> None:
    """A change is dated from when there was last none, however late this process runs."""
    monitors = []
    for router in lab.plan.routers:
        with lab.inside(router):
            monitor = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW | socket.SOCK_NONBLOCK)
        monitor.bind((0, _GROUPS))
        monitors.append(monitor)
    print("following", flush=True)
    quiet = time.time_ns()
    while True:
        asked = time.time_ns()
        if select.select(monitors, [], [], _STEP_SECONDS)[0]:
            asked = time.time_ns()
            for monitor in monitors:
                with suppress(OSError):  # It is empty, or has overflowed.
                    while monitor.recv(1):
                        pass
            links.note_routes(lab, quiet)
        quiet = asked


if __name__ == "__main__":
    _follow(Lab(sys.argv[1]))
