"""More sites than a bundle holds."""

import json

import pytest

from lab import fleet, session, station, traffic
from lab.plan import Options, Plan

OPTIONS = Options(relays=1, clients=1, decoys=("tiles",), get_only=True, catalogue=80, visits=32)


@pytest.fixture(scope="module")
def lab():
    with session.running("catalogue", OPTIONS) as running:
        yield running


def test_each_site_has_its_own_name_addresses_and_distance():
    plan = Plan(Options(catalogue=2000, get_only=True))
    for own in (lambda site: site.name, lambda site: site.ipv4, lambda site: site.ipv6,
                plan.tap_to_decoy):
        assert len(set(map(own, plan.sites))) == 2000
    assert {site.machine for site in plan.sites} == {"news", "files", "feed", "docs", "tiles"}
    assert all(plan.twin(site).name[5:] == site.name[5:] for site in plan.sites)


def test_visits_to_get_only_sites_send_nothing(lab):
    planned = lab.output("client0", [traffic.LAB_WEB, "plan", "--get-only", "--visits", 40,
                                     "--decoy", "feed", "docs", "s0003-0.tiles"])
    assert {request["upload"] for line in planned.splitlines()
            for stage in json.loads(line)["stages"] for request in stage["requests"]} == {0}


def test_the_bundle_is_bounded_and_its_client_gets_a_page(lab):
    assert fleet.refractctl(lab, "bundle", "show", fleet.bundle_file(lab)).count("decoy ") == 48
    page = lab.output("client0", ["curl", "-sSm", 60, "-x", station.PROXY,
                                  "https://blocked.example"])
    assert "blocked in Varnia" in page
