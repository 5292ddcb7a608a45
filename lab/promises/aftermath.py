"""Once the faults and the load have ended, each node must be as it was, and serve a new user."""

import asyncio
import socket
import time
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path

from lab import fleet, station
from lab.network import BLOCKED_NAME
from lab.plan import Host
from lab.promises import proxy
from lab.promises.history import SECOND
from lab.promises.troubles import RECOVERY
from lab.promises.verdict import Verdict
from lab.runtime import Lab, in_parallel

State = dict[str, float]  # by node and gauge

_HELD = {
    *(f"refract_relay_{name}" for name in ("flows", "entries", "tunnels", "streams",
                                           "buffered_bytes", "reserved_bytes")),
    *(f"refract_tap_{name}" for name in ("owned_flows", "orphans", "gated_flows")),
}
_GAUGES = _HELD | {
    *(f"refract_relay_{name}" for name in ("rationing_shards", "tunnels_in_line", "taps_up",
                                           "tap_silent", "tap_narrow")),
    *(f"refract_tap_{name}" for name in ("relays_up", "taps_up")),
}
# A relay keeps an unused tunnel for up to 150 s, and a closed flow for a minute or two.
_EMPTYING_SECONDS = 300
# Taps choose a new user's relay. So many users for each miss one in under one run of 20,000.
_NEWCOMERS_PER_RELAY = 10
_SITE_PORT, _FIRST_PROXY_PORT = 8995, 1100


@dataclass
class Aftermath:
    first: State
    last: State
    relays: list[str]
    served_by: list[str]  # each new user's relay, or "" if none served it in time


def state(lab: Lab) -> State:
    def of(node: Host) -> State:
        found = {name: value for name, value in station.metrics(lab, node).items()
                 if name.partition("{")[0] in _GAUGES}
        found["ready"] = station.ready(lab, node)
        if node in lab.plan.relays:
            found["descriptors"] = len([*Path(f"/proc/{lab.pid(node, station.JOB)}/fd").iterdir()])
        return {f"{node.name} {name}": value for name, value in found.items()}

    return {name: value for each in in_parallel(of, lab.plan.nodes) for name, value in each.items()}


def first_state(lab: Lab) -> State:
    """Without the flows and tunnels that clients open as soon as they start."""
    return {name: 0 if name.split()[1] in _HELD else value for name, value in state(lab).items()}


async def _greet(program: socket.socket, site: socket.socket, port: int) -> str:
    """A byte goes each way. Returns the address from which the site was reached."""
    async with asyncio.timeout(RECOVERY / SECOND):
        await proxy.socks(program, proxy.CONNECT, (BLOCKED_NAME, _SITE_PORT), port)
        served, peer = await asyncio.get_running_loop().sock_accept(site)
        with served:
            for sender, reader in ((program, served), (served, program)):
                sender.send(b"?")
                await proxy.read_exactly(reader, 1)
    return str(peer[0])


def _newcomer(lab: Lab, host: Host, number: int, stack: ExitStack) -> str:
    """A client with no stored state. It goes on running, so that its visits end as usual."""
    job, port = f"newcomer{number}", _FIRST_PROXY_PORT + number
    lab.spawn(host, job, [*fleet.client(lab), "--state", lab.dir / "state" / job,
                          "--listen", f"127.0.0.1:{port}"])
    stack.callback(lab.stop, host, job)
    lab.wait_for(host, job, lambda: lab.listening(host, port))
    with lab.inside(lab.plan.origin):
        site = socket.create_server(("", _SITE_PORT))
    with lab.inside(host):
        program = socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
    with site, program, suppress(OSError, EOFError):
        site.setblocking(False)
        return lab.plan.by_address[asyncio.run(_greet(program, site, port))].name
    return ""


def _changes(first: State, last: State) -> dict[str, tuple[float | None, float | None]]:
    """Descriptors may be fewer, since the first count can include the request for the gauges."""
    return {name: (first.get(name), last.get(name)) for name in sorted({*first, *last})
            if first.get(name) != last.get(name)
            and not (name.endswith("descriptors") and last[name] < first[name])}


def observe(lab: Lab, first: State, hosts: list[Host]) -> Aftermath:
    """New users come, on these hosts in turn, until each relay has had one or one has failed."""
    relays = [relay.name for relay in lab.plan.relays]
    served_by: list[str] = []
    with ExitStack() as stack:
        for number in range(_NEWCOMERS_PER_RELAY * len(relays)):
            served_by.append(_newcomer(lab, hosts[number % len(hosts)], number, stack))
            if not served_by[-1] or {*served_by} == {*relays}:
                break
        deadline = time.monotonic() + _EMPTYING_SECONDS
        while _changes(first, last := state(lab)) and time.monotonic() < deadline:
            time.sleep(2)
    return Aftermath(first, last, relays, served_by)


def judge_aftermath(seen: Aftermath, verdict: Verdict) -> None:
    verdict.counts["newcomers"] += len(seen.served_by)
    if {*seen.served_by} != {*seen.relays}:
        verdict.note("shut_out", {"served_by": seen.served_by})
    for name, (first, last) in _changes(seen.first, seen.last).items():
        verdict.note("stuck", {"gauge": name, "first": first, "last": last})
