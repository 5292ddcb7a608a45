"""How `recover` mends an old or damaged folder from the running nodes."""

import itertools
import json
import re
import shutil

import pytest

from running_station import list_anew
from test_earlier_profiles import earlier_on_relay
from test_refractctl import padded


def test_a_backup_with_no_state_that_is_unpacked_over_the_folder_sends_nothing(ctl):
    backup = ctl.back_up()
    ctl("decoy", "opt-out", ctl.decoys()[0]["name"])
    held = ctl.on_nodes()
    shutil.copytree(backup, ctl.folder, dirs_exist_ok=True)
    assert "refractctl recover" in ctl("apply", ok=False)
    assert ctl.states() == {"ahead"}
    ctl("recover")
    ctl("apply")
    assert ctl.on_nodes() == held


def test_a_replaced_backplane_key_does_not_come_back(ctl):
    key = ctl.folder / "keys/backplane.key"
    stolen = key.read_text()
    ctl("apply")
    ctl("stop")
    ctl("key", "replace-backplane")
    held = ctl.on_nodes()
    key.write_text(stolen)
    assert "refractctl recover" in ctl("apply", ok=False)
    ctl("recover")
    ctl("apply")
    assert ctl.on_nodes() == held


@pytest.mark.parametrize("words, remedy",
                         [(["bundle"], []), (["key", "rotate"], ["--from=relay0"])])
def test_a_folder_is_recovered_after_a_change_that_reached_only_the_taps(ctl, words, remedy):
    ctl("apply")
    ctl("key", "retire")
    ctl.back_up()
    (ctl.folder / "keys/node-relay0.key").write_text("0" * 64)
    ctl(*words, ok=False)
    ctl.restore()
    if remedy:
        assert "`recover --from relay0`" in ctl("recover", ok=False)
    ctl("recover", *remedy)
    ctl("apply")
    assert not ctl.states() & {"ahead", "outdated", "down"}
    assert "station key  2" in ctl("bundle", "show", ctl.root / "relay0/bundle.txt")


def serial(shown):
    return int(shown.split("serial")[1].split()[0])


@pytest.mark.parametrize("signings, lost", [(1, None), (2, "state.txt"), (2, "bundle.txt")])
def test_a_bundle_that_the_restored_folder_signed_is_replaced_before_its_key_goes(ctl, signings,
                                                                                  lost):
    """Each command starts at the same time of day, so one signing ties with the rotation's."""
    ctl("bundle")
    ctl("key", "retire")
    ctl.back_up()
    ctl("key", "rotate")
    ctl.restore()
    with ctl.not_reaching("tap0", "relay0"):
        for _ in range(signings):
            given = serial(ctl("bundle", ok=False))
    if lost:
        (ctl.folder / lost).unlink()
    ctl("recover")
    ctl("recover")
    if serial(ctl.handed_out()) <= given:
        assert "refractctl apply" in ctl("key", "retire", ok=False)
    ctl("apply")
    assert serial(ctl.handed_out()) > given and "station key  3" in ctl.handed_out()
    ctl("key", "retire")


@pytest.mark.parametrize("is_killed", [False, True])
def test_recover_keeps_the_profiles_of_a_bundle_that_no_node_got(ctl, is_killed: bool) -> None:
    decoy, sent = ctl.decoys()[0], ctl.folder / ".fleet.sent"
    ctl("apply")
    backup = ctl.back_up()
    ctl("set", "limits", "streams_per_tunnel", "77")
    ctl.restore()
    with ctl.not_reaching("tap0", "relay0"):
        given = list_anew(ctl, decoy, 1, ok=False)
    shutil.rmtree(backup)
    ctl.back_up()
    for step in itertools.count(1):
        if not is_killed or "streams_per_tunnel" in sent.read_text():
            break
        ctl.restore()
        assert ctl.killed(step, "recover")
    ctl("recover")
    ctl("recover")
    ctl("apply")
    assert given in earlier_on_relay(ctl, decoy["name"])


def test_an_old_backups_profile_displaces_none_of_a_removed_sites_last_three(ctl):
    decoy = ctl.decoys()[0]
    ctl("bundle")
    ctl.back_up()
    had = [list_anew(ctl, decoy, blocks) for blocks in (1, 2, 3)]
    ctl("decoy", "remove", decoy["name"])
    ctl.restore()
    with ctl.not_reaching("tap0", "relay0"):
        for _ in range(5):
            ctl("bundle", ok=False)
    assert "later bundle" in ctl("recover")
    ctl("apply")
    list_anew(ctl, decoy, 4)
    assert earlier_on_relay(ctl, decoy["name"]) == had[::-1]


