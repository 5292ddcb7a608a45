"""What a neighbour sees of refract-device, on a link with ARP. No client or station is needed."""

import os
import select
import shutil
import socket
import struct
import time
from contextlib import suppress
from pathlib import Path
from typing import Iterator

import pytest
from test_device_block import SECRET, SITE4, SITE6, block, shell

from lab import kernel
from lab.device import OWN, OWN6, SCRIPT, attached, folder
from lab.runtime import run, sealed, wait_until

ROUTER, USER = "198.18.200.1", "198.18.200.2"
ROUTER6, USER6 = "2001:db8:200::1", "2001:db8:200::2"
ROUTER_MAC, USER_MAC = "02:00:00:00:00:01", "02:00:00:00:00:02"
SUSPECTS = ("240.0.0.0", OWN, "240.0.0.2", "240.0.0.3", "245.2.3.4")
EVERY_PROTOCOL = 3
FIN, SYN, ACK = 1, 2, 16


def connect_cable(user_namespace: str) -> socket.socket:
    """At the router. Returns its end of the wire."""
    shell(f"ip link add lan address {ROUTER_MAC} type veth peer wan address {USER_MAC}; "
          f"ip link set wan netns {user_namespace}; ip link set lan up; "
          f"ip address add {ROUTER}/24 dev lan; ip address add {ROUTER6}/64 dev lan nodad")
    wire = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    wire.bind(("lan", EVERY_PROTOCOL))
    wire.settimeout(30)
    return wire


def join_network() -> None:
    shell(f"ip link set wan up; ip address add {USER}/24 dev wan; "
          f"ip address add {USER6}/64 dev wan nodad; "
          f"ip route replace default via {ROUTER}; ip route replace default via {ROUTER6}")
    wait_until(lambda: "state UP" in shell("ip link show wan"), "the link")


@pytest.fixture
def wire() -> Iterator[socket.socket]:
    with sealed(), open("/proc/thread-self/ns/net") as user:
        with sealed():
            router = connect_cable(f"/proc/{os.getpid()}/fd/{user.fileno()}")
        with router:
            join_network()
            yield router
        run([SCRIPT, "down"])


def mac(text: str) -> bytes:
    return bytes.fromhex(text.replace(":", ""))


def frame(header: str, *parts: bytes) -> bytes:
    return mac(USER_MAC) + mac(ROUTER_MAC) + bytes.fromhex(header) + b"".join(parts)


def checksum(data: bytes) -> bytes:
    return (0xffff - int.from_bytes(data) % 0xffff).to_bytes(2)


def arp_request(sender: str, target: str) -> bytes:
    return frame("0806 0001 0800 0604 0001", mac(ROUTER_MAC), socket.inet_aton(sender), bytes(6),
                 socket.inet_aton(target))


def solicitation(sender: str, target: str) -> bytes:
    source, user, asked = (socket.inet_pton(socket.AF_INET6, each)
                           for each in (sender, USER6, target))
    body = bytes(4) + asked + b"\1\1" + mac(ROUTER_MAC)
    return frame("86dd 60000000 0020 3a ff", source, user, b"\x87\0",
                 checksum(source + user + bytes.fromhex("0020 003a 8700") + body), body)


def packet(sender: str, protocol: int, body: bytes) -> bytes:
    head = struct.pack("!HHIBB", 0x4500, 20 + len(body), 0, 64, protocol)
    ends = socket.inet_aton(sender) + socket.inet_aton(USER)
    return frame("0800", head, checksum(head + ends), ends, body)


def datagram(source_port: int, port: int, sender: str = ROUTER, text: bytes = b"") -> bytes:
    head = struct.pack("!4H", source_port, port, 8 + len(text), 0)
    return packet(sender, socket.IPPROTO_UDP, head + text)


def segment(sender: str, flags: int) -> bytes:
    head = struct.pack("!HHIIBBH", 20000 + flags, 9, 1, 1, 0x50, flags, 999)
    covered = socket.inet_aton(sender) + socket.inet_aton(USER) + bytes.fromhex("0006 0014")
    return packet(sender, socket.IPPROTO_TCP, head + checksum(covered + head) + bytes(2))


def exchange(wire: socket.socket, *frames: bytes) -> list[bytes]:
    """All that the user has sent, until it answers a question that follows these frames."""
    last = "198.18.200.99"
    for each in (*frames, arp_request(last, USER)):
        wire.send(each)
    seen = []
    while (answer := wire.recv(2000))[38:42] != socket.inet_aton(last):
        seen.append(answer)
    return [each for each in seen if each[6:12] == mac(USER_MAC)]


