"""UDP through the real programs."""

import select
from contextlib import closing

import pytest

from lab import censor, session
from lab.datagrams import Plain, Proxied
from lab.plan import Options
from lab.runtime import wait_until


def carry(sender, payload, to, receiver):
    """Sends until it arrives, as UDP's users must, and returns whom it seemed to come from."""
    sources = []

    def arrives():
        sender.send(payload, to)
        while not sources and select.select([receiver.socket], [], [], 1)[0]:
            got, source = receiver.receive()
            assert not got.startswith(b"stray")
            if got == payload:
                sources.append(source)
        return sources

    wait_until(arrives, f"a datagram to {to}")
    return sources[0]


def test_an_association_reaches_permitted_peers_from_one_port_and_hears_only_them():
    with (session.running("datagrams", Options(taps=1, relays=1, clients=1)) as lab,
          closing(Proxied(lab, "client0")) as program, closing(Proxied(lab, "client0")) as other,
          closing(Plain(lab, "origin")) as first, closing(Plain(lab, "origin")) as second,
          closing(Plain(lab, "origin")) as stranger, closing(Plain(lab, "relay0")) as service):
        origin, relay = lab.plan.origin, lab.plan.relays[0]
        seen = []
        for host, peer, size in ((origin.ipv4, first, 100), ("blocked.example", second, 3000),
                                 (origin.ipv6, first, 1200)):
            for forbidden in ("127.0.0.1", "::1", relay.ipv4, relay.backplane):
                program.send(b"stray", (forbidden, service.port))
            seen.append(carry(program, b"?" * size, (host, peer.port), peer))
            stranger.send(b"stray", seen[-1])
            # Another program tries to use the first one's port.
            other.proxy, own = program.proxy, other.proxy
            other.send(b"stray", (origin.ipv4, stranger.port))
            other.proxy = own
            assert carry(peer, b"!" * size, seen[-1], program) == (host, peer.port)
        assert seen[0] == seen[1]
        assert [host for host, _ in seen[1:]] == [relay.ipv4, relay.ipv6]

        other.send(b"\xc3\0\0\0\1".ljust(1200, b"\0"), (origin.ipv4, stranger.port))
        with pytest.raises(ConnectionResetError):
            other.control.recv(1)
        assert not select.select([service.socket, stranger.socket], [], [], 0)[0]
        assert censor.blocked_packets(lab) == 0
