"""Runs a client's host in whole-device mode, in place of its proxy."""

import fcntl
import os
import shutil
import struct
import tempfile
from contextlib import contextmanager
from pathlib import Path
from typing import BinaryIO, Iterator

from lab import faults, fleet, kernel
from lab.plan import Host
from lab.runtime import ROOT, Lab

SCRIPT = ROOT / "packaging/refract-device"
INTERFACE = "refract0"
OWN, OWN6 = "240.0.0.1", "fd72:6566:7261::1"


@contextmanager
def folder() -> Iterator[Path]:
    """One that the client's account can enter."""
    kernel.need_whole_device()
    with tempfile.TemporaryDirectory() as name:
        os.chmod(name, 0o755)
        yield Path(name)


@contextmanager
def attached() -> Iterator[BinaryIO]:
    """The device as a parent opens it. It is made if there is none."""
    kernel.need_whole_device()
    with open("/dev/net/tun", "r+b", 0) as tun:
        set_interface, bare_packets = 0x400454ca, 0x1001
        fcntl.ioctl(tun, set_interface, struct.pack("16sH22x", INTERFACE.encode(), bare_packets))
        yield tun


def remove_proxy(lab: Lab, host: Host) -> None:
    faults.kill(lab, host)
    lab.output(host, ["ss", "--kill", "--tcp", "--numeric", "state", "connected"])


def start(lab: Lab, host: Host, home: Path, job: str, *options: object) -> int:
    """`home` is a folder(). Returns the id of the client's process."""
    program, *words = fleet.client(lab)
    pid = lab.spawn(host, job, [SCRIPT, "up", *words, *options], {
        "REFRACT_ACCOUNT": "nobody", "REFRACT_STATE": str(home / "state"),
        "REFRACT_CLIENT": str(shutil.copy(str(program), home))})
    lab.wait_for(host, job, lambda: "serving the whole" in lab.log(host, job).read_text())
    return int(Path(f"/proc/{pid}/task/{pid}/children").read_text().split()[0])