def answers_to_probes(wire: socket.socket) -> set[bytes]:
    while select.select([wire], [], [], 0)[0]:
        wire.recv(1)
    seen = exchange(wire, solicitation(ROUTER6, OWN6), solicitation(OWN6, USER6), *(
        arp_request(*ends) for suspect in SUSPECTS
        for ends in ((ROUTER, suspect), ("0.0.0.0", suspect), (suspect, USER), (OWN, suspect))))
    arp_reply, advertisement = bytes.fromhex("0806 0001 0800 0604 0002"), b"\x86\xdd\x3a\x88"
    # The router's own kernel asks too, but never about these.
    marks = [socket.inet_pton(socket.AF_INET6, OWN6), *map(socket.inet_aton, SUSPECTS)]
    return {each for each in seen if any(mark in each for mark in marks) and (
        each[12:22] == arp_reply or each[12:14] + each[20:21] + each[54:55] == advertisement)}


def leaves(wire: socket.socket, program: socket.socket, *to: object, head: bytes = b"") -> bool:
    # So the router's addresses are known, and nothing waits for them.
    exchange(wire, arp_request(ROUTER, USER), solicitation(ROUTER6, USER6))
    with suppress(OSError):
        program.sendto(head + SECRET, to)
    return any(SECRET in each for each in exchange(wire))


@pytest.mark.parametrize("reverse_path_filter", [0, 1, 2])
def test_a_neighbour_gets_the_same_answers_before_during_and_after(
        wire: socket.socket, reverse_path_filter: int) -> None:
    shell(f"echo {reverse_path_filter} | tee /proc/sys/net/ipv4/conf/*/rp_filter")
    before = answers_to_probes(wire)
    assert len(before) == len(SUSPECTS) + 1
    block()
    assert answers_to_probes(wire) == before
    shell("nft flush ruleset")
    assert answers_to_probes(wire) == before
    run([SCRIPT, "down"])
    assert answers_to_probes(wire) == before


def test_a_kernel_with_no_arp_filter_blocks_and_hides_the_device_too(
        wire: socket.socket, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    # Whatever names the family fails as a whole, as it does on such a kernel.
    (tmp_path / "nft").write_text(f"""#!/bin/bash
        [[ $* != *-f\\ -* ]] || exec <<<"$(sed 's/table arp/table no such/g')"
        exec {shutil.which("nft")} "${{@//arp/no such}}"
        """)
    (tmp_path / "nft").chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=":")
    setting = "cat /proc/sys/net/ipv4/conf/all/arp_ignore"
    before = answers_to_probes(wire), shell(setting)
    block()
    assert f"src {OWN} " in shell("ip route get 198.19.0.1 ipproto 6")
    assert answers_to_probes(wire) == before[0]
    tables = shell("nft --handle --stateless list ruleset")
    block()
    assert shell("nft --handle --stateless list ruleset") == tables and "arp" not in tables
    shell("nft flush ruleset")
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as program:
        program.bind((USER, 0))
        assert not leaves(wire, program, ROUTER, 9)
        run([SCRIPT, "down"])
        assert leaves(wire, program, ROUTER, 9)
    assert (answers_to_probes(wire), shell(setting)) == before


@pytest.mark.parametrize("family, server, port, server_port", [
    (socket.AF_INET, ROUTER, 68, 67), (socket.AF_INET, "10.1.1.1", 68, 67),
    (socket.AF_INET6, ROUTER6, 546, 547)])
def test_a_lease_is_renewed_by_the_link(
        wire: socket.socket, family: int, server: str, port: int, server_port: int) -> None:
    block()
    for source_port in (port, 0):
        with socket.socket(family, socket.SOCK_DGRAM) as program:
            program.bind(("", source_port))
            assert leaves(wire, program, server, server_port) == (source_port == port)


def test_a_raw_socket_can_renew_a_lease_and_no_more(wire: socket.socket) -> None:
    block()
    with socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_UDP) as program:
        for port in (67, 53):
            head = struct.pack("!4H", 68, port, 8 + len(SECRET), 0)
            assert leaves(wire, program, ROUTER, 0, head=head) == (port == 67)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1129: nothing reads the lease")
