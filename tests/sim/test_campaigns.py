"""Short campaigns of the simulator, for the open bugs that only a whole fleet shows."""

import pytest

from bench.sim import section, simulate

SKIPPED = "headers: refracted flows that skipped IP IDs"
RELABELLED = "headers: refracted flows that changed their flow label"


def campaign(faults, *flags, runs=8, needs="handoffs"):
    counts = simulate("--faults", faults, "--runs", runs, "--jobs", 4, "--busy", 8, *flags)
    if not counts.get(needs):
        pytest.fail(f"the campaign had no {needs}: {section(counts, 'violation')}")
    return counts


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 11: flows die with their gate")
@pytest.mark.parametrize("fault", ["wipe-tap", "long-cut-tap"])
def test_refracted_flows_outlive_a_fault_of_their_tap(fault):
    assert section(campaign(fault, "--lone", "--loss", 0), "deaths") == {}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 21: a lost Emit leaves a mark")
def test_a_cut_of_the_backplane_leaves_no_mark_in_the_headers():
    counts = campaign("cut-tap", "--lone", "--loss", 0, runs=16)
    assert counts.get(SKIPPED, 0) == counts.get(RELABELLED, 0) == 0


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="bug 24: rare, and not traced")
def test_the_successor_of_a_paused_relay_skips_no_ip_id():
    counts = campaign("pause-relay", "--loss", 0, needs="successions")
    assert counts.get(SKIPPED, 0) == 0


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="bug 27: seen once, and not traced")
def test_no_handoff_leaves_a_gap_on_a_lossy_backplane():
    counts = campaign("none", "--lone", "--loss", 0.03)
    assert [kind for kind in section(counts, "violation") if "gap" in kind] == []
