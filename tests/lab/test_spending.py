"""The client's count of its bytes, against the kernel's."""

import pytest

from lab import fleet, session, station
from lab.plan import Options

OPTIONS = Options(taps=1, relays=1, decoys=("news", "app"))


# The count falls short by 1 to 3%, and by less the larger the visits that happen to be drawn.
@pytest.mark.xfail(reason="bug 1024", strict=False, raises=AssertionError)
def test_the_days_count_covers_every_byte_over_ipv6(tmp_path):
    def on_the_wire():
        counters = dict(map(str.split, lab.output(host, ["cat", "/proc/net/snmp6"]).splitlines()))
        return int(counters["Ip6InOctets"]) + int(counters["Ip6OutOctets"])

    def stop_when_quiet(job):
        lab.wait_for(host, job, lambda: not lab.output(host, ["ss", "-Htn", "dport", "=", "443"]),
                     300)
        lab.stop(host, job)

    with session.running("spending", OPTIONS) as lab:
        host = next(client for client in lab.plan.clients if client.ipv6)
        stop_when_quiet(station.JOB)
        before = on_the_wire()
        lab.spawn(host, "counted", [*fleet.client(lab), "--state", tmp_path])
        lab.wait_for(host, "counted", lambda: lab.listening(host, station.PROXY_PORT))
        lab.output(host, ["curl", "-fsS", "-x", "socks5h://127.0.0.1", "https://blocked.example/"])
        stop_when_quiet("counted")
        assert int((tmp_path / "spent").read_text().split()[1]) >= on_the_wire() - before
