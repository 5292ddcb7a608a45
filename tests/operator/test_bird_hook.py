"""The hook that ships, between real BIRDs. The test gives the warden's orders."""

import re
import signal
import subprocess
import time
from contextlib import contextmanager

import pytest

from bird_pair import FAR, HOOK, NEAR, PATIENCE, PREFIXES, address, pair_of_birds, settings_text
from lab.runtime import run, wait_until

ALL = {0, 1, 2}
BOTH = "nexthop via {1} nexthop via {0}"
STATIC_ROUTE = f"route {PREFIXES[FAR][4]} via {address(FAR, 0, 4)}"


@contextmanager
def ready(folder, edit=lambda text, side: text):
    with pair_of_birds(folder, edit) as pair:
        for family in (4, 6):
            pair.await_used(ALL, family)
        pair.start_hook()
        pair.await_ready()
        yield pair


@pytest.fixture
def pair(tmp_path):
    with ready(tmp_path) as running:
        yield running


def withdraw(pair, sessions):
    """The far router announces nothing over them, and they stay up."""
    pair.edit(FAR, rf"(protocol bgp {sessions} .*)export where source = RTS_STATIC",
              r"\1export none")


def test_no_order_and_no_restart_undoes_what_the_carrier_did_by_hand(pair):
    pair.birdc(NEAR, 'disable "tap2_*"')
    pair.config(NEAR).write_text(pair.config(NEAR).read_text() + "protocol static unfinished {")
    pair.start_hook()
    pair.await_answer("drain tap0", "closed up")
    for side in (NEAR, FAR):
        pair.await_used({1}, 6, side)
    pair.await_answer("open tap0", "open up")
    for side in (NEAR, FAR):
        pair.await_used({0, 1}, 6, side)
    assert len(re.findall(r"tap2_\d +BGP +--- +down", pair.birdc(NEAR, "show protocols"))) == 2


def test_a_link_stays_closed_whatever_bird_loads_and_opens_afterwards(pair):
    pair.await_answer("drain tap0", "closed up")
    for command in ("configure", "configure undo", "enable all"):
        pair.birdc(NEAR, command)
        pair.await_answer("status tap0", "closed up")
        assert pair.used() == {1, 2}
    pair.start_bird(NEAR)
    pair.await_answer("status tap0", "closed up")
    pair.await_used({1, 2})
    pair.await_answer("open tap0", "open up")
    pair.await_used(ALL)


@pytest.mark.parametrize("family, hops", [(4, "via {0}"), (4, "nhid 7"), (4, BOTH), (6, BOTH)])
def test_a_closed_link_that_a_route_crosses_is_not_called_closed(pair, family, hops):
    pair.ip(NEAR, f"nexthop add id 7 via {address(FAR, 0, 4)} dev eth0")
    pair.await_answer("drain tap0", "closed up")
    hops = hops.format(*(address(FAR, n, family) for n in (0, 1)))
    pair.ip(NEAR, f"-{family} route add {PREFIXES[FAR][family]} table 100 {hops}")
    assert not pair.order("status tap0").startswith("closed")
    pair.await_answer("status tap0", f"taken-back up .*{PREFIXES[FAR][family]}.* eth0.*")


def test_a_link_is_not_closed_whose_other_route_would_come_back_with_it(pair):
    pair.edit(NEAR, r"\Z", "protocol static spare { check link on; ipv4 { preference 1; };"
                           f" {STATIC_ROUTE}; }}\n")
    complaint = "the route of spare to 198.18.0.0/16 crosses eth0.*"
    pair.await_answer("status tap0", f"open up {complaint}")
    pair.ip(FAR, "link set eth0 down")
    pair.await_used({1, 2})
    pair.start_hook()
    pair.await_answer("hold tap0", f"open down {complaint}")
    pair.edit(NEAR, "protocol static spare.*", "")
    pair.ip(FAR, "link set eth0 up")
    pair.await_answer("status tap0", "open up")


@pytest.mark.parametrize("family", [4, 6])
def test_a_link_is_taken_back_for_a_family_that_no_open_link_brings(pair, family):
    pair.birdc(FAR, f"disable tap0_{10 - family}")
    pair.await_answer("drain tap0", "closed up")
    withdraw(pair, f"tap[12]_{family}")
    pair.await_used({0}, family)
    pair.await_answer("drain tap0", f"taken-back up no other link brings ipv{family} routes")


