"""Running relays keep the profiles that users may still hold."""

import json
import tomllib

import pytest

from running_station import another_profile, list_anew
from test_refractctl import padded


def test_the_only_copy_of_a_listed_profile_is_not_lost(ctl):
    ctl("apply")
    path = ctl.folder / ctl.decoys()[0]["profile"]
    old, held = path.read_bytes(), ctl.on_nodes()
    path.write_bytes(padded(path, 1))
    assert "no longer holds" in ctl("apply", ok=False)
    assert ctl.on_nodes() == held
    ctl("recover")
    assert path.read_bytes() == old
    for words in (["probe"], ["learn", "--capture=a", "--keylog=b", "--host=c", "--out"]):
        assert "the station's own copy" in ctl("profile", *words, path, ok=False)


def test_a_profile_that_was_replaced_before_the_first_state_is_kept(ctl):
    first = ctl.decoys()[0]["profile"]
    old = (ctl.folder / first).read_bytes()
    for name in ("station/fleet.toml", "station/.fleet.sent"):
        (ctl.root / name).write_text((ctl.root / name).read_text().replace(first, "own.profile"))
    (ctl.root / "relay0/own.profile").write_bytes(old)
    (ctl.folder / "own.profile").write_bytes(padded(ctl.folder / first, 1))
    ctl("apply")
    assert [(ctl.root / "relay0" / name).read_bytes()
            for name in ctl.decoys()[0].get("earlier_profiles", [])] == [old]


def remove_without_a_state(ctl, decoy):
    for path in (ctl.folder / "fleet.toml", ctl.folder / ".fleet.sent"):
        path.write_text("\n\n".join(
            table for table in path.read_text().split("\n\n") if decoy["name"] not in table))


def earlier_on_relay(ctl, name):
    relay = ctl.root / "relay0"
    table, = (decoy for decoy in tomllib.loads((relay / "fleet.toml").read_text())["decoy"]
              if decoy["name"] == name)
    return [(relay / profile).read_bytes() for profile in table.get("earlier_profiles", [])]


@pytest.mark.parametrize("how", ["removed", "opted out", "restored"])
def test_a_site_that_is_listed_again_has_its_earlier_profiles(ctl, how):
    decoy = ctl.decoys()[0]
    first = (ctl.folder / decoy["profile"]).read_bytes()
    ctl("apply")
    ctl.back_up()
    second = list_anew(ctl, decoy, 1)
    if how == "opted out":
        ctl("decoy", "opt-out", decoy["name"])
    ctl("decoy", "remove", decoy["name"])
    if how == "restored":
        ctl.restore()
        ctl("recover")
    ctl("bundle")
    list_anew(ctl, decoy, 2)
    assert earlier_on_relay(ctl, decoy["name"]) == [second, first]


@pytest.mark.parametrize("between", [[], ["apply"]])
def test_so_has_one_that_was_removed_before_the_first_state(ctl, between):
    decoy = ctl.decoys()[0]
    remove_without_a_state(ctl, decoy)
    if between:
        ctl(*between)
    list_anew(ctl, decoy, 1)
    assert earlier_on_relay(ctl, decoy["name"]) == [(ctl.folder / decoy["profile"]).read_bytes()]


@pytest.mark.parametrize("removed_by", [["relay0"], ["tap0"], ["relay0", "tap0"]], ids="+".join)
def test_the_newest_profile_of_each_branch_outlives_a_removal(ctl, removed_by):
    decoy = ctl.decoys()[0]
    for blocks in (1, 2, 3):
        list_anew(ctl, decoy, blocks)
    ctl.back_up()
    newest = []
    for blocks, node, other in ((4, "relay0", "tap0"), (5, "tap0", "relay0")):
        ctl.restore()
        with ctl.not_reaching(other):
            newest.append(list_anew(ctl, decoy, blocks, ok=False))
            if node in removed_by:
                ctl("decoy", "remove", decoy["name"], ok=False)
    ctl("recover", "--from=tap0")
    ctl("apply")
    if len(removed_by) == 2:
        list_anew(ctl, decoy, 6)
    elif removed_by:
        assert ctl.unlisted_on_nodes() == [[decoy["name"]]] * 2
        ctl("set", decoy["name"], "unlisted", "false")
    present, = ((ctl.folder / table["profile"]).read_bytes() for table in ctl.decoys()
                if table["name"] == decoy["name"])
    assert {*newest} <= {present, *earlier_on_relay(ctl, decoy["name"])}


def test_an_opt_out_marks_a_starter_that_relays_no_longer_keep(ctl):
    decoy = ctl.decoys()[0]
    first = (ctl.folder / decoy["profile"]).read_bytes()
    # These four have one starter, which is not the first profile's.
    for blocks in range(1, 5):
        list_anew(ctl, decoy, blocks)
    assert first not in earlier_on_relay(ctl, decoy["name"])
    ctl("decoy", "opt-out", decoy["name"])
    assert ctl.handed_out().count("opted out") == 2


@pytest.mark.parametrize("between", [[], ["apply"]])
def test_a_site_that_was_removed_before_the_first_state_is_marked_when_it_opts_out(ctl, between):
    decoy = ctl.decoys()[0]
    remove_without_a_state(ctl, decoy)
    if between:
        ctl(*between)
    ctl("decoy", "opt-out", decoy["name"])
    assert "opted out" in ctl.handed_out()


@pytest.mark.parametrize("oldest", ["the station's copy", "the operator's file"])
def test_a_first_change_that_drops_a_sites_oldest_profile_keeps_its_mark(ctl, oldest):
    decoy = ctl.decoys()[0]
    first = ctl.folder / decoy["profile"]
    if oldest == "the operator's file":
        first = first.rename(ctl.folder / "own.profile")
    # These have one starter, which is not the first profile's.
    names = [f"{blocks}.profile" for blocks in (1, 2, 3)]
    for blocks, name in enumerate(names, 1):
        (ctl.folder / name).write_bytes(another_profile(blocks))
        (ctl.root / "relay0" / name).write_bytes(another_profile(blocks))
    earlier = [*names[1:], str(first.relative_to(ctl.folder))]
    for path in (ctl.folder / "fleet.toml", ctl.folder / ".fleet.sent"):
        path.write_text(path.read_text().replace(
            f'"{decoy["profile"]}"', f'"{names[0]}"\nearlier_profiles = {json.dumps(earlier)}'))
    list_anew(ctl, decoy, 4)
    assert first.read_bytes() not in earlier_on_relay(ctl, decoy["name"])
    ctl("decoy", "opt-out", decoy["name"])
    assert ctl.handed_out().count("opted out") == 2
