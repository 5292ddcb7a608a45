"""What a probe learns of a server's TCP and timers, and which paths it keeps."""

import os
import re
import shutil
import subprocess
import zlib
from pathlib import Path

import pytest

from lab.capture import Recorder
from lab.runtime import BIN, in_parallel, wait_until
from surveying import QUICK, Operator, congestion_control, ipv6_outage


@pytest.mark.parametrize("answer", ["drop", "reject with tcp reset"])
def test_an_outage_is_not_taken_for_the_servers_timeout(operator, tmp_path, answer):
    site, name = operator.lab.plan.sites[0], operator.names[0]
    profile = shutil.copy(operator.folder / operator.listed()[name]["profile"], tmp_path / "new")
    before = profile.read_bytes()
    command = operator.lab.command("operator", [BIN / "refractctl", "profile", "probe", profile,
                                                "--address", site.ipv6, "--seconds", 50])

    def only_waits():
        """No connection with an odd record is silent for so long."""
        sockets = operator.lab.output("operator", "ss -Htni state established".split())
        return min(map(int, re.findall(r"lastrcv:(\d+)", sockets)), default=0) > 4000

    with subprocess.Popen(command, cwd=operator.folder) as probe:
        wait_until(only_waits, "the wait for the timeout", 45)
        with ipv6_outage(operator, answer):
            assert probe.wait() == 1
    assert profile.read_bytes() == before


def keep_alive_in(profile):
    """By docs/design/cover.md and docs/design/tcp.md: the habits come first behind the head."""
    return int.from_bytes(zlib.decompress(profile.read_bytes()[21:])[21:23], "big")


@pytest.fixture(scope="module")
def surveyed(lab, tmp_path_factory):
    """The profile of a server that sends no TCP keep-alive."""
    other, name = Operator(lab, tmp_path_factory.mktemp("surveyed")), "docs.example"
    other.start()
    with other.serving("keepalive_timeout 2s;", other.folder / "log"):
        other.ctl("decoy", "survey", name, "--visits", 20, "--pause", 0)
    return other.folder / other.listed()[name]["profile"]


def test_a_probe_learns_a_servers_tcp_keep_alive(operator, surveyed, tmp_path):
    other, site = operator.copy(tmp_path), operator.lab.plan.sites[0]
    profile = shutil.copy(surveyed, tmp_path / "new")
    assert keep_alive_in(profile) == 0, "neither its close nor an answer to ours is one"
    # On a new port, since a reload keeps the options of a socket that listens already.
    with other.serving("listen 8443 ssl http2 so_keepalive=2:2:9; keepalive_timeout 7s;",
                       tmp_path / "log"):
        other.ctl("profile", "probe", profile, "--address", site.ipv4, "--port", 8443)
    assert keep_alive_in(profile) == 2
    for seconds, left in (1, 2), (7, 0):
        other.ctl("profile", "probe", profile, "--address", site.ipv4, "--seconds", seconds)
        assert keep_alive_in(profile) == left, "only a long silence shows that it is switched off"


def test_a_probe_learns_whether_a_server_probes_the_mtu(operator, surveyed, tmp_path):
    lab, profile = operator.lab, shutil.copy(surveyed, tmp_path / "new")
    with operator.serving("keepalive_timeout 1s;", tmp_path / "log"):
        for setting, said in (1, "yes"), (0, "none seen"):
            lab.output("docs", ["sysctl", f"net.ipv4.tcp_mtu_probing={setting}"])
            assert f"MTU probing       {said}" in operator.ctl(
                "profile", "probe", profile, "--address", lab.plan.sites[0].ipv4)


def test_a_site_that_allows_three_connections_is_listed(operator, tmp_path):
    other, name = Operator(operator.lab, tmp_path), operator.names[0]
    other.start()
    other.lab.output("docs", ["nft", "-f", "-"],
                     "table inet few { chain in { type filter hook input priority 0; "
                     "tcp dport 443 ct state new ct count over 3 reject with tcp reset; }; }")
    try:
        other.ctl("decoy", "survey", name, "--visits", 20, "--pause", 0, "--seconds", 3)
    finally:
        other.lab.output("docs", ["nft", "delete", "table", "inet", "few"])
    assert name in other.listed()


