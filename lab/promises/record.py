"""Records a run: the wire's facts, the claims, the streams' ends, the faults and the routes."""

import json
import shutil
import subprocess
import sys
import time
from contextlib import contextmanager
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any, Iterator

from lab import backplane, labels, links, station
from lab.backplane import Handoff
from lab.errors import LabError
from lab.pcap import FlowKey
from lab.plan import Plan
from lab.promises import streams
from lab.promises.schedule import Fault
from lab.routes import Conditions
from lab.runtime import BIN, ROOT, Lab, in_parallel
from lab.wiring import INTERNET

Row = dict[str, Any]
STREAMS = "streams"
# A relay's frames get the link header of the SYN-ACK. So a mark on all of a decoy's other frames
# tells them from the relay's, however exact its imitation. A tap answers to the marked address.
_MARK = """
    table netdev promises {
        chain sent {
            type filter hook egress device eth0 priority filter
            tcp flags & syn == 0 ether saddr set 02:00:00:00:00:de
        }
        chain answered {
            type filter hook ingress device eth0 priority filter
            meta pkttype set host
        }
    }
"""


@dataclass
class Record:
    plan: Plan
    flows: list[Row]  # the checker's facts
    totals: Row
    handoffs: dict[tuple[FlowKey, int], Handoff]
    proxy_flows: dict[FlowKey, list[labels.Logged]]
    apps: dict[str, list[Row]]  # each client's streams
    origin: list[Row]
    faults: list[Fault]
    conditions: list[tuple[int, Conditions]]
    clock_error_ns: int = 0  # between the records of the wire and of the taps


def rows(path: Path) -> list[Row]:
    lines = path.read_text().splitlines() if path.exists() else []
    if not all(line.startswith("{") for line in lines):
        raise LabError(f"{path} holds more than results")
    return list(map(json.loads, lines))


def _urgently() -> list[str]:
    """On a busy machine the checker keeps up only with the real-time priority that links have."""
    prefix = ["chrt", "--fifo", "1"]
    return prefix if subprocess.run([*prefix, "true"], capture_output=True).returncode == 0 else []


@contextmanager
def watching(lab: Lab) -> Iterator[None]:
    """The wire is judged as it goes by, and only the facts about each flow are kept."""
    decoys = [decoy.name for decoy in lab.plan.decoys]
    in_parallel(lambda decoy: lab.output(decoy, ["nft", "-f", "-"], _MARK), decoys)
    # Every flow that the checker sees begin must have its claim on record.
    with backplane.recording(lab, lab.dir / "log", backplane.JUDGED):
        lab.spawn(INTERNET, "checker", [*_urgently(), BIN / "lab-checker",
                                        "--client", *(each.name for each in lab.plan.clients),
                                        "--censor", lab.plan.censor.name,
                                        "--out", lab.dir / "log/flows.jsonl", "--decoy", *decoys,
                                        "--buffer-mb", min(64 + 32 * len(lab.plan.clients), 2000)])
        lab.wait_for(INTERNET, "checker", lambda: lab.log(INTERNET, "checker").read_text())
        yield
        lab.check_running(INTERNET, "checker")
        lab.stop(INTERNET, "checker", grace=60)


@contextmanager
def streaming(lab: Lab, seed: int, each: int, linger: float = 0,
              varied: bool = False) -> Iterator[None]:
    """`each` streams at a time through every proxy. Those open at the end are let finish."""
    program, env = [sys.executable, "-m", streams.__name__], {"PYTHONPATH": str(ROOT)}
    origin, grace = lab.plan.origin, 2 * streams.GRACE_SECONDS + streams.PATIENCE_SECONDS
    lab.spawn(origin, STREAMS, [*program, "origin"], env)
    lab.wait_for(origin, STREAMS, lambda: lab.listening(origin, streams.PORT))
    for user, client in enumerate(lab.plan.clients):
        flags = ["--user", user, "--seed", seed, "--streams", each, *["--varied"] * varied]
        lab.spawn(client, STREAMS, [*program, "app", *flags], env)
    yield
    in_parallel(lambda client: lab.stop(client, STREAMS, grace=grace), lab.plan.clients, 250)
    time.sleep(linger)
    lab.stop(origin, STREAMS, grace=grace)


def collect(lab: Lab, faults: list[Fault]) -> Record:
    for host in station.daemon_hosts(lab):
        lab.check_running(host, station.JOB)
    *flows, totals = rows(lab.dir / "log" / "flows.jsonl")
    if totals.get("missed", 1):
        raise LabError(f"the checker could not keep up, so it cannot judge: {totals}")
    handoffs = backplane.read(lab.plan, lab.dir / "log")
    return Record(
        lab.plan, flows, totals, {(each.flow, each.client_isn): each for each in handoffs},
        labels.client_flows(lab),
        {client.name: rows(lab.log(client, STREAMS)) for client in lab.plan.clients},
        rows(lab.log(lab.plan.origin, STREAMS)), faults, links.history(lab),
    )


def keep(lab: Lab, record: Record, folder: Path) -> None:
    """Saves what is needed to look into a violation."""
    shutil.rmtree(folder, ignore_errors=True)
    shutil.copytree(lab.dir / "log", folder)
    shutil.copy(lab.dir / "conditions.jsonl", folder)
    for node in lab.plan.nodes:
        (folder / f"{node.name}.metrics.json").write_text(json.dumps(station.metrics(lab, node)))
    lines = (json.dumps(asdict(fault)) + "\n" for fault in record.faults)
    (folder / "faults.jsonl").write_text("".join(lines))