def test_a_family_that_no_link_brings_neither_stops_a_closing_nor_ends_it(pair):
    pair.birdc(FAR, "disable own6")
    pair.await_used(set(), 6)
    pair.await_answer("drain tap0", "closed up")
    time.sleep(12)  # The hook takes nothing back in BIRD's first 10 s.
    assert pair.used() == {1, 2} and "tap0 closed" in pair.include.read_text()
    pair.birdc(FAR, 'disable "tap2_*"')
    pair.await_answer("hold tap2", "closed down")


def test_a_link_is_taken_back_only_for_routes_that_the_carrier_accepts(pair):
    pair.settings.write_text(pair.settings.read_text().replace('"true"', '"net.len <= 48"'))
    pair.start_hook()
    pair.await_ready()
    pair.birdc(NEAR, "configure")
    pair.edit(FAR, r"\Z", "protocol static { ipv6; route 2001:db8:ff::/64 blackhole; }\n")
    pair.await_answer("drain tap0", "closed up")
    pair.birdc(FAR, "disable own6")
    pair.await_used(set(), 6)
    time.sleep(13)  # The hook takes nothing back in BIRD's first 10 s.
    assert pair.used() == {1, 2} and "tap0 closed" in pair.include.read_text()
    withdraw(pair, "tap[12]_6")
    pair.birdc(FAR, "enable own6")
    pair.await_used({0}, 6)


def test_a_take_back_restarts_a_session_without_route_refresh_only_twice(tmp_path):
    def edit(text, side):
        log = f'log "{tmp_path}/{side}.log" all;\n'
        return log + text.replace("connect delay time 1;",
                                  "connect delay time 3; enable route refresh off;")

    def restarts():
        return (tmp_path / f"{NEAR}.log").read_text().count("Restarting protocol tap0_4")

    with ready(tmp_path, edit) as pair:
        pair.await_answer("drain tap0", "closed up.*")
        wait_until(lambda: re.search(r"Import updates: +[1-9]", pair.birdc(
            NEAR, "show protocols all tap0_4")), "the neighbour's routes", PATIENCE)
        before = restarts()
        withdraw(pair, "tap[12]_4")
        pair.await_used({0})
        assert restarts() - before == 2


@pytest.mark.parametrize("side", [FAR, NEAR])
def test_an_igp_that_lists_a_links_own_subnet_does_not_keep_it_open(tmp_path, side):
    igp = ("protocol ospf v2 inner { tick 8; ipv4 { import all; };"
           ' area 0 { interface "eth*" { stub yes; }; }; }\n')

    def is_listed(network):
        return f"{network} " in pair.birdc(NEAR, "show route protocol inner")

    with ready(tmp_path, lambda text, router: text + igp * (router == NEAR)) as pair:
        wait_until(lambda: is_listed("198.19.64.0/24"), "OSPF", PATIENCE)
        pair.ip(side, "link set eth0 down")
        wait_until(lambda: not is_listed("198.19.64.0/24"), "OSPF", PATIENCE)
        assert is_listed(f"{address(NEAR, 0, 4)}/32") == (side == FAR)
        time.sleep(2)  # The survey has then seen it.
        pair.await_answer("status tap0", "open down.*")
        pair.await_answer("hold tap0", "closed down")


def test_a_port_that_loses_its_addresses_before_its_sessions_is_held(tmp_path):
    def in_one_as(text, _):
        return "protocol direct { ipv4; ipv6; }\n" + text.replace("as 65002", "as 65001").replace(
            "bfd on;", "hold time 12;")

    with pair_of_birds(tmp_path, in_one_as) as pair:
        for family in (4, 6):
            pair.await_used(ALL, family)
        pair.start_hook()
        pair.await_answer("status tap0", "open up( tap0_. has no BFD.*)?")
        pair.ip(NEAR, "address flush dev eth0")
        pair.await_answer("status tap0", "open down.*")
        pair.await_answer("hold tap0", "closed down.*")


def test_a_session_with_both_families_stays_closed_and_is_held_while_it_is_down(tmp_path):
    def one_session(text, side):
        for n in ALL:
            six = re.search(rf"protocol bgp tap{n}_6 .*(ipv6 {{.*}}; )}}\n", text)
            channel = six[1].replace("{", f"{{ next hop address {address(side, n, 6)};")
            text = re.sub(rf"(bgp tap{n}_4 .*)}}\n", rf"\1{channel}}}\n", text.replace(six[0], ""))
        return text

    with pair_of_birds(tmp_path, one_session) as pair:
        pair.settings.write_text(re.sub(r', "tap\d_6"', "", pair.settings.read_text()))
        pair.await_used(ALL, 6)
        pair.start_hook()
        pair.await_ready()
        pair.await_answer("drain tap0", "closed up")
        for n in (0, 1):
            pair.birdc(FAR, f"disable tap{n}_4")
        pair.await_answer("status tap0", "closed down.*")
        pair.await_answer("hold tap1", "closed down")
        pair.birdc(FAR, "enable tap0_4")
        pair.await_answer("status tap0", "closed up.*")
        pair.birdc(FAR, "disable tap2_4")
        for family in (4, 6):
            pair.await_used({0}, family)


