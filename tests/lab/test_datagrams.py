"""UDP through the real programs."""

import os
import select
import socket
import struct
from contextlib import closing

import pytest

from lab import censor, faults, session, station
from lab.datagrams import Plain, Proxied, encode
from lab.plan import Options
from lab.runtime import wait_until


def carry(sender, payload, to, receiver, before=lambda: None):
    """Sends until it arrives, as UDP's users must, and returns whom it seemed to come from."""
    sources = []

    def arrives():
        before()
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


def kernel_describes_udp_sockets():
    sock_diag, by_family, dump, done = 4, 20, 0x301, 3
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, sock_diag) as kernel:
        kernel.send(struct.pack("=IHH8xBB54x", 72, by_family, dump, socket.AF_INET,
                                socket.IPPROTO_UDP))
        return struct.unpack_from("=4xH10xi", kernel.recv(4096)) == (done, 0)


@pytest.mark.skipif(not kernel_describes_udp_sockets(), reason="the kernel lacks udp_diag")
@pytest.mark.parametrize("place", ["here", pytest.param("elsewhere", marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 1474: datagrams do not name their account"))])
def test_another_account_cannot_seize_an_association(tmp_path, place):
    nobody = 65534
    (tmp_path / "password").write_text("correct horse")
    options = Options(taps=1, relays=1, clients=1)
    with session.running("seized", options) as lab, closing(Plain(lab, "origin")) as peer:
        client, to = lab.plan.clients[0], (lab.plan.origin.ipv4, peer.port)
        stray = bytes(3) + encode(to) + b"stray"
        lab.output(client, ["ip", "link", "add", "lan", "type", "veth", "peer", "lan", "netns",
                            lab.namespace("abroad")])
        for number, each in enumerate((client, "abroad"), 1):
            lab.output(each, ["ip", "-batch", "-"],
                       f"address add 10.7.0.{number}/24 dev lan\nlink set lan up\n")
        lab.stop(client, station.JOB)
        station.launch(lab, client, ["--password-file", tmp_path / "password",
                                     "--listen", f"0.0.0.0:{station.PROXY_PORT}"])
        wait_until(lambda: lab.listening(client, station.PROXY_PORT), "the proxy")
        host, proxy = (client, "127.0.0.1") if place == "here" else ("abroad", "10.7.0.1")
        with (closing(Proxied(lab, host, password="correct horse", proxy=proxy)) as program,
              closing(Plain(lab, host)) as thief):
            os.fchown(thief.socket.fileno(), nobody, nobody)
            thief.send(stray, program.proxy)
            # This one's socket has closed by the time that the client looks.
            faults.inject(lab, "pause", client.name)
            with closing(Plain(lab, host)) as fleeting:
                fleeting.send(stray, program.proxy)
            faults.inject(lab, "resume", client.name)
            source = carry(program, b"?", to, peer, lambda: thief.send(stray, program.proxy))
            assert carry(peer, b"!", source, program) == to