LOSE_AN_ACK_AFTER_SILENCE = """table inet lossy {
  set recent { type inet_service; flags dynamic, timeout; timeout 2s; }
  chain out {
    type filter hook output priority 0
    tcp dport 8443 tcp flags == ack tcp sport != @recent update @recent { tcp sport } drop
    tcp dport 8443 update @recent { tcp sport }
  }
}
"""
LOSE_THE_FIRST_KEEP_ALIVE = """table inet lossy {
  set recent { type inet_service; flags dynamic, timeout; timeout 2s; }
  chain in {
    type filter hook input priority 0
    tcp sport 8443 tcp flags == ack tcp dport != @recent numgen inc mod 1000 == 0 drop
    tcp sport 8443 update @recent { tcp dport }
  }
}
"""
LOSE_RECORDS_AFTER_SILENCE = """table inet lossy {
  set recent { type inet_service; flags dynamic, timeout; timeout 2s; }
  set hit { type inet_service; flags dynamic, timeout; timeout 1s; }
  chain in {
    type filter hook input priority 0
    tcp sport 8443 tcp flags & psh == psh tcp dport != @recent add @hit { tcp dport }
    tcp sport 8443 update @recent { tcp dport }
    tcp sport 8443 tcp flags & psh == psh tcp dport @hit drop
  }
}
"""


def keep_alive_learned(operator, surveyed, folder, settings, loss):
    lab, profile = operator.lab, shutil.copy(surveyed, folder / "new")
    with operator.serving(f"listen 8443 ssl http2 so_keepalive={settings}; keepalive_timeout 7s;",
                          folder / "log"):
        lab.output("operator", ["nft", "-f", "-"], loss)
        try:
            operator.ctl("profile", "probe", profile, "--address", lab.plan.sites[0].ipv4,
                         "--port", 8443)
        finally:
            lab.output("operator", "nft delete table inet lossy".split())
    return keep_alive_in(profile)


def test_a_lost_ack_does_not_shorten_the_keep_alive_that_a_probe_learns(operator, surveyed,
                                                                        tmp_path):
    assert keep_alive_learned(operator, surveyed, tmp_path, "4:1:9", LOSE_AN_ACK_AFTER_SILENCE) >= 4


@pytest.mark.parametrize("settings", ["3:3:9", "3:60:9"], ids=["repeated", "not repeated"])
def test_a_lost_keep_alive_is_not_taken_for_a_later_one_or_none(operator, surveyed, tmp_path,
                                                                settings):
    learned = keep_alive_learned(operator, surveyed, tmp_path, settings, LOSE_THE_FIRST_KEEP_ALIVE)
    assert 3 <= learned < 6


def test_a_fin_behind_lost_records_is_not_taken_for_a_keep_alive(operator, surveyed, tmp_path):
    assert keep_alive_learned(operator, surveyed, tmp_path, "off", LOSE_RECORDS_AFTER_SILENCE) == 0


def test_a_site_that_sends_as_neither_cubic_nor_bbr_does_is_not_listed(operator, tmp_path):
    control, cause = "reno", "keeps 5 segments of 10"
    site, name = operator.lab.plan.sites[0], operator.names[0]
    profile = shutil.copy(operator.folder / operator.listed()[name]["profile"], tmp_path / "new")
    with congestion_control(operator.lab, control):
        assert cause in operator.ctl("decoy", "check", name, ok=False)
        assert cause in operator.ctl("profile", "probe", profile, ok=False)
        operator.resolve(operator.names[1], operator.lab.plan.sites[1].ipv6)
        said = operator.ctl("decoy", "survey", *operator.names[:2], *QUICK, ok=False)
    assert f"at {site.ipv4}, " in said and cause in said
    assert set(operator.listed()) == set(operator.names) - {name}


