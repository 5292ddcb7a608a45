"""What a lab leaves behind, so that a failure can be traced after the lab has gone.

A lab that starts while $LAB_EVIDENCE names a folder records the headers at its censor. When it
ends, its logs, that capture and a summary move into that folder.
"""

import json
import os
import shutil
import time
from contextlib import suppress
from pathlib import Path

from lab import links, station
from lab.errors import LabError
from lab.runtime import LABS, Lab, in_parallel
from lab.wiring import BACKPLANE, INTERNET

VARIABLE = "LAB_EVIDENCE"
SUMMARY = "summary.txt"
_NOTE = "evidence.json"
_LOG_LINES = 4


def _machine() -> dict[str, float]:
    """Milliseconds that the machine takes from a lab, counted since it booted."""
    rows = map(str.split, Path("/proc/stat").read_text().splitlines())
    own = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    stolen = sum(int(row[8]) for row in rows if row[0] in own)
    return {"stolen from its cores": stolen * 1000 / os.sysconf("SC_CLK_TCK"),
            "jump of the wall clock": (time.time() - time.monotonic()) * 1000}


def begin(lab: Lab) -> None:
    if folder := os.environ.get(VARIABLE):
        (lab.dir / _NOTE).write_text(json.dumps({"folder": folder, "machine": _machine()}))


def capture(lab: Lab) -> None:
    """The last 20 to 40 MB of headers. It is woken once a second, and so delays no packet."""
    if (lab.dir / _NOTE).exists():
        lab.spawn(INTERNET, "evidence", [
            "tcpdump", "-i", lab.plan.censor.name, "-w", lab.dir / "log" / "censor.pcap",
            "-s", 128, "-C", 20, "-W", 2, "-B", 8192, "-U", "-n", "-p", "-Z", "root", "--nano"])


def running(folder: Path) -> list[Lab]:
    """The labs that will leave their evidence in this folder."""
    labs = []
    for note in LABS.glob(f"*/{_NOTE}"):
        with suppress(OSError, ValueError, LabError):  # Others' labs come and go.
            if json.loads(note.read_text())["folder"] == str(folder):
                labs.append(Lab(note.parent.name))
    return labs


def _summary(lab: Lab, before: dict[str, float]) -> list[str]:
    lines = ["ms " + ", ".join(f"{what}: {now - before[what]:.0f}"
                               for what, now in _machine().items())]
    for fabric in (INTERNET, BACKPLANE):
        with suppress(LabError):  # A rig has no links.
            lines.append(f"{fabric}: {links.counters(lab, fabric)}")
    for host in station.daemon_hosts(lab):
        if (log := lab.log(host, station.JOB)).exists():
            lines.append(f"{host.name} {'runs' if lab.pid(host, station.JOB) else 'has ended'}")
            lines += [f"    {line[:200]}"
                      for line in log.read_text(errors="replace").splitlines()[-_LOG_LINES:]]
    relays = [relay for relay in lab.plan.relays if lab.pid(relay, station.JOB)]
    return lines + in_parallel(
        lambda relay: f"{relay.name}'s handoffs: {dict(station.outcomes(lab, relay))}", relays)


def keep(name: str) -> None:
    """Replaces what an earlier lab of this name left."""
    if not (path := LABS / name / _NOTE).exists():
        return
    lab, note = Lab(name), json.loads(path.read_text())
    summary, folder = _summary(lab, note["machine"]), Path(note["folder"], name)
    shutil.rmtree(folder, ignore_errors=True)
    shutil.copytree(lab.dir / "log", folder)
    for file in (*lab.dir.glob("*.json"), *lab.dir.glob("*.jsonl")):
        shutil.copy(file, folder)
    (folder / SUMMARY).write_text("\n".join(summary))