def test_a_hook_that_could_not_save_a_closing_says_so_before_any_fault(pair):
    def mount(options):
        run(["nsenter", "-m", "-t", pair.hook.pid, "mount", "-o", options, pair.folder,
             pair.folder])

    pair.start_hook("unshare", "-m")
    pair.await_ready()
    mount("bind,ro")
    pair.await_answer("status tap0", "open up cannot write .*: Read-only file system")
    mount("remount,bind,rw")
    pair.await_ready()


def test_a_dead_links_stale_routes_are_dropped(tmp_path):
    lasting = "bfd graceful; graceful restart on; long lived graceful restart on;"
    with ready(tmp_path, lambda text, _: text.replace("bfd on;", lasting)) as pair:
        wait_until(lambda: pair.birdc(NEAR, "show bfd sessions").count(" Up ") == 6, "BFD",
                   PATIENCE)
        pair.ip(FAR, "address flush dev eth0")
        pair.await_answer("status tap0", "open down.*")
        assert 0 in pair.used()
        pair.await_answer("hold tap0", "closed down")
        assert pair.used(4) == pair.used(6) == {1, 2}


def test_sessions_without_route_refresh_are_closed_and_opened(tmp_path):
    with ready(tmp_path, lambda text, _: text.replace(
            "bfd on;", "bfd on; enable route refresh off;")) as pair:
        pair.await_answer("drain tap0", "closed up.*")
        assert pair.used() == {1, 2}
        pair.await_answer("open tap0", "open up.*")
        pair.await_used(ALL)


def test_a_link_that_is_taken_back_by_hand_waits_for_the_warden_and_stays(pair):
    pair.await_answer("drain tap0", "closed up")
    asked = time.monotonic()
    pair.hook.send_signal(signal.SIGUSR1)
    pair.await_used(ALL)
    assert time.monotonic() > asked + 1
    pair.start_hook()
    assert pair.order("drain tap0") == "taken-back up the carrier has taken the link back by hand"
    pair.settings.write_text(pair.settings.read_text().replace("drain = true", "drain = false"))
    assert pair.order("open tap0") == "open up"
    assert "has not agreed to drains" in pair.order("drain tap0")


def test_no_link_opens_unasked_while_a_warden_may_rely_on_an_answer(pair):
    pair.await_answer("drain tap0", "closed up")
    time.sleep(10)  # BIRD has then not just started.
    asked = time.monotonic()
    assert pair.order("status tap0") == "closed up"
    pair.birdc(FAR, "disable tap1_4")
    pair.birdc(FAR, "disable tap2_4")
    pair.await_used({0})
    assert time.monotonic() > asked + 1


def test_a_closed_link_that_the_warden_has_forgotten_is_named(pair):
    pair.await_answer("drain tap2", "closed up")
    wait_until(lambda: "the link of tap2 is still closed" in pair.order("status tap0"), "a remark")
    assert pair.order("status tap2") == "closed up" and pair.order("status tap0") == "open up"


def test_what_rules_a_closing_out_is_said_before_any_fault(tmp_path):
    def edit(text, side):
        return re.sub(r"(tap2_6 .*) bfd on;", r"\1", text) + (
            "protocol static { roa4; route 192.0.2.0/24 max 24 as 1; }\n" * (side == NEAR))

    with pair_of_birds(tmp_path, edit) as pair:
        good = pair.settings.read_text()
        for old, new, answer in (("1.ctl", "none", "unknown down BIRD does not answer at .*"),
                                 ("eth1", "eht1", "unknown down the router has no interface eht1"),
                                 ("eth1", "lo", "open up the neighbour of tap1_.* is not on lo.*"),
                                 ("tap1_6", "x", "unknown down BIRD has no protocol x")):
            pair.settings.write_text(good.replace(old, new))
            pair.start_hook()
            pair.await_answer("status tap1", answer)
        pair.await_answer("status tap0", "open up other ROAs have gone into .*")
        pair.await_answer("status tap2", "open up tap2_6 has no BFD.*")


