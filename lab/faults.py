"""What can be done to a running host, and to the routes."""

import json
import os
import shutil
import signal
import time
from typing import Callable

from lab import fleet, links, network, stalls, station, throttle
from lab.errors import LabError
from lab.network import BACKPLANE_INTERFACE, TAP_EAST, TAP_WEST, UPLINK
from lab.plan import Host
from lab.runtime import BIN, Lab, wait_until

# Longer than any packet takes from the censor or a decoy to a tap.
_DRAIN_SECONDS = 0.1
# An overloaded relay gets this share of the time that it used in the seconds before.
_STARVED_SHARE, _MEASURED_SECONDS = 0.1, 3
_NARROW_MBIT_S = 5


def _pid(lab: Lab, host: Host) -> int:
    pid = lab.pid(host, station.JOB)
    if pid is None:
        raise LabError(f"{host.name}'s daemon is not running")
    return pid


def kill(lab: Lab, host: Host) -> None:
    lab.stop(host, station.JOB, signal.SIGKILL)


def pause(lab: Lab, host: Host) -> None:
    os.kill(_pid(lab, host), signal.SIGSTOP)


def resume(lab: Lab, host: Host) -> None:
    os.kill(_pid(lab, host), signal.SIGCONT)


def _start(lab: Lab, host: Host) -> None:
    """A node with no backplane cannot become ready, so it is not waited for."""
    station.launch(lab, host)
    if host.name not in links.conditions(lab).cut:
        station.wait_ready(lab, host)


def restart(lab: Lab, host: Host) -> None:
    kill(lab, host)
    _start(lab, host)


def _admit(lab: Lab, host: Host) -> None:
    with links.changing(lab) as conditions:
        if host.name in conditions.avoided and host.name not in conditions.cut:
            conditions.avoided.remove(host.name)


def _erase(lab: Lab, host: Host) -> None:
    kill(lab, host)
    shutil.rmtree(station.state_dir(lab, host))
    if host in lab.plan.taps:
        for interface in (TAP_WEST, TAP_EAST, BACKPLANE_INTERFACE):
            wait_until(lambda: _detach(lab, host, interface), f"XDP to leave {host.name}")


def wipe(lab: Lab, host: Host, down_seconds: float = 0) -> None:
    """A relay loses power: no FIN or RST of its sockets gets out."""
    with links.changing(lab) as conditions:
        if host not in lab.plan.taps:
            conditions.unplugged.append(host.name)
        elif host.name not in conditions.avoided:
            conditions.avoided.append(host.name)
    if host in lab.plan.taps:
        time.sleep(_DRAIN_SECONDS)
    _erase(lab, host)
    back = time.monotonic() + down_seconds
    if host in lab.plan.taps:
        # Until now its data path has answered.
        with links.changing(lab) as conditions:
            conditions.unplugged.append(host.name)
    time.sleep(max(0, back - time.monotonic()))
    with links.changing(lab) as conditions:
        conditions.unplugged.remove(host.name)
    _start(lab, host)
    _admit(lab, host)


def _detach(lab: Lab, tap: Host, interface: str) -> bool:
    """Fails until the kernel has freed the unpinned program, which it does in its own time."""
    command = ["ip", "link", "set", interface, "xdp", "off"]
    return lab.run(tap, command, capture_output=True).returncode == 0


def _need_backplane(host: Host) -> None:
    if not host.backplane:
        raise LabError(f"{host.name} is not on the backplane")


def cut(lab: Lab, host: Host) -> None:
    _need_backplane(host)
    with links.changing(lab) as conditions:
        conditions.cut = sorted({*conditions.cut, host.name})


def slow(lab: Lab, host: Host) -> None:
    """Its backplane takes 250 ms there and back, until `heal`."""
    _need_backplane(host)
    with links.changing(lab) as conditions:
        conditions.slow = sorted({*conditions.slow, host.name})


def heal(lab: Lab, host: Host) -> None:
    stalls.stop(lab, host)
    with links.changing(lab) as conditions:
        conditions.slow = [name for name in conditions.slow if name != host.name]
        conditions.cut = [name for name in conditions.cut if name != host.name]
    if host.name in conditions.avoided and lab.pid(host, station.JOB):
        station.wait_ready(lab, host)
        _admit(lab, host)


def _need_tap(lab: Lab, host: Host) -> None:
    if host not in lab.plan.taps:
        raise LabError(f"{host.name} is not a tap")


def _set_cable(lab: Lab, host: Host, state: str) -> None:
    west, _ = network.link_cables(lab.plan, host)
    lab.output(west.fabric, ["ip", "link", "set", west.port, state])


def _darken(lab: Lab, tap: Host) -> None:
    lab.output(tap, ["ip", "-batch", "-"], f"link set {TAP_WEST} down\nlink set {TAP_EAST} down\n")


def hang(lab: Lab, tap: Host) -> None:
    """Its machine stops with its ports lit, until `boot`. Only routers move routes off it."""
    _need_tap(lab, tap)
    pause(lab, tap)
    cut(lab, tap)
    _erase(lab, tap)


def power_off(lab: Lab, tap: Host) -> None:
    """The same, but its ports go dark."""
    _need_tap(lab, tap)
    pause(lab, tap)
    _darken(lab, tap)
    hang(lab, tap)


