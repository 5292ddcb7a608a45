"""What refract-device lets out after everyday events. No client or station is needed."""

import os
import select
import socket
from contextlib import suppress

import pytest

from lab.device import INTERFACE, SCRIPT
from lab.runtime import run, sealed, wait_until

SITE4, SITE6 = "198.19.0.1", "2001:db8:2::1"
UPLINK6 = ("ip address add 2001:db8:1::2/64 dev eth0 nodad; "
           "ip address add fe80::2/64 dev eth0 nodad; ip -6 route add default dev eth0")
SECRET = b"secret"


def shell(commands):
    return run(["sh", "-ec", commands])


def block(account="nobody"):
    run(["env", f"REFRACT_ACCOUNT={account}", SCRIPT, "block"])


@pytest.fixture
def wire():
    """The test runs on a machine of its own, and this socket sees all that leaves it."""
    with sealed(), socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as capture:
        shell("ip link add eth0 type veth peer router; ip link set router up; "
              "ip link set eth0 arp off up; ip address add 198.18.0.2/24 dev eth0; "
              f"ip route add default dev eth0; {UPLINK6}")
        every_protocol = 3
        capture.bind(("eth0", every_protocol))
        yield capture
        run([SCRIPT, "down"])


def saw_secret(wire):
    packets = []
    while select.select([wire], [], [], 0.1)[0]:
        packets.append(wire.recv(2000))
    return any(SECRET in packet for packet in packets)


def leaves(wire, address, account="root"):
    run(["setpriv", "--reuid", account, "bash", "-c",
         f"echo {SECRET.decode()} >/dev/udp/{address}/53 || true"])
    return saw_secret(wire)


def leaves_from(wire, program):
    with suppress(OSError):
        program.send(SECRET)
    return saw_secret(wire)


def test_ipv6_that_was_switched_off_and_on_stays_blocked_after_a_reload(wire):
    block()
    shell("for off in 1 0; do echo $off >/proc/sys/net/ipv6/conf/all/disable_ipv6; done; "
          f"{UPLINK6}; nft flush ruleset")
    assert not leaves(wire, SITE6)
    run([SCRIPT, "down"])
    assert leaves(wire, SITE6)


def test_a_container_stays_blocked_after_a_reload(wire):
    with open("/proc/thread-self/ns/net") as machine, sealed():
        shell("ip link add eth0 type veth peer guest; "
              f"ip link set guest netns /proc/{os.getpid()}/fd/{machine.fileno()}; "
              "ip link set eth0 up; ip address add 198.18.1.2/24 dev eth0; "
              "ip route add default via 198.18.1.1")
        contained = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    with contained:
        shell("ip link set guest up; ip address add 198.18.1.1/24 dev guest; "
              "echo 1 >/proc/sys/net/ipv4/ip_forward")
        contained.connect((SITE4, 53))
        wait_until(lambda: leaves_from(wire, contained), "the container's network")
        block()
        shell("nft flush ruleset")
        assert not leaves_from(wire, contained)


def test_the_block_outlives_the_loss_of_the_device_and_a_reload(wire):
    block()
    shell(f"ip link delete {INTERFACE}")
    assert not leaves(wire, SITE4)
    shell("nft flush ruleset")
    assert not leaves(wire, SITE4) and not leaves(wire, SITE6)


@pytest.mark.parametrize("family, site", [("-4", SITE4), ("-6", SITE6)], ids=["ipv4", "ipv6"])
def test_a_client_with_no_address_does_not_show_the_devices(wire, family, site):
    block()
    assert leaves(wire, site, "nobody")
    shell(f"ip {family} address flush dev eth0; ip {family} route replace default dev eth0")
    assert not leaves(wire, site, "nobody")


def test_a_connected_socket_does_not_show_the_devices_address_after_down(wire):
    block()
    with socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as program:
        program.connect((SITE6, 53))
        run([SCRIPT, "down"])
        assert not leaves_from(wire, program) and not leaves_from(wire, program)
    assert leaves(wire, SITE6)


def test_a_new_account_takes_the_place_of_the_old_one(wire):
    block("nobody")
    block("daemon")
    for event in ("true", "nft flush ruleset"):
        shell(event)
        for site in (SITE4, SITE6):
            assert (leaves(wire, site, "nobody"), leaves(wire, site, "daemon")) == (False, True)
    device = shell(f"ip -details link show {INTERFACE}")
    assert "user daemon" in device
    block("daemon")
    assert device.startswith(f"{socket.if_nametoindex(INTERFACE)}:")