def test_a_server_that_a_lease_names_is_kept_out_of_the_tunnel(wire: socket.socket) -> None:
    server = "198.19.0.123"
    # An acknowledgement, whose option 7 names a log server.
    lease = struct.pack("!3B13x4s8x208s", 2, 1, 6, socket.inet_aton(USER), mac(USER_MAC))
    lease += bytes.fromhex("63825363 350105 0704") + socket.inet_aton(server) + b"\xff"
    block()
    with attached() as tun, socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as program:
        exchange(wire, datagram(67, 68, text=lease))
        carried = b""
        for _ in range(50):
            with suppress(OSError):
                program.sendto(SECRET, (server, 514))
            while select.select([tun], [], [], 0.1)[0]:
                carried += tun.read(9000)
            assert SECRET not in carried


@pytest.mark.parametrize("event", ["true", "nft flush ruleset"])
def test_a_packet_socket_can_ask_for_a_lease_and_no_more(wire: socket.socket, event: str) -> None:
    def reached() -> list[int]:
        return [port for port in (53, 67) if leaves(
            wire, program, "wan", 0x800, 0, 0, mac(ROUTER_MAC),
            head=datagram(68, port, text=SECRET)[14:42])]

    kernel.need_egress_hook()
    block()
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as program:
        shell(event)
        assert reached() == [67]
        run([SCRIPT, "down"])
        assert reached() == [53, 67]


@pytest.mark.parametrize("tags", ["8100 0005", "88a8 0005", "9100 0005", "8100 0005 8100 0007",
                                  "88a8 0005 8100 0007", "88a8 0005 8100 0007 8100 0009"])
def test_vlan_tags_take_no_packet_past_the_block(wire: socket.socket, tags: str) -> None:
    head = mac(ROUTER_MAC) + mac(USER_MAC) + bytes.fromhex(tags)
    head += datagram(9, 9, text=SECRET)[12:42]
    kernel.need_egress_hook()
    block()
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as program:
        assert not leaves(wire, program, "wan", 0, head=head)
        shell("nft flush ruleset")
        assert not leaves(wire, program, "wan", 0, head=head)
        run([SCRIPT, "down"])
        assert leaves(wire, program, "wan", 0, head=head)


def test_what_an_upper_link_has_passed_may_be_tagged_below_it(wire: socket.socket) -> None:
    """Not every kernel has VLAN links, so the two steps are shown apart."""
    passed = 0x72660001
    kernel.need_egress_hook()
    shell("ip link add upper link wan up type macvlan")
    block()
    run(["nft", "table netdev below { chain unmarked { type filter hook egress device wan "
                f"priority -1; ether type 0x888e meta mark != {passed} drop; }}; }}"])
    ends = mac(ROUTER_MAC) + mac(USER_MAC)
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as program:
        assert leaves(wire, program, "upper", 0, head=ends + bytes.fromhex("888e"))
        program.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, passed)
        assert leaves(wire, program, "wan", 0, head=ends + bytes.fromhex("88a80005 81000007 888e"))


@pytest.mark.parametrize("plug", [
    "ip link add guest link wan type macvlan",
    "ip link add guest type veth peer port; ip link add hub up type bridge; "
    "ip link set port master hub up; ip link set wan master hub; "
    "sysctl -eq net.bridge.bridge-nf-call-iptables=0"], ids=["macvlan", "bridge"])
def test_a_guest_on_the_link_is_blocked(wire: socket.socket, plug: str) -> None:
    def is_heard(text: bytes) -> bool:
        with suppress(OSError):
            guest.sendto(text, (ROUTER, 9))
        while select.select([wire], [], [], 0.3)[0]:
            if text in wire.recv(2000):
                return True
        return False

    kernel.need_egress_hook()
    shell(plug)
    with open("/proc/thread-self/ns/net") as machine, sealed():
        shell(f"nsenter --net=/proc/{os.getpid()}/fd/{machine.fileno()} "
              "ip link set guest netns $$; ip link set guest up; "
              "ip address add 198.18.200.3/24 dev guest")
        guest = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    with guest:
        wait_until(lambda: is_heard(b"before"), "the guest's network")
        block()
        assert not is_heard(SECRET)
        run([SCRIPT, "down"])
        wait_until(lambda: is_heard(b"after"), "the guest's network")


@pytest.mark.parametrize("event", ["true", "nft flush ruleset; ip link delete refract0"])
def test_no_query_reaches_a_link_local_name_server(wire: socket.socket, event: str) -> None:
    shell("ip address add fe80::2/64 dev wan nodad; "
          f"ip neighbour add fe80::53 lladdr {ROUTER_MAC} dev wan")
    server = ("fe80::53", 53, 0, socket.if_nametoindex("wan"))
    block()
    with socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as program:
        shell(event)
        assert not leaves(wire, program, *server)
        run([SCRIPT, "down"])
        assert leaves(wire, program, *server)


