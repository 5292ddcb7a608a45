"""Thousands of users on a lab's host `abroad`, each with a real client core and links of its own.

Their flows leave by a cable of their own and do not cross the censor, whose link is folded into
theirs. Their direct loads take the host's usual cable, over links of the same kind.

Most users have the simulator's TCP, and trade frames with the link simulator in batches, which is
far cheaper. One in eight has Linux's, to show that they get the same. So has every direct load.
"""

import hashlib
import json
import math
import os
import signal
from dataclasses import asdict, dataclass, field, replace
from pathlib import Path
from typing import Any, Callable, Iterable

from bench import other_product
from bench.relay_cores import shell
from lab import fleet, links, network, wiring
from lab.plan import CENSOR_TO_TAP, TO_ORIGIN, Host, Link, Plan, client_host
from lab.routes import Conditions, Route, route
from lab.runtime import BIN, CORES, Lab, run
from lab.wiring import BACKPLANE, INTERNET, east_port, west_port

CABLE = "crowd"
PORT = "abroad-crowd"
ORIGIN_PORT = 8443
PATIENCE_SECONDS = 60
# Users are numbered as clients, from so far up that addresses end in CROWDS_LAST_BYTE or more.
_FIRST, _PREFIXES = 3072, 1024
MOST_USERS = 234 * 256
_ETHERNET_HEADER = 14
# A wake-up for each frame would cost more than all else that the links do.
LINK_FLAGS: dict[str, list[object]] = {INTERNET: ["--tick-us", 1000, "--spread-relays"],
                                       BACKPLANE: ["--tick-us", 200]}
