"""nftables' SYN proxy: a decoy behind one is never taken over, and a user behind one is served."""

from contextlib import contextmanager
from typing import Iterator

import pytest

from lab import faults, session, station
from lab.plan import Host, Options
from lab.runtime import Lab, wait_until

RULES = """table inet guard {
  chain early { type filter hook prerouting priority raw; tcp dport 443 tcp flags syn notrack; }
  chain proxy { type filter hook %s priority filter;
    tcp dport 443 ct state invalid,untracked synproxy mss 1460 wscale %d timestamp sack-perm
    ct state invalid drop
  }
}
"""


@pytest.fixture(scope="module")
def lab() -> Iterator[Lab]:
    options = Options(taps=1, relays=1, clients=1, decoys=("news",))
    with session.running("synproxy", options) as running:
        yield running


@contextmanager
def syn_proxy(lab: Lab, host: Host, hook: str, window_scale: int) -> Iterator[None]:
    """Client and relay start afresh behind it."""
    client = lab.plan.clients[0]
    faults.kill(lab, client)
    faults.wipe(lab, lab.plan.relays[0])
    lab.output(host, ["nft", "-f", "-"], RULES % (hook, window_scale))
    try:
        lab.output(host, ["sysctl", "net.netfilter.nf_conntrack_tcp_loose=0"])
        faults.wipe(lab, client)
        yield
    finally:
        lab.output(host, "nft delete table inet guard".split())


def test_a_decoy_behind_a_syn_proxy_stays_plain(lab: Lab) -> None:
    client, relay = lab.plan.clients[0], lab.plan.relays[0]

    def count(label: str) -> float:
        return sum(value for name, value in station.metrics(lab, relay).items()
                   if name.startswith("refract_relay_handoffs_total") and label in name)

    with syn_proxy(lab, lab.plan.decoys[0], "input", 7):
        lab.run(client, ["curl", "-s", "-m", 2, "--proxy", station.PROXY, "blocked.example"])
        wait_until(lambda: count("syn_proxy") + count("won") > 0, "a tagged flow")
        assert count("won") == 0
        direct = ["curl", "-sSk", "-o", "/dev/null", "https://news.example/"]
        assert lab.run(client, direct).returncode == 0


def test_a_user_behind_a_syn_proxy_gets_a_page(lab: Lab) -> None:
    fetch = ["curl", "-fsS", "-m", 60, "-o", "/dev/null", "-w", "%{size_download}"]
    with syn_proxy(lab, lab.plan.censor, "forward", 10):
        lab.output("client0", [*fetch, "https://news.example/"])
        assert lab.output("client0", [*fetch, "--proxy", station.PROXY,
                                      "https://blocked.example/bytes/300000/a"]) == "300000"