def test_a_site_with_bbr_at_only_one_address_is_not_listed(operator, tmp_path):
    name, cause = operator.names[0], "its addresses differ in their congestion control"
    profile = shutil.copy(operator.folder / operator.listed()[name]["profile"], tmp_path / "new")
    with congestion_control(operator.lab, "bbr"):
        assert cause in operator.ctl("decoy", "check", name, ok=False)
        assert cause in operator.ctl("profile", "probe", profile, ok=False)
        operator.resolve(operator.names[1], operator.lab.plan.sites[1].ipv6)
        assert cause in operator.ctl("decoy", "survey", *operator.names[:2], *QUICK, ok=False)
    assert set(operator.listed()) == set(operator.names) - {name}


def test_a_site_that_turns_to_bbr_is_learned_again(operator):
    site, name = operator.lab.plan.sites[0], operator.names[0]
    operator.resolve(name, site.ipv4)
    with congestion_control(operator.lab, "bbr"):
        assert "its listed profile is for CUBIC" in operator.ctl("decoy", "check", name, ok=False)
        assert "it sends as BBR does now" in operator.ctl("decoy", "survey", name, *QUICK)
        operator.ctl("decoy", "check", name)
    said = operator.ctl("set", name, "addresses", site.ipv6, ok=False)
    assert "its profile is for BBR, and it sends as CUBIC does" in said


@pytest.mark.parametrize("window, curve", [(16, "auto"), (16, "secp521r1"), (10, "secp521r1")])
def test_a_probe_learns_a_servers_initial_window(operator, tmp_path, window, curve):
    """For the second curve, the server asks for another hello."""
    site, name = operator.lab.plan.sites[0], operator.names[0]
    profile = shutil.copy(operator.folder / operator.listed()[name]["profile"], tmp_path / "new")
    stock = (operator.lab.dir / "sites/docs/nginx.conf").read_text()
    operator.load(stock.replace("http {", f"http {{ ssl_ecdh_curve {curve};"))
    try:
        with congestion_control(operator.lab, "cubic", "initcwnd", window):
            operator.ctl("profile", "probe", profile, "--address", site.ipv4, "--seconds", 1)
        hellos = operator.lab.output("operator", ["curl", "-svo", os.devnull, "--stderr", "-",
                                                  f"https://{name}/"]).count("Client hello")
    finally:
        operator.load(stock)
    learned = int.from_bytes(zlib.decompress(profile.read_bytes()[21:])[1:3], "big")
    assert (learned, hellos) == (window, 1 if curve == "auto" else 2)


def test_an_address_is_tried_when_it_is_listed_by_hand(operator):
    site, name = operator.lab.plan.sites[0], operator.names[0]
    add = ("decoy", "add", name, "--profile", operator.listed()[name]["profile"], "--address")
    operator.ctl("decoy", "remove", name)
    with congestion_control(operator.lab, "reno"):
        operator.ctl("decoy", "check", name, ok=False)
        assert "keeps 5 segments of 10" in operator.ctl(*add, *site.addresses, ok=False)
        operator.ctl(*add, site.ipv6)
    assert operator.listed()[name]["addresses"] == [site.ipv6]


def test_no_way_lists_a_site_that_sets_df_at_no_address(operator: Operator, tmp_path: Path) -> None:
    fresh, site, name = Operator(operator.lab, tmp_path), operator.lab.plan.sites[0], "docs.example"
    profile = shutil.copy(operator.folder / operator.listed()[name]["profile"], tmp_path / "new")
    add = ("decoy", "add", name, "--profile", profile, "--address")
    fresh.start()
    fresh.resolve(name, site.ipv4)
    # Linux sets no DF on a route whose MTU is locked.
    with congestion_control(fresh.lab, "cubic", "mtu", "lock", 1500):
        assert "DF bit" in fresh.ctl(*add, site.ipv4, ok=False)
        fresh.ctl("decoy", "check", name, ok=False)
        fresh.ctl("decoy", "survey", name, *QUICK, ok=False)
        fresh.ctl("profile", "probe", profile, "--seconds", 1)
        assert "DF bit" in fresh.ctl(*add, site.ipv4, ok=False), "none of those was a pass"
        fresh.ctl(*add, *site.addresses)


@pytest.mark.parametrize("reordering", [4, 12])
@pytest.mark.parametrize("control, said", [("cubic", "it sends as CUBIC does"),
                                           ("bbr", "it sends as BBR does"),
                                           ("reno", "keeps 5 segments of 10")])
