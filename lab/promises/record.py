"""Records a run: the wire's facts, the claims, the streams' ends, the faults and the routes."""

import json
import shutil
import subprocess
import sys
import time
from contextlib import contextmanager
from dataclasses import asdict, dataclass, field
from itertools import product
from pathlib import Path
from typing import Any, Iterator

from lab import backplane, hook, labels, links, route_log, routers, station
from lab.backplane import Handoff
from lab.errors import LabError
from lab.pcap import FlowKey
from lab.plan import EAST, Host, Plan
from lab.promises import calls, pauses, streams
from lab.promises.proxy import DIRECT, Via
from lab.promises.schedule import Fault
from lab.routes import Conditions
from lab.runtime import BIN, ROOT, Lab, in_parallel
from lab.wiring import INTERNET

Row = dict[str, Any]
STREAMS, CALLS = "streams", "calls"
# A relay's frames get the link header of the SYN-ACK. So a mark on all of a decoy's other frames
# tells them from the relay's, however exact its imitation. A tap answers to the marked address.
_MARKED = "02:00:00:00:00:de"
_MARK = """
    table netdev promises {
        chain sent {
            type filter hook egress device eth0 priority filter
            tcp flags & syn == 0 ether saddr set %s
        }
        chain answered {
            type filter hook ingress device eth0 priority filter
            meta pkttype set host
        }
    }
""" % _MARKED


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
    domestic: list[Row] = field(default_factory=list)  # the direct site's ends of streams
    calls: dict[str, list[Row]] = field(default_factory=dict)  # each client's associations
    datagrams: list[Row] = field(default_factory=list)  # those that reached the origin
    due_service: list[str] = field(default_factory=list)  # clients that only a fault may refuse
    taken_back: list[hook.TakenBack] = field(default_factory=list)
    scripts: dict[labels.Logged, pauses.Script] = field(default_factory=dict)  # of silent flows


@dataclass(frozen=True)
class Load:
    """What users ask of their proxies."""

    via: tuple[Via, ...] = (Via.SOCKS_NAME,)
    calls: bool = False
    outages: float = 0  # seconds for which the ends of a stream wait beyond their patience
    give_up: int = 0  # seconds after which the origin's TCP drops a dead peer; 0 is Linux's own

    @property
    def has_direct(self) -> bool:
        return any(via in DIRECT for via in self.via)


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
    routers.pass_mark_on(lab, _MARKED)
    # Every flow that the checker sees begin must have its claim on record.
    with backplane.recording(lab, lab.dir / "log", backplane.JUDGED):
        lab.spawn(INTERNET, "checker", [*_urgently(), BIN / "lab-checker",
                                        "--client", *(each.name for each in lab.plan.clients),
                                        "--censor", lab.plan.censor.name,
                                        "--routers", len(lab.plan.routers),
                                        "--out", lab.dir / "log/flows.jsonl", "--decoy", *decoys,
                                        "--buffer-mb", min(64 + 32 * len(lab.plan.clients), 2000)])
        lab.wait_for(INTERNET, "checker", lambda: lab.log(INTERNET, "checker").read_text())
        yield
        lab.check_running(INTERNET, "checker")
        lab.stop(INTERNET, "checker", grace=60)


def _await_last_connection(lab: Lab, seconds: float) -> None:
    deadline = time.monotonic() + seconds
    listing = f"ss -Htnp state all sport {streams.PORT} or sport {streams.HTTP_PORT}".split()
    while time.monotonic() < deadline and any(
            "pid=" in line and not line.startswith("LISTEN")
            for line in lab.output(lab.plan.origin, listing).splitlines()):
        time.sleep(1)


@contextmanager
def streaming(lab: Lab, seed: int, each: int, linger: float = 0, varied: bool = False,
              load: Load = Load()) -> Iterator[None]:
    """`each` streams at a time through every proxy. Those open at the end are let finish."""
    def spawn(host: Host, job: str, *words: object) -> None:
        module = calls if job == CALLS else streams
        lab.spawn(host, job, [sys.executable, "-m", module.__name__, *words],
                  {"PYTHONPATH": str(ROOT)})

    def stop(hosts: list[Host]) -> None:
        grace = 2 * streams.GRACE_SECONDS + streams.PATIENCE_SECONDS
        in_parallel(lambda job: lab.stop(*job, grace=grace), product(hosts, (STREAMS, CALLS)), 500)

    plan = lab.plan
    sites = [plan.origin, *[plan.censor] * load.has_direct]
    if load.calls:
        spawn(plan.origin, CALLS, "origin")
    for site in sites:
        spawn(site, STREAMS, "origin", "--outages", load.outages, "--give-up", load.give_up)
        lab.wait_for(site, STREAMS, lambda: lab.listening(site, streams.PORT))
    for user, client in enumerate(plan.clients):
        app = ["app", "--user", user, "--seed", seed]
        spawn(client, STREAMS, *app, "--streams", each, *["--varied"] * varied,
              "--outages", load.outages, "--via", *map(int, load.via),
              "--domestic", plan.censor.ipv4 if client.ipv4 else plan.censor.ipv6)
        if load.calls:
            spawn(client, CALLS, *app)
    yield
    stop(plan.clients)
    _await_last_connection(lab, linger)
    stop(sites)


def collect(lab: Lab, faults: list[Fault]) -> Record:
    for host in station.daemon_hosts(lab):
        lab.check_running(host, station.JOB)
    if lab.plan.routers:
        lab.check_running(EAST, route_log.JOB)
    if lab.plan.wardens:
        lab.check_running(EAST, hook.JOB)
    *flows, totals = rows(lab.dir / "log" / "flows.jsonl")
    if totals.get("missed", 1):
        raise LabError(f"the checker could not keep up, so it cannot judge: {totals}")
    handoffs = backplane.read(lab.plan, lab.dir / "log")
    logged = labels.client_flows(lab)
    silent = (labels.find(logged, FlowKey(*map(flow.__getitem__, FlowKey._fields)),
                          flow["start_ns"]) for flow in flows if flow["silences"])
    return Record(
        lab.plan, flows, totals, {(each.flow, each.client_isn): each for each in handoffs},
        logged,
        {client.name: rows(lab.log(client, STREAMS)) for client in lab.plan.clients},
        rows(lab.log(lab.plan.origin, STREAMS)), faults, links.history(lab),
        domestic=rows(lab.log(lab.plan.censor, STREAMS)),
        calls={client.name: rows(lab.log(client, CALLS)) for client in lab.plan.clients},
        datagrams=rows(lab.log(lab.plan.origin, CALLS)), taken_back=hook.taken_back(lab),
        scripts=pauses.scripts(lab, filter(None, silent)),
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
