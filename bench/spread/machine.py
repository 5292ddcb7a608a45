"""One machine's part of a run. Machines agree on the time to start, and on nothing else."""

import json
import os
import shutil
import signal
import sys
import time
from contextlib import ExitStack, contextmanager
from itertools import cycle
from pathlib import Path
from random import Random
from string import digits
from threading import Event, Thread
from typing import Iterator

from bench import crowds
from bench.affinity import confined_to
from bench.fleet_runs import crowd
from bench.busy_time import busy_seconds
from bench.relay_cores import PROMPT, Cores, deepen, poll_in_threads, set_queues, tap_ports
from lab import backplane, censor, fleet, lifecycle, links, network, station, traffic
from lab.backplane import Kind
from lab.errors import LabError
from lab.plan import Host
from lab.promises import record, streams
from lab.routes import Conditions
from lab.runtime import CORES, ROOT, Lab, in_parallel, lab_name, wait_until
from bench.spread import clocks, control, crash, pulse, routing, usage
from bench.spread.inventory import CROWD_PROCESSES, UDP_PORTS, Inventory
from bench.spread.load import Load
from bench.spread.tables import Tables
from lab.wiring import BACKPLANE, INTERNET

# The longest visit, and some more, so that every flow has ended before the record does.
SETTLE_SECONDS = 40
# Taps and relays must outlast every edge. They stop on SIGTERM, or this long after the load.
_LONGEST_WAIT_SECONDS = 300
# From a user's start to its first page.
_JOINING_SECONDS = 2
# The internet's shortest link takes 5 ms, which hides that wait.
_HOLD_US = {INTERNET: 2500, BACKPLANE: 300}


def _sleep_until(deadline: float) -> None:
    time.sleep(max(0, deadline - time.monotonic()))


def _await_sigterm(deadline: float) -> None:
    """The handler takes no lock, since a second signal can interrupt it."""
    signals: list[int] = []
    signal.signal(signal.SIGTERM, lambda number, _: signals.append(number))
    while not signals and time.monotonic() < deadline:
        time.sleep(0.2)