def test_a_server_that_remembers_reordering_is_judged_alike(operator, control, said, reordering):
    """Linux keeps what it has seen of a client's path, and is then slow to call a segment lost."""
    lab, site = operator.lab, operator.lab.plan.sites[0]
    forget = "ip tcp_metrics flush all".split()
    with congestion_control(lab, control, "reordering", reordering):
        lab.output("docs", forget)
        # Only a connection that has ended makes the server note the route's value.
        lab.output("operator", ["curl", "-4so", os.devnull, f"https://{operator.names[0]}/"])
        wait_until(lambda: f"reordering {reordering}" in lab.output("docs", forget[:2]), "its note")
        try:
            assert said in operator.ctl("decoy", "check", operator.names[0], "--address", site.ipv4,
                                        ok=control == "cubic")
        finally:
            lab.output("docs", forget)


def test_a_profile_keeps_only_paths_that_a_logged_out_visitor_finds(operator, tmp_path):
    lab, name, log = operator.lab, operator.names[0], tmp_path / "log"
    keys, profile, public = tmp_path / "keys", tmp_path / "profile", tmp_path / "public"
    # A link, a script, and a picture that only a style names.
    found = ["/", "/about.html", "/_static/doctools.js", "/_static/file.png"]

    def visit(path):
        lab.output("operator", ["env", f"SSLKEYLOGFILE={keys}", "curl", "-so", os.devnull,
                                f"https://{name}{path}"])

    def probe(secret_visits, ok=True):
        recorder = Recorder(lab, "operator", tmp_path / "visits.pcap", interface="eth0")
        in_parallel(visit, ["/my-invitation"] * secret_visits + found * 7, 4)
        recorder.stop()
        operator.ctl("profile", "learn", "--capture", recorder.path, "--keylog", keys,
                     "--host", name, "--out", profile)
        assert "/my-invitation" in operator.ctl("profile", "show", profile, "--paths")
        with operator.serving(f"location = /robots.txt {{ alias {robots}; }}", log):
            return operator.ctl("profile", "probe", profile, "--seconds", 1, "--pause", 0, ok=ok)

    # Nothing else is open to robots, which keeps the search short.
    (robots := lab.dir / "sites/docs/robots").write_text(
        "User-agent: *\nDisallow: /\nAllow: /$\nAllow: /*.css\nAllow: /my")
    probe(1)
    assert operator.ctl("profile", "show", profile, "--paths").split() == sorted(found)
    assert b"invitation" not in zlib.decompress(profile.read_bytes()[21:])
    assert "invitation" not in log.read_text()
    assert "such as /my-invitation" in probe(6, ok=False)
    public.write_text("/my-invitation\r\n")
    operator.ctl("profile", "probe", profile, "--seconds", 1, "--pause", 0, "--public", public)
    assert "/my-invitation" in operator.ctl("profile", "show", profile, "--paths")


def test_a_probe_does_not_wait_for_the_end_of_an_event_stream(operator, tmp_path):
    lab, name = operator.lab, operator.names[0]
    keys, profile, public = tmp_path / "keys", tmp_path / "profile", tmp_path / "public"
    (events := lab.dir / "sites/docs/events").write_bytes(os.urandom(10_000_000))
    public.write_text("/events\n")
    visit = f"SSLKEYLOGFILE={keys} curl -sN https://{name}/events | head -c 1 >/dev/null"
    with operator.serving(f"location = /events {{ alias {events}; limit_rate 2000; }}",
                          tmp_path / "log"):
        recorder = Recorder(lab, "operator", tmp_path / "visits.pcap", interface="eth0")
        # The last one may not have ended when the capture does.
        lab.output("operator", ["sh", "-c", "; ".join([visit] * 3)])
        recorder.stop()
        operator.ctl("profile", "learn", "--capture", recorder.path, "--keylog", keys,
                     "--host", name, "--out", profile)
        learned = profile.read_bytes()
        lab.output("operator", ["timeout", 200, BIN / "refractctl", "--fleet",
                                operator.folder / "fleet.toml", "profile", "probe", profile,
                                "--seconds", 1, "--pause", 0, "--public", public])
    assert profile.read_bytes() != learned
