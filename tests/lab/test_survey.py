"""From host names to listed decoys, and what a later survey notices."""

import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import tomllib
import zlib
from contextlib import contextmanager, suppress
from pathlib import Path
from unittest import mock

import pytest

from lab import links, network, session, wiring
from lab.capture import Recorder
from lab.plan import Options
from lab.runtime import BIN, in_parallel, run, wait_until

OPTIONS = Options(relays=1, clients=1, decoys=("docs",), catalogue=4, product=False)
QUICK = ["--visits", 20, "--pause", 0, "--seconds", 1]


class Operator:
    def __init__(self, lab, folder):
        self.lab, self.folder = lab, folder
        self.names = [network.server_name(site) for site in lab.plan.sites]
        self.hosts = network.ETC / lab.namespace(lab.plan.operator) / "hosts"

    def ctl(self, *words, ok=True):
        done = self.lab.run("operator", [BIN / "refractctl", *words], cwd=self.folder,
                            capture_output=True, text=True)
        assert (done.returncode == 0) == ok, done.stdout + done.stderr
        return done.stdout + done.stderr

    def start(self):
        self.ctl("init")
        self.ctl("set", "station", "persona", "libcurl")
        self.ctl("set", "station", "roots", self.lab.ca_file)

    def listed(self):
        decoys = tomllib.loads((self.folder / "fleet.toml").read_text()).get("decoy", [])
        return {decoy["name"]: decoy for decoy in decoys if not decoy.get("unlisted")}

    def resolve(self, name, *addresses):
        lines = [line for line in self.hosts.read_text().splitlines() if line.split()[1] != name]
        self.hosts.write_text("\n".join([*lines, *(f"{at} {name}" for at in addresses), ""]))

    def lookups(self, sources):
        """No name server answers the operator, so with `dns` a name that has no address fails."""
        self.hosts.with_name("nsswitch.conf").write_text(f"passwd: files\nhosts: {sources}\n")
        self.hosts.with_name("resolv.conf").write_text("nameserver 127.0.0.1\n")

    @contextmanager
    def serving(self, settings, log):
        """Adds to the server's settings for a while, and logs each request's method and path."""
        config = self.lab.dir / "sites/docs/nginx.conf"
        stock = config.read_text()
        log.write_text("")
        self.load(re.sub(r"(root /\S+;)", lambda root: f"{root[1]} {settings}", stock).replace(
            "access_log off;", f"log_format ours '$request_method $uri'; access_log {log} ours;"))
        try:
            yield
        finally:
            self.load(stock)

    def load(self, config):
        """Ends the old workers, which would wait for the connections that an outage left open."""
        old = set(self.workers())
        (self.lab.dir / "sites/docs/nginx.conf").write_text(config)
        os.kill(self.lab.pid("docs", "server"), signal.SIGHUP)
        wait_until(lambda: set(self.workers()) - old, "the server's new workers")
        for worker in old & set(self.workers()):
            with suppress(ProcessLookupError):
                os.kill(int(worker), signal.SIGTERM)
        wait_until(lambda: not old & set(self.workers()), "the server's reload")

    def workers(self):
        server = self.lab.pid("docs", "server")
        return run(["ps", "--ppid", server, "-o", "pid="]).split()

    def copy(self, folder):
        return Operator(self.lab, shutil.copytree(self.folder, folder / "copy"))

    def outdate(self, name):
        record = self.folder / f"surveys/{name}.json"
        record.write_text(json.dumps(json.loads(record.read_text()) | {"traits": "others"}))

    def serve(self, name, root):
        config = self.lab.dir / "sites/docs/nginx.conf"
        choice = rf"set $own \1; if ($host = {name}) {{ set $own {root}; }} root $own;"
        self.load(re.sub(r"root (/\S+);", choice, config.read_text()))


@pytest.fixture(scope="module")
def lab():
    with session.running("survey", OPTIONS) as running:
        Operator(running, None).lookups("files")
        yield running


