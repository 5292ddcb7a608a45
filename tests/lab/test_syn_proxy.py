"""A decoy behind nftables' SYN proxy is visited, and never taken over."""

from lab import faults, session, station
from lab.plan import Options
from lab.runtime import wait_until

RULES = """table inet guard {
  chain early { type filter hook prerouting priority raw; tcp dport 443 tcp flags syn notrack; }
  chain input { type filter hook input priority filter;
    tcp dport 443 ct state invalid,untracked synproxy mss 1460 wscale 7 timestamp sack-perm
    ct state invalid drop
  }
}
"""


def test_a_decoy_behind_a_syn_proxy_stays_plain() -> None:
    with session.running("synproxy", Options(taps=1, relays=1, clients=1, decoys=("news",))) as lab:
        client, decoy, relay = lab.plan.clients[0], lab.plan.decoys[0], lab.plan.relays[0]

        def count(label: str) -> float:
            return sum(value for name, value in station.metrics(lab, relay).items()
                       if name.startswith("refract_relay_handoffs_total") and label in name)

        faults.kill(lab, client)
        faults.wipe(lab, relay)
        lab.output(decoy, ["nft", "-f", "-"], RULES)
        lab.output(decoy, ["sysctl", "net.netfilter.nf_conntrack_tcp_loose=0"])
        faults.wipe(lab, client)
        lab.run(client, ["curl", "-s", "-m", 2, "--proxy", station.PROXY, "blocked.example"])
        wait_until(lambda: count("syn_proxy") + count("won") > 0, "a tagged flow")
        assert count("won") == 0
        direct = ["curl", "-sSk", "-o", "/dev/null", "https://news.example/"]
        assert lab.run(client, direct).returncode == 0