def _bring_up(inventory: Inventory, address: str, fleet_folder: Path, out: Path) -> Lab:
    lab = lifecycle.make_folder(lab_name(), inventory.options(address))
    # Records go straight to `out`, so that they outlast a power cut and the next start.
    out.mkdir(parents=True)
    (lab.dir / "log").rmdir()
    (lab.dir / "log").symlink_to(out.absolute())
    (lab.dir / "conditions.jsonl").symlink_to(out.absolute() / "conditions.jsonl")
    shutil.copytree(fleet_folder, fleet.fleet_file(lab).parent)
    network.create(lab)
    if set(inventory.parts(address)) & set(inventory.crowds):
        crowds.plug_in(lab)
    crowded = lab.plan.censor.name not in lab.plan.hosts
    links.launch(lab, {
        fabric: ["--carry", f"{address}:{port}", "--outside", f"/proc/{os.getpid()}/ns/net",
                 "--hold-us", _HOLD_US[fabric], *(crowds.LINK_FLAGS[fabric] if crowded else [])]
        for fabric, port in UDP_PORTS.items()
    }, {INTERNET: max(1, CORES // 4), BACKPLANE: 1} if crowded else None)
    return lab


def _receive_in_threads(lab: Lab, tap: Host, cores: list[int]) -> None:
    """Or the one thread that takes frames from other machines would run the tap as well."""
    for interface, fabric, port in tap_ports(tap):
        # As on a card, each core sends by a ring of its own, so relays cannot fill the link's.
        set_queues(lab, tap, interface, fabric, port, 1, os.cpu_count() or 1)
        poll_in_threads(lab, tap, interface, PROMPT, cores, idle_polls=1)
        deepen(lab, fabric, port)


def _arrivals(load: Load, rates: list[float], draw: Random) -> list[float]:
    phase = load.seconds / len(rates)
    return sorted(load.start + phase * (index + draw.random())
                  for index, rate in enumerate(rates) for _ in range(round(rate * phase)))


@contextmanager
def _serving(lab: Lab) -> Iterator[None]:
    """The crowds' pages, and the far ends of the edges' streams."""
    origin = lab.plan.origin
    lifecycle.start_sites(lab)
    crowds.serve(lab, 2)
    lab.spawn(origin, "streams", [sys.executable, "-m", streams.__name__, "origin"],
              {"PYTHONPATH": str(ROOT)})
    yield
    lab.stop(origin, "streams", grace=streams.GRACE_SECONDS + streams.PATIENCE_SECONDS)


def _be_a_crowd(lab: Lab, users: list[int], load: Load, start: float) -> None:
    """Regulars take turns, and each loads its own page every time. Newcomers load theirs once."""
    draw = lab.plan.random("arrivals", users[0])
    newcomers = list(zip(reversed(users), _arrivals(load, load.newcomers, draw)))
    if not (regulars := users[:len(users) - len(newcomers)]):
        raise LabError(f"a crowd of {len(users)} users is too small for so many newcomers")
    people = crowds.Crowd(lab, CROWD_PROCESSES, reloads=True)
    first = [(user, load.start - (load.warm_up - _JOINING_SECONDS) * (1 - index / len(regulars)))
             for index, user in enumerate(regulars)]
    joins = [(user, at - _JOINING_SECONDS) for user, at in first]
    people.order("join", joins + newcomers)
    people.order("direct", joins)
    people.order("page", first)
    people.order("page", newcomers)
    people.order("page", zip(cycle(regulars), _arrivals(load, load.rates, draw)))
    _sleep_until(start + load.seconds + crowds.PATIENCE_SECONDS + 1)
    people.loads("page")


def _be_an_edge(lab: Lab, load: Load, start: float) -> None:
    plan = lab.plan
    censor.start(lab)
    lifecycle.start_sites(lab)
    _sleep_until(start - 3)
    with record.watching(lab):
        in_parallel(lambda host: station.launch(lab, host), plan.clients)
        in_parallel(lambda host: station.wait_ready(lab, host), plan.clients)
        _sleep_until(start)
        traffic.start_ordinary(lab, len(plan.clients) / 8, plan.seed)
        for user, host in enumerate(plan.clients, plan.options.first_client):
            crowd.browse(lab, host, user, load.seconds, load.reading)
        with record.streaming(lab, plan.seed * 10_000 + plan.options.first_client, 1,
                              linger=SETTLE_SECONDS / 2):
            _sleep_until(start + load.seconds)
            traffic.stop_ordinary(lab)
        _sleep_until(start + load.seconds + SETTLE_SECONDS)
        wait_until(lambda: not any(lab.pid(host, crowd.JOB) for host in plan.clients),
                   "the last pages", 200)


def _sample(lab: Lab, cores: Cores, stop: Event) -> None:
    """Its nodes' metrics and CPU, its links' counters, and how far its clock was set."""
    def series(node: Host) -> dict[str, float]:
        return {name: value for name, value in station.metrics(lab, node).items() if value}

    nodes = [node for node in lab.plan.nodes if node.name in lab.plan.hosts]
    has_tap = any(node in lab.plan.taps for node in nodes)
    with (lab.dir / "log" / "samples.jsonl").open("w", buffering=1) as file:
        while not stop.wait(5):
            print(json.dumps({
                "time_ns": clocks.steady_ns(),
                "skew_ns": time.time_ns() - clocks.steady_ns(),
                "cores": CORES,
                "busy_seconds": busy_seconds(cores.measured + cores.others),
                "node_seconds": busy_seconds(cores.measured),
                "states": usage.states(),
                "programs": usage.programs(),
                "control_bytes": control.counted_bytes(lab) if has_tap else 0,
                "nodes": {node.name: series(node) for node in nodes},
                "links": {fabric: links.counters(lab, fabric) for fabric in UDP_PORTS},
            }), file=file)


def _share_cores(parts: list[str], shards: int) -> Cores:
    """A machine's relays, or its only tap, get cores that all else keeps off."""
    cores = sorted(os.sched_getaffinity(0))
    kinds = sorted(part.rstrip(digits) for part in parts if not part.startswith("origin"))
    wanted = {("tap",): CORES // 3, ("crowd", "tap"): max(1, CORES // 4)}.get(tuple(kinds), 0)
    if set(kinds) == {"relay"}:
        wanted = min(len(kinds) * shards, CORES - 1)
    others = len(cores) - wanted if CORES > 1 else len(cores)
    return Cores(cores[others:], cores[:others])


def run(inventory: Inventory, address: str, fleet_folder: Path, load: Load, out: Path) -> None:
    """Starting it again, after a power cut, brings the machine's nodes back empty."""
    start = time.monotonic() + load.start - time.time()
    cores = _share_cores(inventory.parts(address), inventory.each_edge.shards)
    with lifecycle.cleaned_up(lab_name()), confined_to(cores.others), ExitStack() as stack:
        lab = _bring_up(inventory, address, fleet_folder, out / f"{address}-{time.time_ns()}")
        plan, stop = lab.plan, Event()
        load.save(lab.dir / "log")
        tables = Tables(inventory, address, plan)
        conditions = Conditions(avoided=[tap.name for tap in plan.taps])
        links.load(lab, conditions, tables.both(conditions))
        is_edge = plan.censor.name in plan.hosts
        nodes = [node for node in plan.nodes if node.name in plan.hosts]
        crowd_here = set(inventory.parts(address)) & set(inventory.crowds)
        for tap in set(nodes) & set(plan.taps):
            _receive_in_threads(lab, tap, cores.measured or cores.others)
            control.start_counting(lab, tap)
        if nodes and not is_edge:
            stack.enter_context(
                backplane.recording(lab, lab.dir / "log", [Kind.CLAIM_REPLY, Kind.OWN], 160))
        with confined_to(cores.measured or cores.others):
            in_parallel(lambda node: station.launch(lab, node), nodes)
        if nodes:
            pulse.start(lab, nodes[0], cores.measured or cores.others,
                        start + load.seconds - time.monotonic())

        threads = [Thread(target=_sample, args=(lab, cores, stop))]
        threads += [Thread(target=routing.announce, args=(lab, inventory, node, stop))
                    for node in nodes if node in plan.taps]
        threads += [Thread(target=routing.follow, args=(lab, address, tables, stop))
                    ] * (is_edge or bool(crowd_here))
        threads += [Thread(target=crash.play, args=(lab, tables, load, stop))] * bool(load.crash)
        for thread in threads:
            thread.start()
            stack.callback(thread.join)
        stack.callback(stop.set)
        if is_edge:
            return _be_an_edge(lab, load, start)
        if plan.origin.name in plan.hosts:
            stack.enter_context(_serving(lab))
        if crowd_here:
            _be_a_crowd(lab, inventory.users_of(crowd_here.pop()), load, start)
        if nodes:
            _await_sigterm(start + load.seconds + _LONGEST_WAIT_SECONDS)
            for node in nodes:
                lab.check_running(node, station.JOB)