@pytest.fixture(scope="module")
def first_survey(lab, tmp_path_factory):
    """An operator who has listed every site from an untidy file, and what the survey said."""
    ours = Operator(lab, tmp_path_factory.mktemp("survey"))
    ours.start()
    first, *others = sorted(ours.names, reverse=True)
    lines = ["\ufeff# ours", "rank,site", f"1.0,HTTPS://{first.upper()}/",
             ", ".join(["#N/A", *others]), first, "blocked.example"]
    (ours.folder / "names").write_text("\r\n".join(lines))
    said = ours.ctl("decoy", "survey", "--file", "names", *QUICK, ok=False)
    ours.ctl("bundle")
    return ours, said


@pytest.fixture
def operator(first_survey, tmp_path_factory):
    """A test may change its folder, and how names resolve."""
    ours = first_survey[0].copy(tmp_path_factory.mktemp("operator"))
    hosts = ours.hosts.read_text()
    yield ours
    ours.hosts.write_text(hosts)
    ours.lookups("files")


def test_a_file_of_names_is_listed_and_a_bad_one_is_named(first_survey):
    operator, said = first_survey
    assert said.count("good for") == 4 and "refused    blocked.example" in said
    assert 'Left out 4 number(s) or word(s) with no dot, such as "rank"' in said
    assert "1 of 5 sites" in said
    assert list(operator.listed()) == sorted(operator.names, reverse=True)


@pytest.mark.parametrize("word", ["localhost", "12", "198.19.4.15"])
def test_only_a_sites_name_is_surveyed(operator, word):
    said = operator.ctl("decoy", "survey", word, *QUICK, ok=False)
    assert f'"{word}" is not a site\'s host name' in said and "Surveying" not in said


def test_a_failed_lookup_is_no_move(operator):
    before, site = operator.listed(), operator.lab.plan.sites[0]
    name = operator.names[0]
    assert len(before[name]["addresses"]) == 2
    operator.resolve(name, site.ipv4)
    operator.lookups("files dns")
    said = operator.ctl("decoy", "survey", name, *QUICK)
    assert f"unchanged  {name}" in said and operator.listed() == before


def test_a_site_of_one_family_stays_listed_when_we_have_no_route_to_it(operator, tmp_path):
    other, site, name = operator.copy(tmp_path), operator.lab.plan.sites[0], operator.names[0]
    other.ctl("set", name, "addresses", site.ipv6)
    other.resolve(name, site.ipv6)
    other.lab.output("operator", ["ip", "-6", "route", "add", "unreachable", site.ipv6])
    try:
        said = other.lab.run("operator", [BIN / "refractctl", "decoy", "survey", *QUICK],
                             cwd=other.folder, capture_output=True, text=True)
    finally:
        other.lab.output("operator", ["ip", "-6", "route", "del", "unreachable", site.ipv6])
    assert name in other.listed()
    assert said.returncode == 1 and "no route" in said.stdout


@contextmanager
def ipv6_outage(operator, answer):
    """Its routes stay, as when the fault is a hop away."""
    chain = f"type filter hook output priority 0; tcp dport 443 {answer};"
    operator.lab.output("operator", ["nft", "-f", "-"],
                        f"table ip6 outage {{ chain out {{ {chain} }}; }}")
    try:
        yield
    finally:
        operator.lab.output("operator", "nft delete table ip6 outage".split())


@pytest.mark.parametrize("answer", ["reject with icmpv6 no-route", "reject with tcp reset"])
def test_an_outage_of_one_family_on_our_way_takes_no_address_away(operator, tmp_path, answer):
    other, before = operator.copy(tmp_path), operator.listed()
    site, name = other.lab.plan.sites[0], other.names[0]
    with ipv6_outage(other, answer):
        assert f"warning    {name}: cannot connect to [{site.ipv6}]" in other.ctl(
            "decoy", "survey", name, *QUICK)
        assert other.listed() == before
        other.resolve(name, site.ipv4, other.lab.plan.origin.ipv6)
        other.ctl("decoy", "survey", name, *QUICK)
    assert other.listed() == before


