"""The drawn links and routes are the standard ones."""

from collections import Counter

import pytest

from lab.plan import Options, Plan
from lab.routes import MIXED, Conditions, Route, route

PLAN = Plan(Options(taps=4, relays=8, clients=240, routes="mixed"))


def routes(conditions: Conditions) -> list[Route]:
    return [route(PLAN, conditions, c, d) for c in PLAN.clients for d in PLAN.decoys]


def test_links_are_within_their_ranges() -> None:
    for up, down in map(PLAN.access, PLAN.clients):
        assert 10 <= up.delay_ms == down.delay_ms <= 40
        assert 5 <= up.mbit_s <= 20 <= down.mbit_s <= 100
        assert up.loss == 0 or 0.001 <= up.loss <= 0.01
    assert all(2 <= PLAN.tap_to_decoy(decoy).delay_ms <= 20 for decoy in PLAN.decoys)
    assert all(0.1 <= PLAN.backplane(a, b).delay_ms <= 0.5 for a in PLAN.taps for b in PLAN.relays)


def test_a_quarter_use_ipv6_and_half_of_each_family_lose_packets() -> None:
    kinds = Counter((bool(c.ipv6), PLAN.access(c)[0].loss > 0) for c in PLAN.clients)
    assert kinds == {(False, False): 90, (False, True): 90, (True, False): 30, (True, True): 30}


def test_mixed_routes_have_their_shares() -> None:
    kinds = Counter(each.kind for each in routes(Conditions()))
    assert {kind: count / 12 for kind, count in kinds.items()} == pytest.approx(MIXED, abs=4)


def test_a_reroute_moves_both_directions_and_keeps_the_kind() -> None:
    for before, after in zip(routes(Conditions()), routes(Conditions(reroutes=1))):
        assert before.kind == after.kind
        assert not set(before.up) & set(after.up) and not set(before.down) & set(after.down)


def test_only_routes_through_an_avoided_tap_move_and_they_stay_tapped() -> None:
    for before, after in zip(routes(Conditions()), routes(Conditions(avoided=["tap1"]))):
        assert "tap1" not in after.up + after.down
        assert (len(before.up), len(before.down)) == (len(after.up), len(after.down))
        assert before == after or "tap1" in before.up + before.down
