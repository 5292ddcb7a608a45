"""A lab in which downloads can fill a relay's core, and HAProxy be measured in its place.

Only the decoy stays behind the link simulator, because a claim needs its distance. The other links
are veth pairs with the standard lab's MTUs.
"""

import os
import secrets
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Iterator, Sequence

from bench.affinity import confined_to
from bench.relay_cores import (
    LAZY, PROMPT, Cores, deepen, pin, poll_in_threads, poll_on_cores, set_queues, shell, steer,
)
from lab import fleet, lifecycle, links, network, profiles, station, traffic
from lab.capture import Recorder
from lab.network import BACKPLANE_INTERFACE, TAP_EAST, TAP_WEST, UPLINK
from lab.plan import Host, Options
from lab.runtime import BIN, Lab, in_parallel, lab_name, run
from lab.traffic.assets import key_and_chain
from lab.wiring import INTERNET, east_port

FILES = {"bulk": 50_000_000, "100k": 100_000}
FILE_PORT = 8000
FRONT = "front"  # the cable from the clients straight to HAProxy
DECOY_DELAY_MS = 5.0

_NGINX = """daemon off; user root; pid {folder}/nginx.pid; error_log stderr; worker_processes 8;
events {{ worker_connections 8192; }}
http {{
    access_log off; sendfile on;
    server {{ listen {port} reuseport backlog=4096; root {folder}; }}
}}
"""
_HAPROXY = """global
    nbthread 1
    maxconn 2000
    tune.bufsize 262144
defaults
    mode tcp
    timeout connect 5s
    timeout client 50s
    timeout server 50s
listen front
    bind :443 ssl crt {pem} ssl-min-ver TLSv1.3 curves X25519 ciphersuites TLS_AES_128_GCM_SHA256
    server origin {origin}:{port}
"""


@dataclass(frozen=True)
class Rig:
    lab: Lab
    cores: Cores
    # The taps' daemons, and the threads that run their XDP programs.
    tap_pids: set[int]


def _join(lab: Lab, ends: Sequence[tuple[Host, str]], offloads: bool, queues: int,
          mtu: int = 1500) -> None:
    """A veth pair that takes the place, and the names, of the ends' cables to the simulator."""
    words = []
    for host, name in ends:
        if name != FRONT:
            shell(lab, host, f"ip address flush dev {name}", f"ip link set {name} down",
                  f"ip link set {name} name was-{name}")
        mac = network.INTERNET_MAC if mtu == 1500 else network.backplane_mac(host)
        words.append(f"name {name} netns {lab.namespace(host)} mtu {mtu} address {mac}"
                     f" gro_max_size {65536 if offloads else 1}"
                     f" numtxqueues {queues} numrxqueues {queues}")
    run(["ip", "-batch", "-"], f"link add {words[0]} type veth peer {words[1]}\n")
    for host, name in ends:
        arp = "on" if name == BACKPLANE_INTERFACE else "off"
        shell(lab, host, f"ip link set {name} addrgenmode none", f"ip link set {name} arp {arp} up")
        # What enters XDP must be whole packets with their checksums, as on a wire.
        if not offloads or TAP_WEST in dict(ends).values():
            shell(lab, host, f"ethtool -K {name} tx off tx-udp-segmentation off")


def _rewire(lab: Lab, cores: Cores, offloads: bool) -> None:
    plan, queues = lab.plan, len(cores.measured)
    client, tap, relay, origin = plan.clients[0], plan.taps[0], plan.relays[0], plan.origin
    set_queues(lab, tap, TAP_EAST, INTERNET, east_port(tap.name), 1, 1)
    _join(lab, [(client, UPLINK), (tap, TAP_WEST)], offloads, queues)
    _join(lab, [(relay, UPLINK), (origin, UPLINK)], offloads, queues)
    _join(lab, [(client, FRONT), (relay, FRONT)], offloads, queues)
    # A shard sends whole frames, so offloads help it only toward destinations.
    _join(lab, [(relay, BACKPLANE_INTERFACE), (tap, BACKPLANE_INTERFACE)], False, queues,
          network.BACKPLANE_MTU)
    for host, name in ((relay, BACKPLANE_INTERFACE), (origin, UPLINK), (client, UPLINK)):
        deepen(lab, host, name)
    for host, name in ((client, UPLINK), (origin, UPLINK)):
        poll_in_threads(lab, host, name, PROMPT, cores.others)
        steer(lab, host, name, cores.others)
    poll_on_cores(lab, relay, UPLINK, LAZY, cores.measured, origin, UPLINK)
    poll_on_cores(lab, relay, BACKPLANE_INTERFACE, PROMPT, cores.measured, tap, BACKPLANE_INTERFACE)
    for host in (client, relay, origin):
        shell(lab, host, f"ip address add {host.ipv4} dev {UPLINK}",
              f"ip route add default dev {UPLINK} congctl cubic", "sysctl net.ipv4.tcp_tw_reuse=1",
              "sysctl net.ipv4.ip_local_port_range='10000 65000'")
    for host, other in ((client, relay), (relay, client)):
        shell(lab, host, f"ip route add {other.ipv4} dev {FRONT} src {host.ipv4} congctl cubic")
    for host in (tap, relay):
        shell(lab, host, f"ip address add {host.backplane}/17 dev {BACKPLANE_INTERFACE}")