@pytest.mark.parametrize("order", ["set {} unlisted true", "decoy remove {}"])
def test_a_site_that_users_hold_is_listed_again_in_such_an_outage(operator, tmp_path, order):
    other, name = operator.copy(tmp_path), operator.names[0]
    other.ctl(*order.format(name).split())
    with ipv6_outage(other, "reject with icmpv6 no-route"):
        other.ctl("decoy", "survey", name, *QUICK)
    assert other.listed()[name]["addresses"] == operator.listed()[name]["addresses"]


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
    """By docs/cover.md and docs/tcp.md: the habits come first behind the head."""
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


def test_a_site_stays_listed_when_nothing_comes_back_from_it(operator, tmp_path):
    other, before = operator.copy(tmp_path), operator.listed()
    site, name = other.lab.plan.sites[0], other.names[0]
    other.resolve(name, site.ipv6)
    with ipv6_outage(other, "drop"):
        assert "could not judge 1 site" in other.ctl("decoy", "survey", *QUICK, ok=False)
    assert other.listed() == before


@pytest.mark.parametrize("fault", ["tcp flags syn", "tcp flags & psh == psh",
                                   # The checks send six hellos, and the crawler the seventh.
                                   "tcp flags syn numgen inc mod 99 >= 6", "no such name"])
def test_a_fault_that_any_box_on_our_way_could_make_unlists_no_site(operator, tmp_path, fault):
    other, before = operator.copy(tmp_path), operator.listed()
    site, name = other.lab.plan.sites[0], other.names[0]
    for record in other.folder.glob("surveys/*"):
        if record.stem not in other.names[:2]:
            record.unlink()
    other.resolve(name, *([site.ipv6] if "tcp" in fault else []))
    other.resolve(other.names[1], other.lab.plan.sites[1].ipv4)
    with ipv6_outage(other, f"{fault if 'tcp' in fault else ''} reject with tcp reset"):
        said = other.ctl("decoy", "survey", *QUICK, ok=False)
    assert "could not judge 1 site" in said and other.listed()[name] == before[name]


@contextmanager
def slow_way(operator, site):
    whole = wiring.internet

    def slowed(plan, conditions):
        table = whole(plan, conditions)
        table["links"][f"{site.name}>operator/0"].update(mbit_s=5, buffer_ms=100)
        return table

    try:
        with mock.patch.object(wiring, "internet", slowed), links.changing(operator.lab):
            pass
        yield
    finally:
        with links.changing(operator.lab):
            pass


def test_pauses_that_look_like_bbrs_unlist_no_site_and_list_none(operator, tmp_path):
    other, name, before = operator.copy(tmp_path), operator.names[0], operator.listed()
    new = Operator(operator.lab, tmp_path)
    new.start()
    other.outdate(name)
    with slow_way(other, other.lab.plan.sites[0]):
        said = other.ctl("decoy", "survey", *QUICK, ok=False)
        assert "BBR" in new.ctl("decoy", "survey", name, *QUICK, ok=False)
    assert "BBR" in said and "could not judge 1 site" in said
    assert other.listed() == before and not new.listed()


@contextmanager
def congestion_control(lab, name):
    route = lab.output("docs", "ip route show default".split()).split()
    lab.output("docs", ["ip", "route", "change", *(name if word == "cubic" else word
                                                   for word in route)])
    try:
        yield
    finally:
        lab.output("docs", ["ip", "route", "change", *route])


@pytest.mark.parametrize("control, cause", [("bbr", "it paces its segments"),
                                            ("reno", "keeps 5 segments of 10")])