def test_a_session_that_bird_lacks_does_not_keep_the_hook_from_taking_a_link_back(pair):
    pair.await_answer("drain tap0", "closed up")
    # The carrier has deleted one link's session, and has given the closed one a filter of its own.
    pair.edit(NEAR, "protocol bgp tap1_4.*", "")
    pair.edit(NEAR, "import filter refract_tap0_import", "import all")
    wait_until(lambda: "link tap0 taken-back" in pair.include.read_text(), "a take-back", PATIENCE)
    pair.await_answer("status tap1", "unknown down BIRD has no protocol tap1_4")


def test_a_set_up_of_the_last_release_needs_only_one_configure(tmp_path):
    def as_released(pair):
        body = {"open": "if !({}) then reject; accept;", "closed": "reject;"}
        pair.include.write_text("".join(
            f"# link tap{n} {state}\n"
            f"filter refract_tap{n}_import {{ {body[state].format('true')} }}\n"
            f"filter refract_tap{n}_export {{ {body[state].format('source = RTS_STATIC')} }}\n"
            for n, state in enumerate(("closed", "open", "open"))))

    with pair_of_birds(tmp_path, prepare=as_released) as pair:
        pair.await_used({1, 2})
        pair.start_hook()
        pair.await_answer("status tap0", "unknown down .* run `birdc configure`")
        pair.birdc(NEAR, "configure")
        pair.await_answer("status tap0", "closed up")
        assert pair.used() == {1, 2}
        pair.await_answer("open tap0", "open up")
        pair.await_used(ALL)


def write(settings):
    return subprocess.run([*HOOK, settings, "--write"], capture_output=True, text=True)


def test_a_file_that_bird_could_not_start_with_is_refused(tmp_path):
    with pair_of_birds(tmp_path) as pair:
        before = pair.include.read_text()
        for text in (settings_text(tmp_path).replace("RTS_STATIC", "no_such_function()"),
                     settings_text(tmp_path, links=(0, 1))):
            pair.settings.write_text(text)
            refused = write(pair.settings)
            assert refused.returncode == 1 and "syntax error" in refused.stderr
            assert pair.include.read_text() == before


def test_a_policy_may_have_ranges_of_prefixes(tmp_path):
    with pair_of_birds(tmp_path) as pair:
        policy = "net ~ [ 198.18.0.0/15{16,24}, 192.0.2.0/24 { 24, 32 } ]"
        pair.settings.write_text(settings_text(tmp_path).replace('"true"', f'"{policy}"'))
        assert write(pair.settings).returncode == 0
        assert "Reconfigur" in pair.birdc(NEAR, "configure")
        pair.await_used(ALL)


@pytest.mark.parametrize("old, new, complaint", [
    (b"RTS_STATIC", b"RTS_STATIC }", "export_where has the character '}'"),
    (b"source = RTS_STATIC", b" ", "[links.tap0]: export_where needs an expression"),
    (b"source =", "source\N{NO-BREAK SPACE}=".encode(), r"export_where has the character '\xa0'"),
    (b"RTS_STATIC", b"RTS_STATIC # why", "export_where has unmatched brackets"),
    (b"may_drain", b"# \xe9\nmay_drain", "not saved as UTF-8"),
    (b"drain = true", b"drain = " + b"[" * 5000, "nested too deeply"),
    (b"drain = true", b"drain = true\nsettle_ms = -1", "settle_ms must be a number"),
    (b'["tap0_4", "tap0_6"]', b'"tap0_4"', "protocols must list"),
    (b"links.tap1", b"links.TAP0", "would share the filter refract_tap0_import"),
    (b"eth1", b"eth0", "tap0 and tap1 would share the interface eth0"),
    (b"links.tap1", b"links." + b"a" * 50, "1 to 49"),
    (b"interface", b"interfase", "interfase"),
], ids=lambda value: value if isinstance(value, str) else "")
def test_a_bad_file_is_refused_before_anything_is_written(tmp_path, old, new, complaint):
    settings = tmp_path / "hook.toml"
    settings.write_bytes(settings_text(tmp_path).encode().replace(old, new))
    refused = write(settings)
    assert refused.returncode == 1 and complaint in refused.stderr
    assert "Traceback" not in refused.stderr and list(tmp_path.iterdir()) == [settings]


def test_capitals_and_a_windows_editor_change_nothing(tmp_path):
    settings, written = tmp_path / "hook.toml", []
    plain = settings_text(tmp_path)
    for text in (plain, "\N{BOM}" + plain.replace("links.tap", "links.TAP").replace("\n", "\r\n")):
        settings.write_text(text)
        assert write(settings).returncode == 0
        written.append((tmp_path / "refract.conf").read_text())
    assert written[0] == written[1]