def power_on(lab: Lab, tap: Host) -> None:
    """A tap that has hung or lost power starts empty, and raises its ports when it sees fit."""
    _need_tap(lab, tap)
    if station.state_dir(lab, tap).exists():
        raise LabError(f"{tap.name} has not hung or lost power")
    _darken(lab, tap)
    heal(lab, tap)
    station.launch(lab, tap)


def boot(lab: Lab, tap: Host) -> None:
    """The same, and it waits until the tap is ready."""
    power_on(lab, tap)
    station.wait_ready(lab, tap)
    _admit(lab, tap)


def unplug(lab: Lab, host: Host) -> None:
    """A tap's link loses its carrier. Routes leave first, so ordinary flows should lose nothing."""
    _need_tap(lab, host)
    with links.changing(lab) as conditions:
        conditions.avoided = sorted({*conditions.avoided, host.name})
    time.sleep(_DRAIN_SECONDS)
    _set_cable(lab, host, "down")


def plug(lab: Lab, host: Host) -> None:
    _need_tap(lab, host)
    _set_cable(lab, host, "up")
    wait_until(lambda: "LOWER_UP" in lab.output(host, ["ip", "link", "show", TAP_EAST]),
               f"{host.name}'s link")
    _admit(lab, host)


def part(lab: Lab, tap: Host, relay: str, seconds: float) -> None:
    with links.changing(lab) as conditions:
        conditions.parted = [tap.name, relay]
    time.sleep(seconds)
    with links.changing(lab) as conditions:
        conditions.parted = []


def _set(lab: Lab, tap: Host, setting: str, value: object) -> None:
    lab.output(lab.plan.operator, [BIN / "refractctl", "--fleet", fleet.fleet_file(lab), "set",
                                   tap.name, setting, json.dumps(value)])


def observe(lab: Lab, tap: Host, seconds: float) -> None:
    """Routes move under it meanwhile, so that it meets other gates' flows."""
    _set(lab, tap, "observe_only", True)
    reroute(lab)
    time.sleep(seconds)
    _set(lab, tap, "observe_only", False)


def lend(lab: Lab, tap: Host, seconds: float) -> None:
    """The tap is given other clients. Its own return as soon as it is ready for them."""
    with links.changing(lab) as conditions:
        conditions.avoided.append(tap.name)
    time.sleep(_DRAIN_SECONDS)
    _set(lab, tap, "clients", ["192.0.2.0/24"])
    time.sleep(seconds)
    _set(lab, tap, "clients", lab.plan.prefixes(tap))
    station.wait_ready(lab, tap)
    _admit(lab, tap)


def offline(lab: Lab, client: Host, seconds: float) -> None:
    with links.changing(lab) as conditions:
        conditions.offline.append(client.name)
    time.sleep(seconds)
    with links.changing(lab) as conditions:
        conditions.offline.remove(client.name)


def sleep(lab: Lab, client: Host, seconds: float) -> None:
    """All of a machine's programs stand still, and its kernel is not heard."""
    pids = [pid for pid in lab.jobs(client).values() if pid]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    offline(lab, client, seconds)
    for pid in pids:
        os.kill(pid, signal.SIGCONT)


def _drop(lab: Lab, relay: Host, sent: str, seconds: float, received: str = "") -> None:
    chains = (f"chain {hook} {{ type filter hook {hook} priority 0; {match} drop; }};"
              for hook, match in (("output", sent), ("input", received)) if match)
    lab.output(relay, ["nft", f"table inet fault {{ {' '.join(chains)} }}"])
    time.sleep(seconds)
    lab.output(relay, ["nft", "delete table inet fault"])


def lose_uplink(lab: Lab, relay: Host, seconds: float) -> None:
    _drop(lab, relay, f"oifname {UPLINK}", seconds, f"iifname {UPLINK}")


def lose_resolver(lab: Lab, relay: Host, seconds: float) -> None:
    _drop(lab, relay, "", seconds, f"iifname {UPLINK} th sport 53")


def starve(lab: Lab, relay: Host, seconds: float) -> None:
    pid = _pid(lab, relay)
    before = throttle.cpu_seconds(pid)
    time.sleep(_MEASURED_SECONDS)
    used = (throttle.cpu_seconds(pid) - before) / _MEASURED_SECONDS
    with throttle.capped({pid: _STARVED_SHARE * used}):
        time.sleep(seconds - _MEASURED_SECONDS)


def narrow(lab: Lab, _relay: Host, seconds: float) -> None:
    """The whole backplane carries far less than the load needs."""
    with links.changing(lab) as conditions:
        conditions.backplane_mbit_s = _NARROW_MBIT_S
    time.sleep(seconds)
    with links.changing(lab) as conditions:
        conditions.backplane_mbit_s = 0


def reroute(lab: Lab) -> None:
    with links.changing(lab) as conditions:
        conditions.reroutes += 1


FAULTS: dict[str, Callable[[Lab, Host], None]] = {
    "kill": kill, "pause": pause, "resume": resume, "restart": restart, "wipe": wipe, "cut": cut,
    "heal": heal, "unplug": unplug, "plug": plug, "slow": slow, "hang": hang,
    "power-off": power_off, "boot": boot, "stall": stalls.start,
}


def inject(lab: Lab, fault: str, name: str) -> None:
    host = lab.plan.host(name)
    if host not in station.daemon_hosts(lab):
        raise LabError(f"{name} has no daemon: faults act on taps, relays and clients")
    FAULTS[fault](lab, host)