def test_a_site_that_does_not_send_as_cubic_does_is_not_listed(operator, tmp_path, control, cause):
    site, name = operator.lab.plan.sites[0], operator.names[0]
    profile = shutil.copy(operator.folder / operator.listed()[name]["profile"], tmp_path / "new")
    with congestion_control(operator.lab, control):
        assert cause in operator.ctl("decoy", "check", name, ok=False)
        assert cause in operator.ctl("profile", "probe", profile, ok=False)
        operator.resolve(operator.names[1], operator.lab.plan.sites[1].ipv6)
        said = operator.ctl("decoy", "survey", *operator.names[:2], *QUICK, ok=False)
    assert f"at {site.ipv4}, " in said and cause in said
    assert set(operator.listed()) == set(operator.names) - {name}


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


def test_an_address_without_df_is_named_and_stays_listed(operator, tmp_path):
    ours, site, name = operator.copy(tmp_path), operator.lab.plan.sites[0], operator.names[0]
    cause, before = "it sends data without the DF bit", ours.listed()
    assert "DF" not in ours.ctl("decoy", "check", name)
    # Linux sets no DF on a route whose MTU is locked.
    route = ours.lab.output("docs", "ip route show default".split()).split()
    ours.lab.output("docs", ["ip", "route", "change", *route, "mtu", "lock", 1500])
    try:
        said = ours.ctl("decoy", "check", name)
        assert f"{site.ipv4}:443: {cause}" in said and f"\n{name} is fine" in said
        assert cause in ours.ctl("decoy", "check", name, "--address", site.ipv4, ok=False)
        assert f"at {site.ipv4}, {cause}" in ours.ctl("decoy", "survey", name, *QUICK)
        assert ours.listed() == before
        ours.resolve(name, site.ipv4)
        assert f"at {site.ipv4}, {cause}" in ours.ctl("decoy", "survey", name, *QUICK)
        assert ours.listed()[name]["addresses"] == [site.ipv4]
        fresh = Operator(ours.lab, tmp_path)
        fresh.ctl("init")
        fresh.ctl("set", "station", "persona", "libcurl")
        fresh.ctl("set", "station", "roots", fresh.lab.ca_file)
        assert f"at {site.ipv4}, {cause}" in fresh.ctl("decoy", "survey", name, *QUICK, ok=False)
    finally:
        ours.lab.output("docs", ["ip", "route", "change", *route])


def closed_to_robots(*names):
    rules = (rf'if ($host = {name}) {{ return 200 "User-agent: *\nDisallow: /\n"; }}'
             for name in names)
    return f"location = /robots.txt {{ {' '.join(rules)} }}"


@pytest.mark.parametrize("status", [429, 503])
def test_a_sites_refusal_of_the_crawler_does_not_unlist_it(operator, tmp_path, status):
    other, name, before = operator.copy(tmp_path), operator.names[0], operator.listed()
    with other.serving(f"if ($host = {name}) {{ return {status}; }}", tmp_path / "log"):
        said = other.ctl("decoy", "survey", *other.names[:2], *QUICK, ok=False)
    assert f"status {status}" in said and other.listed() == before


NOTICE = 'default_type text/html; return 200 "<p>Back soon</p>";'


@pytest.mark.parametrize("settings", [
    pytest.param("location = /robots.txt { return 429; }", id="robots"),
    pytest.param(r"location ~ ^/(?!index).+\.html$ { return 503; }", id="crawl"),
    pytest.param("if ($http_user_agent ~ ^Mozilla) { return 429; }", id="visits"),
    pytest.param(f"add_header Set-Cookie id={'x' * 300}; {NOTICE}", id="notice"),
    pytest.param("if ($host = NAME) { return 200 soon; }", id="notice without cookies")])
def test_a_passing_state_is_not_taken_for_the_site(operator, tmp_path, settings):
    other, name, before = operator.copy(tmp_path), operator.names[0], operator.listed()
    other.outdate(name)
    with other.serving(settings.replace("NAME", name), tmp_path / "log"):
        said = other.ctl("decoy", "survey", *other.names[:2], *QUICK, ok=False)
    assert other.listed() == before and "left as they were" in said