Table = dict[str, Any]
# Processes, of users with the simulator's TCP.
PROCESSES = max(2, CORES // 2)
# Set it to 1 to check the simulator's TCP against a whole crowd with Linux's, at a third more cost.
# See journal/decisions/cheaper-load.md.
_LINUX_EVERY = int(os.environ.get("CROWD_LINUX_EVERY", "8"))


def user(number: int) -> Host:
    """An IPv6 user lies in the prefix of a client of its route group."""
    host = client_host(_FIRST + number)
    return host if host.ipv4 else replace(
        host, ipv6=f"2001:db8:1:{number % _PREFIXES}::{number:x}:80")


def _lot(number: int) -> int:
    """Has nothing to do with a user's link, address family or route group."""
    return int.from_bytes(hashlib.blake2s(str(number).encode(), digest_size=4).digest())


def has_linux(number: int) -> bool:
    return _lot(number) % _LINUX_EVERY == 0


def _process(number: int, processes: int) -> int:
    return _lot(number) // _LINUX_EVERY % processes


def _in_series(first: Link, *rest: Link) -> dict[str, float]:
    return asdict(replace(first, delay_ms=sum(link.delay_ms for link in (first, *rest)),
                          jitter_ms=sum(link.jitter_ms for link in (first, *rest))))


def table(plan: Plan, conditions: Conditions, users: Iterable[int], processes: int = PROCESSES,
          routing: Callable[[Plan, Conditions, Host, Host], Route] = route) -> Table:
    """For the internet's link simulator."""
    links: dict[str, dict[str, float]] = {}
    routes = []

    def add(start: str, end: str, link: str, source: str, destination: str) -> None:
        routes.append({"from": start, "to": end, "links": [link], "source": source,
                       "destination": destination})

    for decoy in plan.decoys:
        for tap in plan.taps:
            for name in (f"{tap.name}>{decoy.name}", f"{decoy.name}>{tap.name}"):
                links[name] = asdict(plan.tap_to_decoy(decoy))
    for number in users:
        host = user(number)
        port = PORT if has_linux(number) else f"{PORT}#{_process(number, processes)}"
        near, family = host.addresses[0], 0 if host.ipv4 else 1
        for way, link in zip(("up", "down"), plan.access(host)):
            links[f"{near} {way}"] = _in_series(link, CENSOR_TO_TAP)
            links[f"{near} {way} direct"] = _in_series(link, CENSOR_TO_TAP, TO_ORIGIN)
        origin = plan.origin.addresses[family]
        add(plan.abroad.name, plan.origin.name, f"{near} up direct", near, origin)
        add(plan.origin.name, plan.abroad.name, f"{near} down direct", origin, near)
        for decoy in plan.decoys:
            far, taps = decoy.addresses[family], routing(plan, conditions, host, decoy)
            for tap_name in taps.up:
                add(port, west_port(tap_name), f"{near} up", near, far)
            for tap_name in taps.down:
                add(decoy.name, east_port(tap_name), f"{decoy.name}>{tap_name}", far, near)
            for tap in plan.route_group(host):
                add(east_port(tap.name), decoy.name, f"{tap.name}>{decoy.name}", near, far)
        for tap in plan.route_group(host):
            add(west_port(tap.name), port, f"{near} down", "", near)
    return {"links": links, "routes": routes}


def joined(first: Table, *more: Table) -> Table:
    return {**first, "links": {k: v for each in (first, *more) for k, v in each["links"].items()},
            "routes": [line for each in (first, *more) for line in each["routes"]]}


def plug_in(lab: Lab) -> None:
    host = lab.plan.abroad
    run(["ip", "link", "add", "name", PORT, "netns", lab.namespace(INTERNET), "up", "type", "veth",
         "peer", "name", CABLE, "address", network.INTERNET_MAC, "netns", lab.namespace(host)])
    for end in (host.name, INTERNET):
        shell(lab, end, "sysctl net.unix.max_dgram_qlen=65536")
    shell(lab, host, f"ip link set {CABLE} addrgenmode none", f"ip link set {CABLE} arp off up",
          f"ethtool -K {CABLE} tx off", "sysctl net.ipv6.ip_nonlocal_bind=1",
          "ip route add local 198.18.0.0/16 dev lo", "ip route add local 2001:db8:1::/48 dev lo",
          *(f"ip route add {address} dev {CABLE} congctl cubic"
            for decoy in lab.plan.decoys for address in decoy.addresses))


def wire_up(lab: Lab, conditions: Conditions, users: Iterable[int]) -> None:
    """Gives these users their links, in place of any others."""
    links.ask(lab, INTERNET,
              joined(wiring.internet(lab.plan, conditions), table(lab.plan, conditions, users)))


def start_network(lab: Lab, threads: int, conditions: Conditions) -> None:
    """On one machine. The backplane is a plain switch, unless it has a rate or a delay to keep."""
    network.create(lab)
    plug_in(lab)
    counts, tables = {INTERNET: threads}, [wiring.internet(lab.plan, conditions)]
    if conditions.backplane_mbit_s or lab.plan.options.backplane_ms:
        counts[BACKPLANE] = threads
        tables.append(wiring.backplane(lab.plan, conditions))
    else:
        shell(lab, BACKPLANE, f"ip link add switch mtu {network.BACKPLANE_MTU} up type bridge",
              "sysctl -e net.bridge.bridge-nf-call-iptables=0",
              *(f"ip link set {host.name} master switch"
                for host in (*lab.plan.nodes, lab.plan.operator)))
    links.launch(lab, LINK_FLAGS, counts)
    links.load(lab, conditions, tables)


def serve(lab: Lab, processes: int) -> None:
    origin = lab.plan.origin
    for index in range(processes):
        lab.spawn(origin, f"pages{index}", [BIN / "bench-crowd"])
    lab.wait_for(origin, "pages0", lambda: lab.listening(origin, ORIGIN_PORT))


@dataclass(frozen=True)
class Load:
    kind: str
    page: int
    start: float
    seconds: float
    bytes: int
    error: str
    # Seconds until its first connection was secured, and until its document had come.
    marks: list[float] = field(default_factory=list)
    tries: int = 1
    # If asked for: its seconds by what it waited for. See bench/crowd/waits.hpp.
    waits: dict[str, float] = field(default_factory=dict)
    least: float = 0  # in the simulator: the time that its user's link allows

    @property
    def end(self) -> float:
        return self.start + self.seconds

    @property
    def wait(self) -> float:
        """A failed load is infinitely slow."""
        return math.inf if self.error else self.seconds


def read_loads(logs: Iterable[Path]) -> list[Load]:
    return [Load(**json.loads(line)) for log in logs for line in log.read_text().split("\n")[:-1]
            if line.startswith("{")]


class Crowd:
    """Times are the calendar's."""

    def __init__(self, lab: Lab, processes: int = PROCESSES, reloads: bool = False,
                 patience: float = PATIENCE_SECONDS, notes_waits: bool = False) -> None:
        """`processes` is that of the table. With `reloads`, users try a failed page again."""
        self._flags = ["--patience", str(patience)] + ["--reload"] * reloads
        self._flags += ["--waits"] * notes_waits
        self._lab, self._host = lab, lab.plan.abroad
        self._on_wire = [f"crowd{index}" for index in range(processes)]
        self._on_linux = [f"crowd-linux{index}"
                          for index in range(math.ceil(2 * processes / _LINUX_EVERY))]
        self._jobs = self._on_wire + self._on_linux
        for job in self._jobs:
            self._start(job)

    def _start(self, job: str) -> None:
        lab = self._lab
        (lab.dir / job).write_text("")
        lab.log(self._host, job).unlink(missing_ok=True)
        wire: list[object] = []
        if job in self._on_wire:
            control, port = links.control_path(lab, INTERNET), self._on_wire.index(job)
            workers = sorted(lab.dir.glob(f"{control.name}.worker*"))
            wire = ["--wire", control, workers[port % len(workers)], port]
        # The links and the station must not wait for a user's core.
        lab.spawn(self._host, job, [
            "nice", other_product.program("bench-crowd"), "--orders", lab.dir / job,
            "--seed", lab.plan.seed,
            "--bundle", fleet.bundle_file(lab), "--origin", *lab.plan.origin.addresses,
            *wire, *self._flags,
            "--profiles", *fleet.fleet_file(lab).parent.glob("*.profile")])

    def restart(self) -> None:
        """Forgets every user, order and load."""
        for job in self._jobs:
            self._lab.check_running(self._host, job)
            self._lab.stop(self._host, job, signal.SIGKILL)
            self._start(job)

    def order(self, verb: str, times: Iterable[tuple[int, float]]) -> None:
        """For each user and time. A user's page has the user's number."""
        self._write((number, f"{verb} {number}", at) for number, at in times)

    def order_page(self, number: int, page: int, at: float) -> None:
        self._write([(number, f"page {page}", at)])

    def _write(self, orders: Iterable[tuple[int, str, float]]) -> None:
        lines: dict[str, list[str]] = {job: [] for job in self._jobs}
        for number, order, at in orders:
            is_linux = has_linux(number) or order.startswith("direct")
            jobs = self._on_linux if is_linux else self._on_wire
            lines[jobs[_process(number, len(jobs))]].append(
                f"{at:.6f} {user(number).addresses[0]} {order}\n")
        for job, text in lines.items():
            with (self._lab.dir / job).open("a") as file:
                file.writelines(text)

    def loads(self, kind: str, since: float = 0) -> list[Load]:
        """Those that have ended."""
        for job in self._jobs:
            self._lab.check_running(self._host, job)
        return [load for load in read_loads(self._lab.log(self._host, job) for job in self._jobs)
                if load.kind == kind and load.start >= since]

    def wire_bytes(self) -> int:
        """IP bytes of the users' flows, both ways."""
        carried = links.ask(self._lab, INTERNET)
        with self._lab.inside(self._host):
            rows = Path("/proc/thread-self/net/dev").read_text().splitlines()
        row = next(line for line in rows if f"{CABLE}:" in line)
        fields = list(map(int, row.partition(":")[2].split()))
        frames = fields[1] + fields[9] + carried["program_frames"]
        return int(fields[0] + fields[8] + carried["program_bytes"] - _ETHERNET_HEADER * frames)
