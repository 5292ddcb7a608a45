"""What refractctl makes of a relay's metrics. A stand-in serves the pages that the relay quotes."""

import subprocess

import pytest

from lab.fleet import NO_NAT


@pytest.fixture
def report(ctl):
    pages = ctl.root / "pages"
    pages.mkdir()
    (pages / "health").write_text("ready\n")

    def write(*samples):
        (pages / "metrics").write_text("".join(f"refract_relay_{each}\n" for each in samples))

    inside = ["nsenter", f"--net=/proc/{ctl.host.pid}/ns/net"]
    command = [*inside, "/usr/bin/python3", "-u", "-m", "http.server", "-b", "198.19.128.1", "9401"]
    ctl("apply")
    with subprocess.Popen(command, cwd=pages, stdout=subprocess.PIPE, text=True) as server:
        try:
            assert "Serving" in server.stdout.readline()
            subprocess.run([*inside, "nft", """table ip stand_in { chain output {
                type nat hook output priority -100
                ip daddr 198.19.128.1 tcp dport 9400 dnat to 198.19.128.1:9401
            }; }"""], check=True)
            yield write
        finally:
            server.kill()


def test_a_drain_waits_for_streams_and_not_for_idle_tunnels(ctl, report):
    report("tunnels 2", "streams 1")
    assert "and 1 streams" in ctl("drain", "relay0", "--wait=0", ok=False)
    report("tunnels 2")
    assert "is idle" in ctl("drain", "relay0", "--wait=0")


def test_a_relay_is_removed_only_once_it_has_nothing_to_deliver(ctl, report):
    def firewall(*words):
        subprocess.run(["nsenter", f"--net=/proc/{ctl.host.pid}/ns/net", "nft", *words], check=True)

    report("streams 1")
    assert "relay0 has 1 streams" in ctl("relay", "remove", "relay0", ok=False)
    ctl("drain", "relay0", "--wait=0", ok=False)
    moves = [("id", "70"), ("port", "7400"), ("address", "127.0.0.20")]
    for move in moves:
        assert "relay0 has 1 streams" in ctl("set", "relay0", *move, ok=False)
    report("streams 0")
    firewall("""table ip wall { chain input { type filter hook input priority 0
                                              ip daddr 198.19.128.1 tcp dport 7300 reject; }; }""")
    assert "relay0 does not answer" in ctl("relay", "remove", "relay0", ok=False)
    for move in moves:
        assert "relay0 does not answer" in ctl("set", "relay0", *move, ok=False)
    firewall("delete table ip wall")
    ctl("relay", "remove", "relay0")


def test_a_relay_that_is_removed_takes_no_more_streams(ctl):
    ctl("apply")
    assert "relay0 is not draining" in ctl("relay", "remove", "relay0", ok=False)
    with ctl.not_reaching("relay0"):
        ctl("drain", "relay0", "--wait=0", ok=False)
    assert "relay0 is not draining" in ctl("relay", "remove", "relay0", ok=False)
    ctl("drain", "relay0")
    ctl("relay", "remove", "relay0")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 6098: it needs --force")
def test_a_relay_that_never_ran_is_removed_without_proof(ctl):
    ctl.run("relay", "add", "typo", "--address", "192.0.2.77", *NO_NAT).check_returncode()
    ctl("relay", "remove", "typo")


def test_status_names_the_tap_to_which_long_datagrams_are_lost(ctl, report):
    for count in (0, 1):
        report(f'tap_narrow{{tap="tap0"}} {count}')
        assert ctl("status").count("long datagrams are lost between it and tap0") == count


def test_status_warns_when_a_share_of_flows_comes_back_past_every_tap(ctl, report):
    def status(won, missed):
        report(f'handoffs_total{{outcome="won",reason=""}} {won}',
               'handoffs_total{outcome="succeeded",reason=""} 500',
               'handoffs_total{outcome="refused",reason="overloaded"} 100',
               f'handoffs_total{{outcome="refused",reason="no_gate"}} {missed}')
        return ctl("status")

    assert "25% of tagged flows" in status(won=200, missed=100)
    assert "3% of tagged flows" in status(won=3000, missed=100)  # One member of 32.
    assert "tap every member" not in status(won=9800, missed=100)
    assert "tap every member" not in status(won=0, missed=10)
