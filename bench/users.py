"""Users of the blocked site on a lab's client hosts, and what they cost on the wire."""

import json
import math
import os
import time
from contextlib import nullcontext, suppress
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any, Sequence

from lab import censor, station, traffic
from lab.errors import LabError
from lab.plan import Host
from lab.runtime import Argv, Lab, in_parallel, process_fields, wait_until

ETHERNET_HEADER = 14
Line = dict[str, Any]


def quantile(values: Sequence[float], share: float) -> float:
    """By rank, so that an infinite value spoils no other."""
    return sorted(values)[math.ceil(share * len(values)) - 1] if values else math.nan


def seconds(line: Line) -> float:
    """A failed load is infinitely slow."""
    return float(line["seconds"]) if line["ok"] else math.inf


def _daemon(lab: Lab, client: Host) -> int:
    lab.check_running(client, station.JOB)
    return lab.pid(client, station.JOB) or 0


def _proc(lab: Lab, client: Host, name: str) -> list[str]:
    return Path(f"/proc/{_daemon(lab, client)}/{name}").read_text().splitlines()


def wire_bytes(lab: Lab, client: Host) -> int:
    """IP bytes that have crossed the client's link, both ways."""
    with lab.inside(client):
        rows = Path("/proc/thread-self/net/dev").read_text().splitlines()
    row = next(line for line in rows if "eth0:" in line)
    fields = [int(field) for field in row.partition(":")[2].split()]
    return fields[0] + fields[8] - ETHERNET_HEADER * (fields[1] + fields[9])


def cpu_seconds(lab: Lab, client: Host) -> float:
    fields = process_fields(_daemon(lab, client))
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def peak_megabytes(lab: Lab, client: Host) -> float:
    row = next(line for line in _proc(lab, client, "status") if line.startswith("VmHWM"))
    return int(row.split()[1]) * 1024 / 1e6


def flows(lab: Lab, client: Host) -> int:
    """Connections to decoys that have ended."""
    return station.flow_log(lab, client).read_bytes().count(b"\n")


def _is_tcp_socket(descriptor: Path) -> bool:
    try:
        return os.getxattr(descriptor, "system.sockprotoname").startswith(b"TCP")
    except OSError:  # It is no socket, or has been closed meanwhile.
        return False


def wait_for_rest(lab: Lab, client: Host) -> None:
    """Until the client has played its visits out, so that all of their bytes are counted."""
    # /proc/net/tcp walks a table of the whole machine, which many waiting users cannot afford.
    # At rest the proxy has one TCP socket, its listener.
    def resting() -> bool:
        files = Path(f"/proc/{_daemon(lab, client)}/fd").iterdir()
        busy = sum(map(_is_tcp_socket, files)) > 1
        if busy:
            time.sleep(0.3)
        return not busy

    wait_until(resting, f"{client.name}'s flows to end", 360)


@dataclass
class Run:
    """What one user did. Time and memory are the proxy's, or without one the user's program's."""

    lines: list[Line]
    wire_bytes: int = 0
    cpu_seconds: float = 0
    peak_megabytes: float = 0
    flows: int = 0

    @property
    def useful_bytes(self) -> int:
        return sum(line["bytes_down"] + line["bytes_up"] for line in self.lines if line["ok"])


def _run(lab: Lab, client: Host, activity: Argv, proxied: bool, seed: int | None = None) -> Run:
    """Runs lab-web. A client's user makes the same requests whenever it is run."""
    argv = [traffic.LAB_WEB, *activity, "--seed", lab.plan.seed if seed is None else seed,
            "--user", lab.plan.clients.index(client), *(["--proxy", station.PROXY] * proxied)]
    done = lab.run(client, ["time", "--format", "%U %S %M", *argv], capture_output=True, text=True)
    if not done.stdout:
        raise LabError(f"lab-web on {client.name} failed: {done.stderr.strip()}")
    user, system, kibibytes = map(float, done.stderr.split()[-3:])
    return Run([json.loads(line) for line in done.stdout.splitlines()], 0, user + system,
               kibibytes * 1024 / 1e6)


def act(lab: Lab, client: Host, activity: Argv, seed: int | None = None) -> list[Line]:
    return _run(lab, client, activity, proxied=True, seed=seed).lines


def through_proxy(lab: Lab, clients: Sequence[Host], activity: Argv,
                  spread: float = 0) -> list[Run]:
    """The users start evenly over `spread` seconds."""
    def one(client: Host) -> Run:
        time.sleep(spread * clients.index(client) / len(clients))
        wire, cpu, before = wire_bytes(lab, client), cpu_seconds(lab, client), flows(lab, client)
        lines = act(lab, client, activity)
        # What is left of an upload that timed out may trickle on for many minutes.
        with nullcontext() if all(line["ok"] for line in lines) else suppress(LabError):
            wait_for_rest(lab, client)
        return Run(lines, wire_bytes(lab, client) - wire, cpu_seconds(lab, client) - cpu,
                   peak_megabytes(lab, client), flows(lab, client) - before)

    return in_parallel(one, clients, threads=len(clients))


def direct(lab: Lab, clients: Sequence[Host], activity: Argv, at_once: int = 12) -> list[Run]:
    def one(client: Host) -> Run:
        wire = wire_bytes(lab, client)
        run = _run(lab, client, activity, proxied=False)
        return replace(run, wire_bytes=wire_bytes(lab, client) - wire)

    with censor.lifted(lab):
        return in_parallel(one, clients, threads=at_once)


def lines(runs: Sequence[Run]) -> list[Line]:
    return [line for run in runs for line in run.lines]


def overhead(runs: Sequence[Run]) -> float:
    """Wire bytes per useful byte."""
    useful = sum(run.useful_bytes for run in runs)
    return sum(run.wire_bytes for run in runs) / useful if useful else math.inf