def test_no_program_but_a_dhcp_client_hears_a_datagram_from_the_link(wire: socket.socket) -> None:
    block()
    for port in (68, 6881):
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as program:
            program.bind(("", port))
            exchange(wire, datagram(67, port))
            assert bool(select.select([program], [], [], 0.2)[0]) == (port == 68)


def give_out_addresses(home: Path) -> list[str]:
    """By `up`, with a client that only counts. Returns the first, the last and the next."""
    (home / "client").write_text('#!/bin/sh\nfirst=$(cat "$3/addresses")\necho $first\n'
                                 'printf $((first + 1024)) >"$3/addresses"\n')
    (home / "client").chmod(0o755)
    first = int(run(["env", "REFRACT_ACCOUNT=nobody", f"REFRACT_STATE={home}/state",
                     f"REFRACT_CLIENT={home}/client", SCRIPT, "up", __file__]))
    return [socket.inet_ntoa((first + more).to_bytes(4)) for more in (0, 1023, 1024)]


def use_and_leave(event: str) -> list[str]:
    with folder() as home:
        addresses = give_out_addresses(home)
        run([SCRIPT, "down"])
    shell(event)
    return addresses


@pytest.mark.parametrize("event", ["true", "nft flush ruleset"])
def test_the_devices_addresses_stay_off_the_link_after_down(
        wire: socket.socket, event: str) -> None:
    with socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as call, \
            socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as program, folder() as home:
        given = give_out_addresses(home)
        run([SCRIPT, "down"])
        *given, unused = given + give_out_addresses(home) + give_out_addresses(home)
        call.bind((OWN6, 0))
        run([SCRIPT, "down"])
        shell(event)
        assert not leaves(wire, call, ROUTER6, 9)
        assert not any(leaves(wire, program, address, 9) for address in given)
        assert leaves(wire, program, unused, 9) and leaves(wire, program, "198.19.0.1", 9)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2181: it is not retired")
def test_a_query_for_the_devices_name_server_stays_off_the_link_after_down(
        wire: socket.socket) -> None:
    use_and_leave("true")
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as program:
        assert not leaves(wire, program, "240.0.0.2", 53)


def test_addresses_are_retired_though_their_count_was_deleted(wire: socket.socket) -> None:
    with folder() as home:
        given = give_out_addresses(home)
    run([SCRIPT, "down"])
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as program:
        assert not any(leaves(wire, program, address, 9) for address in given)


@pytest.mark.parametrize("event", ["true", "nft flush ruleset"])
@pytest.mark.parametrize("interface", [b"", b"wan"])
def test_a_bound_socket_reaches_no_made_up_address_after_down(
        wire: socket.socket, interface: bytes, event: str) -> None:
    kernel.need_ipsec_policies()
    kept = use_and_leave(event)[0]
    # Without a route, the kernel looks for it on the link.
    shell(f"ip neighbour add {kept} lladdr {ROUTER_MAC} dev wan")
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as program:
        program.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, interface)
        program.bind((USER, 0))
        assert leaves(wire, program, "198.19.0.1", 9)
        assert not leaves(wire, program, kept, 9)


@pytest.mark.parametrize("event", ["true", "nft flush ruleset"])
def test_the_kernel_answers_a_neighbour_with_a_made_up_address_after_down(
        wire: socket.socket, event: str) -> None:
    def answered(sender: str) -> list[bool]:
        # Every mix of TCP's flags, a closed port, and protocols whose header is cut short.
        probes = [*(segment(sender, flags) for flags in range(64)), datagram(9, 9, sender),
                  *(packet(sender, protocol, b"") for protocol in (33, 47, 132, 253))]
        exchange(wire, arp_request(ROUTER, USER))
        return [any(each[30:34] == socket.inet_aton(sender) for each in exchange(wire, probe))
                for probe in probes]

    shell("echo 0 >/proc/sys/net/ipv4/icmp_ratemask")
    before = list(map(answered, SUSPECTS))
    assert all(map(any, before))
    use_and_leave(event)
    assert list(map(answered, SUSPECTS)) == before


@pytest.mark.parametrize("event", ["true", "nft flush ruleset"])
def test_a_service_answers_a_neighbour_with_a_made_up_address_after_down(
        wire: socket.socket, event: str) -> None:
    use_and_leave(event)
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as service, \
            socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as second_port:
        service.bind(("", 7))
        for sender in SUSPECTS:
            exchange(wire, datagram(2000, 7, sender))
            assert leaves(wire, service, sender, 2000) and leaves(wire, second_port, sender, 2000)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1840: the address is retired")