def test_recover_keeps_the_record_of_a_site_that_has_no_table(ctl):
    record = ctl.folder / "surveys/resting.example.json"
    record.parent.mkdir()
    record.write_text("{}")
    ctl("apply")
    ctl("recover")
    assert record.exists()


def test_recover_finds_the_persona_and_roots_in_an_older_bundle(ctl):
    def capture(name):
        ctl("persona", "capture", "--name", name, "--out", "own.json", "--", "curl", "-qL",
            "--noproxy", "*", "--cacert", "{ca}", "{url}")
        ctl("set", "station", "persona", "own.json")

    capture("old")
    ctl.back_up()
    with (ctl.folder / "ca.pem").open("a") as roots:
        roots.write("# renewed\n")
    capture("new")
    with ctl.not_reaching("relay0"):
        ctl("bundle", ok=False)
    ctl.restore()
    ctl("recover")
    assert json.loads((ctl.folder / "own.json").read_text())["name"] == "new"
    assert "renewed" in (ctl.folder / "ca.pem").read_text()
    ctl("apply")


def test_recover_does_not_take_older_roots_for_those_that_no_relay_got(ctl):
    ctl("apply")
    ctl.back_up()
    with (ctl.folder / "ca.pem").open("a") as roots:
        roots.write("# renewed\n")
    with ctl.not_reaching("relay0"):
        ctl("apply", ok=False)
    ctl.restore()
    assert "the newest ca.pem" in ctl("recover", ok=False)
    ctl("recover", "--from=relay0")
    ctl("apply")


def test_a_recovered_folder_still_tells_clients_of_an_opt_out(ctl):
    decoy = ctl.decoys()[0]
    ctl("decoy", "opt-out", decoy["name"])
    marks = [line for line in ctl.handed_out().splitlines() if "opted out" in line]
    for folder in (ctl.folder, ctl.root / "relay0"):
        (folder / decoy["profile"]).unlink()
    ctl("recover")
    ctl("bundle")
    assert marks and ctl.handed_out().splitlines()[-len(marks):] == marks


@pytest.mark.parametrize("words", [[], ["--from=relay0"]])
def test_recover_keeps_an_opt_out_that_no_node_got(ctl, words):
    name = ctl.decoys()[0]["name"]
    ctl("apply")
    ctl.back_up()
    ctl("bundle")
    ctl.restore()
    with ctl.not_reaching("tap0", "relay0"):
        ctl("decoy", "opt-out", name, ok=False)
    for _ in range(2):
        assert f"{name} stays opted out" in ctl("recover", *words)
    ctl("apply")
    assert name not in ctl.handed_out() and "opted out" in ctl.handed_out()


def test_recover_keeps_such_an_opt_out_though_the_folder_has_lost_its_state(ctl):
    name = ctl.decoys()[0]["name"]
    ctl("apply")
    with ctl.not_reaching("tap0", "relay0"):
        ctl("decoy", "opt-out", name, ok=False)
    (ctl.folder / "state.txt").unlink()
    ctl("recover")
    ctl("apply")
    assert name not in ctl.handed_out() and "opted out" in ctl.handed_out()


def test_recover_keeps_an_unsent_opt_out_of_a_backup_of_030(ctl) -> None:
    name = ctl.decoys()[0]["name"]
    backup = ctl.back_up()
    for file in (backup / "fleet.toml", backup / ".fleet.sent"):
        file.write_text(file.read_text().replace(f'"{name}"\n', f'"{name}"\nopted_out = true\n'))
    ctl("apply")
    ctl.restore()
    ctl("recover")
    ctl("apply")
    assert name not in ctl.handed_out() and "opted out" in ctl.handed_out()


def test_the_last_decoy_opts_out_though_the_folder_has_lost_its_bundle(ctl):
    name, *others = (decoy["name"] for decoy in ctl.decoys())
    for other in others:
        ctl("decoy", "remove", other)
    (ctl.folder / "bundle.txt").unlink()
    said = ctl.run("decoy", "opt-out", name)
    assert name not in ctl.handed_out() and "opted out" in ctl.handed_out()
    assert said.returncode == 1 and "no decoy is left" in said.stderr


@pytest.mark.parametrize("is_told", [True, False], ids=["told", "untold"])
def test_a_lost_bundle_is_replaced_by_an_empty_one_only_to_tell_of_an_opt_out(ctl, is_told):
    gone, name, *others = (decoy["name"] for decoy in ctl.decoys())
    for other in others:
        ctl("decoy", "remove", other)
    with ctl.not_reaching(*([] if is_told else ["relay0"])):
        ctl("decoy", "opt-out", gone, ok=is_told)
    (ctl.folder / "bundle.txt").unlink()
    ctl("set", name, "unlisted", "true")
    assert gone not in ctl.handed_out() and "opted out" in ctl.handed_out()
    assert (name in ctl.handed_out()) == is_told