def _set_apart(lab: Lab, cores: Cores) -> Rig:
    """Once the station runs."""
    pin(lab.pid(lab.plan.relays[0], station.JOB) or 0, cores.measured)
    pids = {lab.pid(tap, station.JOB) or 0 for tap in lab.plan.taps}
    for tap in lab.plan.taps:
        for name in (TAP_WEST, TAP_EAST, BACKPLANE_INTERFACE):
            pids |= poll_in_threads(lab, tap, name, PROMPT, cores.others)
    return Rig(lab, cores, pids)


def file_path(lab: Lab, name: str) -> Path:
    return lab.dir / "files" / name


def _serve_files(lab: Lab) -> None:
    folder = lab.dir / "files"
    folder.mkdir()
    for name, size in FILES.items():
        file_path(lab, name).write_bytes(lab.plan.random(name).randbytes(size))
    (folder / "nginx.conf").write_text(_NGINX.format(folder=folder, port=FILE_PORT))
    origin = lab.plan.origin
    lab.spawn(origin, "files", ["nginx", "-c", folder / "nginx.conf"])
    lab.wait_for(origin, "files", lambda: lab.listening(origin, FILE_PORT))


def _learn_short_visits(lab: Lab, decoy: Host) -> Path:
    """A profile in which every visit is a short request and a download of 100 KB."""
    capture, keys, profile = (lab.dir / f"short.{kind}" for kind in ("pcap", "keys", "profile"))
    name = network.server_name(decoy)
    recorder = Recorder(lab, decoy, capture)
    # The first request carries the offer, and the second what the user has to say.
    visit = ["env", f"SSLKEYLOGFILE={keys}", "curl", "-4", "--silent"]
    for size in (1, FILES["100k"]):
        visit += ["--output", os.devnull, "--cookie", f"id={secrets.token_hex(150)}",
                  "--header", f"x-query: {secrets.token_hex(200)}", f"https://{name}/bytes/{size}",
                  "--next"]
    in_parallel(lambda _: lab.output(lab.plan.abroad, visit[:-1]), range(40), 4)
    recorder.stop()
    run(["unshare", "--net", BIN / "refractctl", "profile", "learn", "--capture", capture,
         "--keylog", keys, "--host", name, "--out", profile])
    return profile


@contextmanager
def direct(seed: int, cores: Cores, file: str, offloads: bool) -> Iterator[Rig]:
    """With one tap and one relay running, and no client yet."""
    name = f"{lab_name()}-relay"
    short_visits = file == "100k"
    decoys = ("feed",) if short_visits else ("files",)
    options = Options(taps=1, relays=1, clients=1, seed=seed, decoys=decoys,
                      shards=len(cores.measured), tap_flows=400_000)
    learned = {} if short_visits else profiles.learned(name, options)
    with lifecycle.cleaned_up(name), confined_to(cores.others):
        lab = lifecycle.start_network(name, options)
        tap, relay = lab.plan.taps[0], lab.plan.relays[0]
        if short_visits:
            learned = {decoy.name: _learn_short_visits(lab, decoy) for decoy in lab.plan.decoys}
        with links.changing(lab) as conditions:
            conditions.avoided.clear()
            conditions.decoy_delay_ms = dict.fromkeys(decoys, DECOY_DELAY_MS)
        _rewire(lab, cores, offloads)
        _serve_files(lab)
        fleet.create(lab, learned)
        for node in (tap, relay):
            station.launch(lab, node)
        for node in (tap, relay):
            station.wait_ready(lab, node)
        yield _set_apart(lab, cores)


def start_clients(lab: Lab, count: int) -> list[str]:
    """Real clients, all on the one host. Returns their proxies."""
    host = lab.plan.clients[0]

    def start(port: int) -> str:
        job, listen = f"client{port}", f"127.0.0.1:{port}"
        lab.spawn(host, job, [*fleet.client(lab), "--listen", listen,
                              "--state", lab.dir / "state" / job])
        lab.wait_for(host, job, lambda: "info: connected" in lab.log(host, job).read_text())
        return f"socks5h://{listen}"

    return in_parallel(start, range(2000, 2000 + count), 8)


def start_haproxy(lab: Lab, cores: Cores) -> None:
    """Each pays for polling only the ports that it uses."""
    relay, config = lab.plan.relays[0], lab.dir / "haproxy.conf"
    shell(lab, relay, f"ip link set {BACKPLANE_INTERFACE} down")
    poll_on_cores(lab, relay, FRONT, PROMPT, cores.measured, lab.plan.clients[0], FRONT)
    poll_in_threads(lab, lab.plan.clients[0], FRONT, PROMPT, cores.others)
    steer(lab, lab.plan.clients[0], FRONT, cores.others)
    config.write_text(_HAPROXY.format(pem=key_and_chain(traffic.ORIGIN), port=FILE_PORT,
                                      origin=lab.plan.origin.ipv4))
    pid = lab.spawn(relay, "haproxy", ["haproxy", "-db", "-f", config])
    lab.wait_for(relay, "haproxy", lambda: lab.listening(relay, 443))
    pin(pid, cores.measured)