def test_a_notice_that_goes_up_after_the_crawl_is_not_learned(operator, tmp_path):
    other, name, before = operator.copy(tmp_path), operator.names[0], operator.listed()
    other.outdate(name)
    # The first visitor's request opens this log, and so makes the file.
    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o777)
        with other.serving(
                f"location / {{ if ($http_user_agent ~ ^Mozilla) {{ access_log {folder}/$scheme; }}"
                f" }} if (-f {folder}/https) {{ return 200 soon; }}", tmp_path / "log"):
            said = other.ctl("decoy", "survey", name, *QUICK, ok=False)
    assert other.listed() == before and "left as they were" in said


def test_a_notice_does_not_unlist_a_site_of_one_small_page(operator, tmp_path):
    other, name = operator.copy(tmp_path), operator.names[0]
    record = other.folder / f"surveys/{name}.json"
    record.write_text(json.dumps(json.loads(record.read_text())
                                 | {"sizes": {f"https://{name}/": 2 * len("soon")}}))
    with other.serving(f"if ($host = {name}) {{ return 200 soon; }}", tmp_path / "log"):
        other.lab.run("operator", [BIN / "refractctl", "decoy", "survey", *other.names[:2], *QUICK],
                      cwd=other.folder)
    assert name in other.listed()


def test_a_page_that_always_fails_does_not_keep_a_site_unlisted(operator, tmp_path):
    other, name = operator.copy(tmp_path), operator.names[0]
    other.ctl("set", name, "unlisted", "true")
    with other.serving("location = /download.html { return 500; }", tmp_path / "log"):
        other.ctl("decoy", "survey", name, *QUICK)
    assert "GET /download.html" in (tmp_path / "log").read_text() and name in other.listed()


@pytest.mark.parametrize("status", [200, 500])
def test_a_site_is_followed_though_it_has_gained_small_or_broken_pages(operator, tmp_path, status):
    other, name = operator.copy(tmp_path), operator.names[0]
    was, now = other.lab.plan.sites[:2]
    other.outdate(name)
    links = "".join(f"<a href=/about/{i}>x</a>" for i in range(5))
    other.resolve(name, now.ipv4)
    with other.serving(f"sub_filter <body> '<body>{links}'; "
                       f"location /about/ {{ return {status} small; }}", tmp_path / "log"):
        other.ctl("decoy", "survey", name, *QUICK)
    assert "GET /about/4" in (tmp_path / "log").read_text()
    assert other.listed()[name]["addresses"] == [now.ipv4]
    old, new = ((at.folder / at.listed()[name]["profile"]).read_bytes() for at in (operator, other))
    assert new != old


def test_a_site_that_was_rebuilt_small_and_without_cookies_is_unlisted(operator, tmp_path):
    other, name = operator.copy(tmp_path), operator.names[0]
    with other.serving(f"if ($host = {name}) {{ return 200 rebuilt; }}", tmp_path / "log"):
        # For three days it passes for a notice, and only its addresses are followed.
        other.resolve(name, elsewhere := other.lab.plan.sites[1].ipv4)
        for _ in range(2):
            assert f"put off    {name}" in other.ctl("decoy", "survey", name, *QUICK, ok=False)
            assert other.listed()[name]["addresses"] == [elsewhere]
            record = other.folder / f"surveys/{name}.json"
            kept = json.loads(record.read_text())
            record.write_text(json.dumps(kept | {"doubted": kept["doubted"] - 37 * 3600}))
        other.ctl("decoy", "survey", *QUICK)
    assert set(other.listed()) == set(operator.names) - {name}


def test_a_site_that_opens_only_its_front_page_stays_listed(operator, tmp_path):
    other, name, log = operator.copy(tmp_path), operator.names[0], tmp_path / "log"
    (robots := other.lab.dir / "sites/docs/robots").write_text(
        "User-agent: *\nDisallow: /\nAllow: /$\n")
    with other.serving(f"location = /robots.txt {{ alias {robots}; }}", log):
        assert f"relearned  {name}" in other.ctl("decoy", "survey", name, *QUICK)
    assert set(log.read_text().splitlines()) == {"GET /robots.txt", "GET /index.html"}