def test_the_last_decoy_opts_out_though_the_folder_has_neither_bundle_nor_state(ctl):
    """A folder of 0.3.0 has no state until its first change. A second key would tell of users."""
    ctl("apply")
    ctl("key", "retire")
    name, *others = (decoy["name"] for decoy in ctl.decoys())
    for other in others:
        ctl("decoy", "remove", other)
    for folder in (ctl.folder, ctl.root / "tap0", ctl.root / "relay0"):
        (folder / "state.txt").unlink()
    (ctl.folder / "bundle.txt").unlink()
    ctl.run("decoy", "opt-out", name)
    assert name not in ctl.handed_out() and "opted out" in ctl.handed_out()


def test_recover_refuses_a_name_that_no_node_has(ctl):
    ctl("apply")
    ctl.back_up()
    ctl("bundle")
    ctl.restore()
    assert "relay7" in ctl("recover", "--from=relay7", ok=False)
    assert ctl.states() == {"ahead"}


@pytest.mark.parametrize("has_state", [True, False], ids=["with a state", "as of 0.3.0"])
def test_recover_does_not_revive_an_opt_out_that_was_taken_back(ctl, has_state):
    decoy = ctl.decoys()[0]
    ctl("decoy", "opt-out", decoy["name"])
    backup = ctl.back_up()
    if not has_state:
        (backup / "state.txt").unlink()
    ctl("decoy", "remove", decoy["name"])
    list_anew(ctl, decoy, 1)
    ctl.restore()
    ctl("recover")
    ctl("apply")
    assert decoy["name"] in ctl.handed_out()


def test_a_second_recover_does_not_revive_an_opt_out_that_was_taken_back(ctl):
    decoy = ctl.decoys()[0]
    ctl("decoy", "opt-out", decoy["name"])
    ctl.back_up()
    with ctl.not_reaching("tap0"):
        ctl.run("decoy", "remove", decoy["name"])
    newest = (ctl.folder / "bundle.txt").read_text()
    ctl.restore()
    (ctl.folder / "bundle.txt").write_text(newest)
    with ctl.not_reaching("relay0"):
        ctl.run("recover")
    assert "stays opted out" not in ctl("recover")


def test_recover_keeps_a_copy_of_a_profile_that_it_replaces(ctl) -> None:
    ctl("apply")
    profile = ctl.folder / ctl.decoys()[0]["profile"]
    profile.write_text("learned again")
    ctl("recover")
    assert profile.with_suffix(".profile.old").read_text() == "learned again"


def test_a_restored_folder_surveys_no_site_before_it_is_recovered(ctl) -> None:
    ctl("apply")
    ctl.back_up()
    name = ctl.decoys()[0]["name"]
    ctl("decoy", "opt-out", name)
    ctl.restore()
    said = ctl("decoy", "survey", ok=False)
    assert "refractctl recover" in said and "Surveying" not in said


def test_a_restored_folder_that_reaches_no_node_surveys_nothing(ctl) -> None:
    ctl("apply")
    ctl.back_up()
    ctl("decoy", "opt-out", ctl.decoys()[0]["name"])
    ctl.restore()
    with ctl.not_reaching("tap0", "relay0"):
        said = ctl("decoy", "survey", ok=False)
    assert "no node answers" in said and "Surveying" not in said


def test_recover_gives_advice_that_works_if_the_taps_missed_a_rotation(ctl) -> None:
    ctl("apply")
    ctl("key", "retire")
    ctl.back_up()
    with ctl.not_reaching("tap0"):
        ctl("key", "rotate", ok=False)
    ctl.restore()
    advice, = re.findall("`(recover .*?)`", ctl("recover", ok=False))
    ctl(*advice.split())
    ctl("apply")


def test_an_unsent_opt_out_of_030_is_kept_though_the_site_has_a_newer_profile(ctl) -> None:
    decoy = ctl.decoys()[0]
    name, backup = decoy["name"], ctl.back_up()
    for file in (backup / "fleet.toml", backup / ".fleet.sent"):
        file.write_text(file.read_text().replace(f'"{name}"\n', f'"{name}"\nopted_out = true\n'))
    ctl("apply")
    (ctl.folder / "newer").write_bytes(padded(ctl.folder / decoy["profile"], 1))
    ctl("set", name, "profile", "newer")
    ctl.restore()
    ctl("recover")
    ctl("apply")
    assert name not in ctl.handed_out()
