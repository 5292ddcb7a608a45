"""A fault on the operator's own way costs users no site and no address."""

from contextlib import contextmanager
from unittest import mock

import pytest

from lab import links, wiring
from lab.runtime import BIN
from surveying import QUICK, Operator, ipv6_outage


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