def test_every_kind_of_failure_counts_towards_the_fault_being_ours(operator, tmp_path):
    other, before = operator.copy(tmp_path), operator.listed()
    closed, unknown, _ = names = other.names[:3]
    other.resolve(unknown)
    with other.serving(closed_to_robots(closed), tmp_path / "log"):
        said = other.ctl("decoy", "survey", *names, *QUICK, ok=False)
    assert "none was unlisted" in said and other.listed() == before


def test_a_site_that_was_unlisted_comes_back_as_it_was(operator, tmp_path):
    name = operator.names[-1]
    operator.ctl("set", name, "max_flows", 500)
    before = operator.listed()
    with operator.serving(closed_to_robots(name), tmp_path / "log"):
        operator.ctl("decoy", "survey", *QUICK)
    assert name not in operator.listed()
    operator.ctl("decoy", "survey", *QUICK)
    after = operator.listed()
    assert not after[name].pop("unlisted", False)
    assert list(after.items()) == list(before.items())


def test_a_survey_leaves_alone_what_was_changed_meanwhile(operator, tmp_path):
    other = operator.copy(tmp_path)
    removed, added = other.names[:2]
    profile = other.folder / other.listed()[added]["profile"]
    for name in (removed, added):
        other.outdate(name)
    command = other.lab.command("operator", [BIN / "refractctl", "decoy", "survey", *QUICK])
    with subprocess.Popen(command, cwd=other.folder, stdout=subprocess.PIPE, text=True) as survey:
        assert "Surveying" in survey.stdout.readline()
        survey.send_signal(signal.SIGSTOP)
        try:
            other.ctl("decoy", "remove", removed)
            other.ctl("decoy", "add", added, "--address", "192.0.2.1", "--profile", profile)
            ordered = other.listed()
        finally:
            survey.send_signal(signal.SIGCONT)
        survey.communicate()
    assert other.listed() == ordered
    assert {path.stem for path in other.folder.glob("surveys/*")} == set(other.names[2:])


def test_a_site_stays_listed_when_our_own_visits_fail(operator, tmp_path, monkeypatch):
    other, before = operator.copy(tmp_path), operator.listed()
    other.outdate(other.names[0])
    monkeypatch.setenv("TMPDIR", str(tmp_path / "missing"))
    assert "left as they were" in other.ctl("decoy", "survey", *QUICK, ok=False)
    assert other.listed() == before


def test_no_site_is_unlisted_that_no_survey_would_list_again(operator, tmp_path):
    other, name = operator.copy(tmp_path), operator.names[0]
    decoy = other.listed()[name]
    other.ctl("decoy", "add", name, "--address", *decoy["addresses"], "--profile", decoy["profile"])
    with other.serving(closed_to_robots(name), tmp_path / "log"):
        other.ctl("decoy", "survey", *other.names, *QUICK, ok=False)
    assert name in other.listed()


def test_the_daily_survey_keeps_each_sites_options(operator, tmp_path):
    other, name = operator.copy(tmp_path), operator.names[0]
    other.outdate(name)
    assert "20 visits" in other.ctl("decoy", "survey")


@pytest.mark.parametrize("robots", ["return 301 /closed;", "return 503;", "rewrite ^ /closed;"])
def test_every_survey_obeys_robots_txt(operator, tmp_path, robots):
    other, log = operator.copy(tmp_path), tmp_path / "log"
    with other.serving(f"location = /robots.txt {{ {robots} }} location = /closed "
                       r'{ return 200 "User-agent: *\nDisallow: /\n"; }', log):
        assert "its robots.txt" in other.ctl("decoy", "survey", *QUICK, ok=False)
    assert set(log.read_text().splitlines()) <= {"GET /robots.txt", "GET /closed"}


