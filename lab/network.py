"""Makes a lab's namespaces and interfaces, and removes them with all that runs in them."""

import os
import shutil
from contextlib import suppress
from dataclasses import dataclass
from ipaddress import IPv4Address
from pathlib import Path
from typing import Mapping

from lab import wiring
from lab.plan import BACKPLANE_PREFIX, EAST, WEST, Host, Plan
from lab.runtime import NAMESPACES, Lab, end_process, in_parallel, namespace_prefix, run
from lab.traffic.sites import ALL
from lab.wiring import BACKPLANE, INTERNET

# `ip netns exec` lays the files in NAME/ here over those in /etc.
ETC = Path("/etc/netns")
# With ARP off Linux sends to its own MAC address, so one address for all needs no neighbours.
INTERNET_MAC = "02:00:00:00:00:01"
BACKPLANE_MTU = 3400
UPLINK = "eth0"
TAP_WEST, TAP_EAST, BACKPLANE_INTERFACE = "west", "east", "backplane"
# On which each of those receives, by a flow's hash. A veth has room for one for each processor.
_TAP_QUEUES = min(4, os.cpu_count() or 1)
BLOCKED_NAME = "blocked.example"
DOMESTIC_NAME = "domestic.example"  # on the censor's own machine, so only clients reach it
# Of a cable's end at its simulator or router. No host has so many interfaces.
_FIRST_PORT_INDEX = 100_000


@dataclass(frozen=True)
class Cable:
    """A veth pair from an interface of a host to a port of a link simulator, or of a router."""

    interface: str
    port: str
    fabric: str = INTERNET
    mac: str = INTERNET_MAC
    mtu: int = 1500


def backplane_mac(host: Host) -> str:
    return "02:01:" + IPv4Address(host.backplane).packed.hex(":")


def server_name(decoy: Host) -> str:
    return f"{decoy.name}.example"


def control_of(plan: Plan, host: Host) -> str:
    site = ALL.get(host.machine)
    return "BBR" if site and (plan.options.bbr or site.bbr) else "CUBIC"


def link_cables(plan: Plan, tap: Host) -> tuple[Cable, Cable]:
    """Toward the censor, and toward the decoys."""
    if plan.routers:
        return Cable(TAP_WEST, tap.name, WEST.name), Cable(TAP_EAST, tap.name, EAST.name)
    return Cable(TAP_WEST, wiring.west_port(tap.name)), Cable(TAP_EAST, wiring.east_port(tap.name))


def cables(plan: Plan, host: Host) -> list[Cable]:
    found = [Cable(UPLINK, host.name)] if host.addresses else []
    if host == plan.censor:
        found += [Cable(client.name, wiring.censor_port(client)) for client in plan.clients]
    if host in plan.taps:
        found += link_cables(plan, host)
    if host in plan.routers:
        port = wiring.west_port if host == WEST else wiring.east_port
        found.append(Cable(UPLINK, port(wiring.ROUTERS)))
    if host.backplane:
        mac = backplane_mac(host)
        found.append(Cable(BACKPLANE_INTERFACE, host.name, BACKPLANE, mac, BACKPLANE_MTU))
    return found


def _plug(lab: Lab, fabric: str) -> None:
    """Creates one simulator's cables, or one router's."""
    commands: list[str] = []
    offloads = []
    for host in lab.plan.hosts.values():
        for cable in cables(lab.plan, host):
            if cable.fabric != fabric:
                continue
            # Where both ends have one index, Linux reports a lost carrier up to a second late.
            index = f"index {_FIRST_PORT_INDEX + len(commands)}"
            # XDP can send into a veth only if the far end has GRO, which must not merge frames.
            commands.append(
                f"link add name {cable.port} {index} mtu {cable.mtu} gro_max_size 1 up type veth"
                f" peer name {cable.interface} mtu {cable.mtu} address {cable.mac}"
                f" netns {lab.namespace(host)}"
            )
            if host in lab.plan.taps:
                offloads += [f"ethtool -K {cable.port} gro on",
                             f"ethtool -L {cable.port} tx {_TAP_QUEUES}"]
    set_up(lab, fabric, {"ipv6.conf.default.disable_ipv6": 1}, commands, offloads)


def set_up(lab: Lab, namespace: str, sysctls: Mapping[str, object], commands: list[str],
           shell: list[str]) -> None:
    with lab.inside(namespace):
        for key, value in sysctls.items():
            Path("/proc/sys/net", *key.split(".")).write_text(str(value))
        run(["sh", "-ec", "\n".join(["ip -batch -", *shell])], "\n".join(commands) + "\n")


