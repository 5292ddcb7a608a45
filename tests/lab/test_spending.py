"""The client's count of its bytes, against the kernel's."""

import re
import signal

from lab import fleet, session, station
from lab.plan import Options

OPTIONS = Options(taps=1, relays=1, decoys=("news", "app"))
# No program can learn what a site still sends to a socket that it has closed.
COUNT_LATE_DATA = """table inet late {
  set closed { type inet_service . ipv6_addr; flags dynamic; }
  chain out {
    type filter hook output priority 0
    tcp flags fin,rst add @closed { tcp sport . ip6 daddr }
  }
  chain in {
    type filter hook input priority 0
    tcp dport . ip6 saddr @closed meta length > 200 counter
  }
}
"""


def test_the_days_count_covers_every_byte_over_ipv6(tmp_path):
    def on_the_wire():
        counters = dict(map(str.split, lab.output(host, ["cat", "/proc/net/snmp6"]).splitlines()))
        return int(counters["Ip6InOctets"]) + int(counters["Ip6OutOctets"])

    def stop_when_quiet(job):
        lab.wait_for(host, job, lambda: not lab.output(host, ["ss", "-Htn", "dport", "=", "443"]),
                     300)
        # Under Wine, SIGTERM is a kill, which loses the last seconds of the count.
        lab.stop(host, job, signal.SIGINT)

    with session.running("spending", OPTIONS) as lab:
        host = next(client for client in lab.plan.clients if client.ipv6)
        stop_when_quiet(station.JOB)
        lab.output(host, ["nft", "-f", "-"], COUNT_LATE_DATA)
        before = on_the_wire()
        lab.spawn(host, "counted", [*fleet.client(lab), "--state", tmp_path])
        lab.wait_for(host, "counted", lambda: lab.listening(host, station.PROXY_PORT))
        lab.output(host, ["curl", "-fsS", "-x", "socks5h://127.0.0.1", "https://blocked.example/"])
        stop_when_quiet("counted")
        late = int(re.findall(r"bytes (\d+)", lab.output(host, ["nft", "list table inet late"]))[0])
        assert int((tmp_path / "spent").read_text().split()[1]) >= on_the_wire() - before - late