@pytest.fixture(params=[True, False])
def filter_loads(request, monkeypatch):
    """On a busy machine Chromium can open a page before it has read an extension's rules."""
    with tempfile.TemporaryDirectory() as folder:
        if not request.param:
            os.chmod(folder, 0o755)
            wrapper, real = Path(folder, "chromium"), shutil.which("chromium")
            wrapper.write_text(f'#!/bin/sh\nexec {real} --disable-extensions "$@"')
            wrapper.chmod(0o755)
            monkeypatch.setenv("PATH", folder, prepend=":")
        yield request.param


def test_a_pages_scripts_send_only_get(operator, tmp_path, filter_loads):
    fresh, log = Operator(operator.lab, tmp_path), tmp_path / "log"
    fresh.ctl("init")
    fresh.ctl("set", "station", "roots", fresh.lab.ca_file)
    page = ("<script>fetch('/post', {method: 'POST', body: 'x'}); navigator.sendBeacon('/beacon');"
            "fetch('/get')</script><img src=/none>")
    with fresh.serving("rewrite ^/$ /page; location = /page "
                       f'{{ default_type text/html; return 200 "{page}"; }}', log):
        fresh.lab.run("operator", [BIN / "refractctl", "decoy", "survey", fresh.names[0], *QUICK],
                      cwd=tmp_path)
    requests = log.read_text().splitlines()
    assert {line.split()[0] for line in requests} == {"GET"}
    assert ("GET /get" in requests) == filter_loads


@pytest.mark.parametrize("by_name", [True, False])
def test_a_profile_with_another_method_is_learned_anew(operator, by_name):
    """As a survey of 0.3.0 could leave it."""
    name = operator.names[0]
    stored = (operator.folder / operator.listed()[name]["profile"]).read_bytes()
    body = zlib.decompress(stored[21:]).replace(b"GET /", b"PUT /", 1)
    (operator.folder / "old.profile").write_bytes(stored[:21] + zlib.compress(body))
    operator.ctl("set", name, "profile", "old.profile")
    survey = ["decoy", "survey", *[name] * by_name, *QUICK]
    assert f"relearned  {name}: its profile held requests other than GET" in operator.ctl(*survey)
    assert f"unchanged  {name}" in operator.ctl(*survey)


def test_a_later_survey_changes_only_what_has_changed(operator, tmp_path):
    same, moved, changed, gone = operator.names
    before = operator.listed()
    elsewhere = operator.lab.plan.sites[0].ipv4
    operator.resolve(moved, elsewhere)
    with operator.serving(closed_to_robots(gone), tmp_path / "log"):
        operator.serve(changed, "/usr/share/doc/python3/html/tutorial")
        said = operator.ctl("decoy", "survey", *QUICK)
    after = operator.listed()
    assert after[same] == before[same] and f"unchanged  {same}" in said
    assert after[moved] == before[moved] | {"addresses": [elsewhere]}
    assert after[changed]["earlier_profiles"] == [before[changed]["profile"]]
    assert gone not in after and gone not in operator.ctl("bundle", "show", "bundle.txt")


def test_nothing_is_unlisted_when_the_fault_may_be_ours(operator):
    before = operator.listed()
    for name in operator.names:
        operator.resolve(name, operator.lab.plan.origin.ipv4)
    assert "left as they were" in operator.ctl("decoy", "survey", *QUICK, ok=False)
    assert operator.listed() == before


def test_a_browser_that_distrusts_the_site_is_named_as_the_cause(operator, tmp_path):
    fresh = Operator(operator.lab, tmp_path)
    fresh.ctl("init")
    fresh.resolve(fresh.names[0], fresh.lab.plan.sites[0].ipv4)
    said = fresh.ctl("decoy", "survey", fresh.names[0], *QUICK, ok=False)
    assert "the visits as chromium failed" in said and "`roots`" in said
