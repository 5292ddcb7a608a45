"""Packet captures on any host, and the censor's capture with its labels."""

import os
import re
import secrets
import subprocess
import sys
import time
from contextlib import contextmanager
from pathlib import Path
from typing import Iterator

from lab import labels
from lab.errors import LabError
from lab.network import UPLINK
from lab.plan import Host
from lab.runtime import BIN, Lab

WHOLE_FRAME = 1514
# The kernel hands tcpdump a block of packets that is not full after a second, or at most two.
_BLOCK_SECONDS = 2.1


class Recorder:
    """tcpdump on one interface of a host. It is recording once it has been constructed.

    A `gentle` one is not woken for each packet, which would slow the sender by tens of
    microseconds. It takes two seconds to stop.
    """

    def __init__(self, lab: Lab, host: Host | str, path: Path, snaplen: int = WHOLE_FRAME,
                 interface: str = UPLINK, only: str = "", buffer_mb: int = 16,
                 gentle: bool = False) -> None:
        self._lab, self._host, self._job = lab, host, f"capture-{secrets.token_hex(4)}"
        self._log = lab.log(host, self._job)
        self._gentle = gentle
        self.path = path
        # One machine of several may lose power.
        unbuffered = ["--packet-buffered"] if lab.plan.options.here else []
        self.pid = lab.spawn(host, self._job, [
            "tcpdump", "-i", interface, "-w", path.absolute(), "-s", snaplen or WHOLE_FRAME,
            "-B", buffer_mb * 1024, "-n", "-p", "-Z", "root", "--nano",
            *([] if gentle else ["--immediate-mode"]), *unbuffered, only,
        ])
        lab.wait_for(host, self._job, lambda: "listening on" in self._log.read_text())

    def stop(self) -> int:
        """Returns the number of packets that the capture missed."""
        if self._gentle:
            time.sleep(_BLOCK_SECONDS)
        self._lab.stop(self._host, self._job)
        dropped = re.findall(r"(\d+) packets? dropped by kernel", self._log.read_text())
        self._lab.forget(self._host, self._job)
        return sum(map(int, dropped))


@contextmanager
def capturing(lab: Lab, folder: Path, snaplen: int = WHOLE_FRAME,
              gentle: bool = False) -> Iterator[None]:
    """Writes wire.pcap, as the censor sees it during the block, and then labels.csv."""
    folder.mkdir(parents=True, exist_ok=True)
    recorder = Recorder(lab, lab.plan.censor, folder / "wire.pcap", snaplen, buffer_mb=256,
                        gentle=gentle)
    try:
        yield
    finally:
        missed = recorder.stop()
    if missed:
        print(f"warning: the capture missed {missed} packets", file=sys.stderr)
    labels.write(lab, recorder.path, folder / "labels.csv")


@contextmanager
def tabulating(lab: Lab, folder: Path) -> Iterator[None]:
    """The same, but it writes the classifier's tables instead of wire.pcap, a fifteenth as much."""
    folder.mkdir(parents=True, exist_ok=True)
    for stale in (folder / "wire.pcap", folder / "tables" / "done"):
        stale.unlink(missing_ok=True)
    censor, pipe = lab.plan.censor, lab.dir / f"wire-{secrets.token_hex(4)}"
    os.mkfifo(pipe)
    command = lab.command(censor, [BIN / "lab-flows", pipe, folder / "tables"])
    with subprocess.Popen(command) as tabulator:
        try:
            whole = Recorder(lab, censor, pipe, buffer_mb=256, gentle=True)
            edges = Recorder(lab, censor, folder / "edges.pcap", only=labels.OPENS_AND_CLOSES,
                             gentle=True)
            yield
            if missed := edges.stop() + whole.stop():
                print(f"warning: the capture missed {missed} packets", file=sys.stderr)
            if tabulator.wait() != 0:
                raise LabError("lab-flows failed")
        finally:
            tabulator.kill()
    (folder / "tables" / "done").touch()
    labels.write(lab, edges.path, folder / "labels.csv")
    edges.path.unlink()


def capture(lab: Lab, folder: Path, seconds: float, snaplen: int = WHOLE_FRAME) -> None:
    with capturing(lab, folder, snaplen):
        time.sleep(seconds)
