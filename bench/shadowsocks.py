"""Shadowsocks as a baseline, on the port where the client's proxy would be."""

import secrets
from typing import Sequence

from lab import station
from lab.plan import Host
from lab.runtime import Lab

_PORT = 8388


def start(lab: Lab, clients: Sequence[Host]) -> None:
    """Its server stands beside the origin, which is the best place for it."""
    server = lab.plan.origin
    both = ["-p", _PORT, "-k", secrets.token_hex(), "-m", "chacha20-ietf-poly1305", "--no-delay",
            "-t", 600]
    lab.spawn(server, "shadowsocks", ["ss-server", "-s", server.ipv4, "-s", server.ipv6, *both])
    lab.wait_for(server, "shadowsocks", lambda: lab.listening(server, _PORT))
    for client in clients:
        lab.spawn(client, "shadowsocks", ["ss-local", "-b", "127.0.0.1", "-l", station.PROXY_PORT,
                                          "-s", server.ipv4 if client.ipv4 else server.ipv6, *both])
        lab.wait_for(client, "shadowsocks", lambda: lab.listening(client, station.PROXY_PORT))