def _address_commands(plan: Plan, host: Host) -> list[str]:
    commands = []
    control = control_of(plan, host).lower()
    for address, everything in ((host.ipv4, "0.0.0.0/0"), (host.ipv6, "::/0")):
        if address:
            commands.append(f"address add {address} dev {UPLINK}")
            commands.append(f"route add {everything} dev {UPLINK} congctl {control}"
                            f" {plan.system(host).route_metrics}")
    commands += [f"address add {address} dev {UPLINK}"
                 for site in plan.sites_on(host) for address in site.addresses]
    if host == plan.censor:
        commands += [f"route add {each.addresses[0]} dev {each.name}" for each in plan.clients]
    if host.backplane:
        length = BACKPLANE_PREFIX.partition("/")[2]
        commands.append(f"address add {host.backplane}/{length} dev {BACKPLANE_INTERFACE}")
        # Learned neighbours of all namespaces share one small table; permanent ones do not.
        commands += [
            f"neighbour add {peer.backplane} lladdr {backplane_mac(peer)}"
            f" dev {BACKPLANE_INTERFACE} nud permanent"
            for peer in wiring.backplane_peers(plan, host)
        ]
    return commands


def _write_names(lab: Lab, host: Host) -> None:
    """A host knows the decoys and the blocked site; other names it asks of the origin's DNS."""
    plan = lab.plan
    names = {server_name(decoy): decoy for decoy in plan.sites} | {BLOCKED_NAME: plan.origin}
    names[DOMESTIC_NAME] = plan.censor
    lines = ["127.0.0.1 localhost", "::1 localhost"]
    for name, server in names.items():
        lines += [f"{server.ipv4} {name}"] if host.ipv4 else []
        lines += [f"{server.ipv6} {name}"] if host.ipv6 else []
    folder = ETC / lab.namespace(host)
    folder.mkdir(parents=True)
    (folder / "hosts").write_text("\n".join(lines) + "\n")
    resolver = plan.origin.ipv4 if host.ipv4 else plan.origin.ipv6
    (folder / "resolv.conf").write_text(f"nameserver {resolver}\n")


def _configure(lab: Lab, host: Host) -> None:
    own = cables(lab.plan, host)
    commands = ["link set lo up"]
    for cable in own:
        arp = "off" if cable.fabric == INTERNET else "on"
        commands.append(f"link set {cable.interface} addrgenmode none")
        commands.append(f"link set {cable.interface} arp {arp} up")
    # Frames must reach the simulator as they would a wire: whole, and with their checksums.
    offloads = [f"ethtool -K {cable.interface} tx off tx-udp-segmentation off" for cable in own]
    if host in lab.plan.taps:
        offloads += [f"ethtool -L {cable.interface} rx {_TAP_QUEUES}" for cable in own]
    forwards = int(host in (lab.plan.censor, *lab.plan.routers))
    system = lab.plan.system(host)
    sysctls = {"ipv4.ip_forward": forwards, "ipv6.conf.all.forwarding": forwards}
    set_up(lab, host.name, system.sysctls | sysctls, commands + _address_commands(lab.plan, host),
           [*offloads, *system.shell])
    _write_names(lab, host)


def create(lab: Lab) -> None:
    names = [INTERNET, BACKPLANE, *lab.plan.hosts]
    run(["ip", "-batch", "-"], "".join(f"netns add {lab.namespace(name)}\n" for name in names))
    fabrics = [INTERNET, BACKPLANE, *(router.name for router in lab.plan.routers)]
    in_parallel(lambda fabric: _plug(lab, fabric), fabrics)
    in_parallel(lambda host: _configure(lab, host), lab.plan.hosts.values())


def _processes_in(namespaces: list[Path]) -> list[int]:
    identities = {(stat.st_dev, stat.st_ino) for stat in map(os.stat, namespaces)}
    pids = []
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with suppress(OSError):
            stat = os.stat(f"/proc/{pid}/ns/net")
            if (stat.st_dev, stat.st_ino) in identities and int(pid) != os.getpid():
                pids.append(int(pid))
    return pids


def destroy(name: str) -> None:
    """Works from the names alone, so it also removes a lab that crashed half way up."""
    namespaces = list(NAMESPACES.glob(namespace_prefix(name) + "*"))
    while pids := _processes_in(namespaces):
        in_parallel(end_process, pids)
    run(["ip", "-batch", "-"], "".join(f"netns delete {path.name}\n" for path in namespaces))
    for folder in ETC.glob(namespace_prefix(name) + "*"):
        shutil.rmtree(folder)
