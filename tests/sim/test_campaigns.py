"""Short campaigns of the simulator, for the open bugs that only a whole fleet shows."""

import pytest

from bench.sim import section, simulate

SKIPPED = "headers: refracted flows that skipped IP IDs"
RELABELLED = "headers: refracted flows that changed their flow label"


def campaign(faults, *flags, runs=8, busy=8, needs="handoffs"):
    counts = simulate("--faults", faults, "--runs", runs, "--jobs", 4, "--busy", busy, *flags)
    if not counts.get(needs):
        pytest.fail(f"the campaign had no {needs}: {section(counts, 'violation')}")
    return counts


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 11: flows die with their gate")
@pytest.mark.parametrize("fault", ["wipe-tap", "long-cut-tap", "unplug-tap"])
def test_refracted_flows_outlive_a_fault_of_their_tap(fault):
    assert section(campaign(fault, "--lone", "--loss", 0), "deaths") == {}


def test_no_client_waits_in_vain_when_its_gate_loses_its_link():
    counts = campaign("unplug-tap", "--lone", "--seed", 5, busy=10, runs=20)
    assert "P2 a flow stalled whose gate had lost its link" not in section(counts, "violation")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 3: nobody is left to end it")
def test_no_flow_stalls_that_every_node_has_lost():
    counts = campaign("wipe-tap,kill-relay,pause-relay", "--taps", 1, busy=10, runs=4)
    assert not any(kind.startswith("P2 a flow stalled that every node had lost")
                   for kind in section(counts, "violation"))


@pytest.mark.parametrize("seed", [63, 73, 88, 118, 240])
def test_no_decoy_is_heard_after_routes_stayed_on_a_dead_link(seed):
    counts = campaign("unplug-tap,reroute", "--seed", seed, busy=10, runs=1)
    assert [kind for kind in section(counts, "violation") if kind.startswith("P1")] == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 21: a lost Emit leaves a mark")
def test_a_cut_of_the_backplane_leaves_no_mark_in_the_headers():
    counts = campaign("cut-tap", "--lone", "--loss", 0, runs=16)
    assert counts.get(SKIPPED, 0) == counts.get(RELABELLED, 0) == 0


def test_the_successor_of_a_paused_relay_skips_no_ip_id():
    counts = campaign("pause-relay", "--loss", 0, needs="successions")
    assert counts.get(SKIPPED, 0) == 0


def test_no_handoff_leaves_a_gap_on_a_lossy_backplane():
    counts = campaign("none", "--lone", "--loss", 0.03)
    assert [kind for kind in section(counts, "violation") if "gap" in kind] == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 540")
def test_no_client_waits_in_vain_behind_an_up_tap_that_stays_cut_off():
    """With so many users on two taps, some flow is always under way when the cut begins."""
    found = section(campaign("none", "--outage", "long-cut-tap", "--users", 12, "--taps", 2,
                             busy=36, runs=4), "violation")
    waited = found.pop("P2 a refracted flow died without cause", 0)
    if found:
        pytest.fail(f"not of this bug: {found}")
    assert waited == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1410")
def test_nodes_serve_though_their_clocks_run_far_apart():
    counts = campaign("none", "--drift", 0.05, runs=2, needs="flows: tagged")
    assert counts.get("handoffs") and section(counts, "flaw") == {}


def test_a_slow_tap_leaves_no_mark_in_the_timestamps():
    counts = campaign("reroute", "--outage", "slow-tap", "--fault-gap", 40, busy=7, runs=4)
    assert section(counts, "flaw") == {}
