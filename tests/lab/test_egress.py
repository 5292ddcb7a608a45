"""What a relay refuses to dial, and what it does when it can dial nothing."""

import socket

import pytest

from lab import fleet, session, station
from lab.plan import Options
from lab.runtime import Lab, wait_until

PORT = 8000
FORBIDDEN = "(2)"  # as curl shows SOCKS5's "not allowed by ruleset"


def open_the_labs_ranges(lab: Lab) -> None:
    """They stand in for public ones."""
    path = fleet.fleet_file(lab)
    path.write_text(path.read_text().replace(
        'allow = [', 'allow = ["198.18.0.0/15", "2001:db8::/32", '))
    wait_until(lambda: "applied" in lab.log("relay0", station.JOB).read_text(), "the reload")


def is_forbidden(lab: Lab, host: str) -> bool:
    return FORBIDDEN in lab.run("client0", ["curl", "-sS", "-m", 60, "--proxy", station.PROXY,
                                            f"http://{host}:{PORT}/"],
                                capture_output=True, text=True).stderr


def test_a_relay_refuses_each_address_of_its_host_from_when_it_gets_it() -> None:
    with session.running("egress", Options(taps=1, relays=1, clients=1, decoys=("news",))) as lab:
        relay = lab.plan.relays[0]
        open_the_labs_ranges(lab)
        with lab.inside(relay):
            server = socket.create_server(("::", PORT), family=socket.AF_INET6, dualstack_ipv6=True)
        lab.output(relay, ["ip", "address", "add", "198.19.250.1/32", "dev", "lo"])
        lab.output(relay, ["ip", "address", "add", "2001:db8:fa::1/128", "dev", "lo"])
        lab.output(relay, ["ip", "route", "add", "local", "198.19.251.0/24", "dev", "lo"])
        with server:
            for host in (relay.ipv4, "198.19.250.1", "[2001:db8:fa::1]", "198.19.251.7"):
                assert is_forbidden(lab, host), host
            server.setblocking(False)
            with pytest.raises(BlockingIOError):
                server.accept()
        lab.output("client0", ["curl", "-sS", "--proxy", station.PROXY, "https://blocked.example/"])


def test_no_byte_reaches_a_relays_host_through_a_nat_that_nobody_has_named() -> None:
    with session.running("loop", Options(taps=1, relays=1, clients=1, decoys=("news",))) as lab:
        relay = lab.plan.relays[0]
        open_the_labs_ranges(lab)
        lab.output(relay, ["nft", "-f", "-"], f"""table ip public {{
            chain out {{ type nat hook output priority -100
                         ip daddr 198.19.100.0/24 dnat to {relay.ipv4}; }}
            chain back {{ type nat hook postrouting priority 100
                          ct original ip daddr 198.19.100.2 snat to 198.19.100.2; }}
            }}""")
        with lab.inside(relay):
            server = socket.create_server(("0.0.0.0", PORT))
        with server:
            for host in ("198.19.100.1", "198.19.100.2"):
                assert is_forbidden(lab, host), host


def test_no_byte_reaches_a_relays_host_through_its_masquerading_router() -> None:
    public, router = "198.19.100.1", "198.19.101.1"
    with session.running("masq", Options(taps=1, relays=1, clients=1, decoys=("news",))) as lab:
        relay = lab.plan.relays[0]
        open_the_labs_ranges(lab)
        lab.output("abroad", ["sh", "-ec", f"""
            ip link add lan up type veth peer wan netns {lab.namespace(relay)}
            ip address add {router} peer {relay.ipv4} dev lan
            echo 1 >/proc/sys/net/ipv4/ip_forward"""])
        lab.output("abroad", ["nft", "-f", "-"], f"""table ip public {{
            chain in {{ type nat hook prerouting priority -100
                        ip daddr {public} dnat to {relay.ipv4}; }}
            chain back {{ type nat hook postrouting priority 100; oif lan snat to {router}; }}
            }}""")
        lab.output(relay, ["sh", "-ec", f"ip link set wan up; ip route add {router} dev wan; "
                                        f"ip route add {public} via {router} src {relay.ipv4}"])
        with lab.inside(relay):
            server = socket.create_server(("0.0.0.0", PORT))
            with socket.create_connection((public, PORT), 60), server.accept()[0] as looped:
                assert looped.getpeername()[0] == router
        with server:
            assert is_forbidden(lab, public)


def test_a_relay_learns_its_nat64s_prefix_from_its_resolver() -> None:
    with session.running("dns64", Options(taps=1, relays=1, clients=1, decoys=("news",))) as lab:
        origin, path = lab.plan.origin, fleet.fleet_file(lab)
        lab.output("relay0", ["ip", "route", "add", "unreachable", "3ffe::/16"])
        lab.spawn(origin, "dns64", [
            "dnsmasq", "--keep-in-foreground", "--conf-file=/dev/null", "--pid-file", "--no-resolv",
            "--log-facility=-", f"--port={PORT}", "--local=/#/",
            "--host-record=ipv4only.arpa,192.0.0.170,3ffe:64::192.0.0.170"])
        path.write_text(path.read_text().replace(':53"', f':{PORT}"'))
        wait_until(lambda: is_forbidden(lab, "[3ffe:64::a09:800]"), "the prefix to count")


@pytest.mark.parametrize("rule", ["drop", "ip protocol tcp reject with tcp reset"])
def test_users_leave_a_relay_whose_uplink_is_dead_and_it_comes_back(rule: str) -> None:
    with session.running("uplink", Options(taps=1, relays=2, clients=1, decoys=("news",))) as lab:
        page = ["curl", "-sS", "--proxy", station.PROXY, "https://blocked.example/"]
        if rule != "drop":
            page += ["--connect-to", f"::{lab.plan.origin.ipv4}:"]
        lab.output("client0", page)
        relay = max(lab.plan.relays,
                    key=lambda each: station.metrics(lab, each)["refract_relay_useful_bytes_total"])
        lab.output(relay, ["nft", "table inet dead { chain out {"
                                  f" type filter hook output priority 0; oif eth0 {rule}; }}; }}"])
        assert "blocked in Varnia" in lab.output("client0", page)
        wait_until(lambda: not station.ready(lab, relay), "the relay to tell its operator")
        lab.output(relay, ["nft", "delete table inet dead"])
        wait_until(lambda: station.ready(lab, relay), "the relay to be back")