def test_a_neighbour_who_hits_a_given_address_is_answered_after_down(wire: socket.socket) -> None:
    given = use_and_leave("true")[0]
    answers = exchange(wire, arp_request(ROUTER, USER), segment(given, flags=2))
    assert any(each[30:34] == socket.inet_aton(given) for each in answers)


@pytest.mark.parametrize("kind", [socket.SOCK_DGRAM, socket.SOCK_STREAM])
def test_no_socket_connects_to_a_made_up_address_after_down_and_a_reload(
        wire: socket.socket, kind: int) -> None:
    kept = use_and_leave("nft flush ruleset")[0]
    shell("echo 1 >/proc/sys/net/ipv4/conf/all/route_localnet")
    with socket.socket(socket.AF_INET, kind) as program, pytest.raises(OSError, match="unreach"):
        program.settimeout(5)
        program.connect((kept, 9))


def test_a_syn_from_a_used_decoy_draws_no_reset(wire: socket.socket) -> None:
    decoy, port = "198.19.0.1", 20002
    block()
    exchange(wire, arp_request(ROUTER, USER))
    shell(f"setpriv --reuid nobody nc -zw 1 {decoy} {port} || true")
    reset = socket.inet_aton(decoy) + struct.pack("!HH", 9, port)
    assert not any(each[30:38] == reset for each in exchange(wire, segment(decoy, flags=2)))


def end_a_flow(wire: socket.socket, decoy: str, port: int) -> None:
    exchange(wire, arp_request(ROUTER, USER), solicitation(ROUTER6, USER6))
    shell(f"setpriv --reuid nobody nc -zw 1 -p {port} {decoy} 443 || true")
    exchange(wire)


def draws_a_reset(wire: socket.socket, decoy: str, port: int, flags: int) -> bool:
    family, user = (socket.AF_INET6, USER6) if ":" in decoy else (socket.AF_INET, USER)
    source, target = (socket.inet_pton(family, each) for each in (decoy, user))
    body = struct.pack("!HHIIBBH", 443, port, 1, 1, 0x50, flags, 999)
    body += checksum(source + target + bytes.fromhex("0006 0014") + body) + bytes(2)
    probe = packet(decoy, socket.IPPROTO_TCP, body) if family == socket.AF_INET else \
        frame("86dd 60000000 0014 06 40", source, target, body)
    return any(source + struct.pack("!HH", port, 443) in each for each in exchange(wire, probe))


@pytest.mark.parametrize("decoy", [SITE4, SITE6])
def test_only_a_late_segment_of_the_clients_own_flow_draws_a_reset(
        wire: socket.socket, decoy: str) -> None:
    used, unused = 20000, 20001
    block()
    end_a_flow(wire, decoy, used)
    answered = [(port, flags) for port in (used, unused) for flags in (0, SYN, FIN, ACK, FIN | ACK)
                if draws_a_reset(wire, decoy, port, flags)]
    assert answered == [(used, ACK), (used, FIN | ACK)]


def test_a_flow_that_was_reset_is_forgotten_as_by_a_firewall(wire: socket.socket) -> None:
    block()
    end_a_flow(wire, SITE4, 20000)
    assert draws_a_reset(wire, SITE4, 20000, ACK)
    # Linux's connection tracking forgets a flow 10 s after its reset.
    time.sleep(11)
    assert not draws_a_reset(wire, SITE4, 20000, ACK)


@pytest.mark.parametrize("interface", [b"", b"wan"])
def test_a_query_that_is_bound_to_a_link_reaches_the_device(
        wire: socket.socket, interface: bytes) -> None:
    kernel.need_packet_copies()
    block()
    with attached() as tun, socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as service:
        service.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, interface)

        def arrives() -> bool:
            service.sendto(SECRET, (ROUTER, 53))
            return bool(select.select([tun], [], [], 0)[0]) and SECRET in tun.read(9000)

        # The kernel starts the device's queue a moment after it is attached.
        wait_until(arrives, "the query")
        assert not leaves(wire, service, ROUTER, 53)


def test_the_client_uses_the_links_address_though_that_is_deprecated(wire: socket.socket) -> None:
    block()
    shell(f"ip address change {USER6}/64 dev wan nodad preferred_lft 0")
    assert f"src {USER6} " in shell("ip route get 2001:db8:2::1 uid $(id -u nobody)")
    assert f"src {OWN6} " in shell("ip route get 2001:db8:2::1")
