"""What survives when the nodes have gone two ways and one branch is given up."""

import hashlib
import json
import subprocess
import shutil
import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest

from lab.fleet import NO_NAT, note_passed
from lab.runtime import wait_until
from running_station import Operator, list_anew
from test_in_force import RELAY, TAP
from test_refractctl import files, padded


@pytest.mark.parametrize("away", [[], ["relay0"]])
def test_what_a_relay_gave_users_outlives_its_branch(ctl, away):
    kept, relearned, gone = ctl.decoys()
    ctl("decoy", "remove", kept["name"])
    ctl.back_up()
    newer = padded(ctl.folder / relearned["profile"], 1)
    (ctl.folder / "newer").write_bytes(newer)
    with ctl.not_reaching("tap0"):
        ctl("set", relearned["name"], "profile", "newer", ok=False)
        list_anew(ctl, kept, 1, ok=False)
        ctl("decoy", "opt-out", gone["name"], ok=False)
    ctl.restore()
    with ctl.not_reaching("relay0"):
        ctl("bundle", ok=False)
    ctl("recover", "--from=tap0")
    with ctl.not_reaching(*away):
        ctl("apply", ok=not away)
    ctl("apply")
    now = {decoy["name"]: decoy for decoy in ctl.decoys()}
    assert newer in [(ctl.root / "relay0" / name).read_bytes()
                     for name in now[relearned["name"]].get("earlier_profiles", [])]
    assert kept["name"] in ctl("bundle", "show", ctl.root / "relay0/bundle.txt")
    assert now[gone["name"]]["opted_out"]
    ctl("decoy", "remove", kept["name"])
    assert kept["name"] not in ctl("bundle", "show", ctl.root / "relay0/bundle.txt")


def test_a_given_up_relay_that_answers_late_is_not_overwritten(ctl):
    name = ctl.give_up_a_branch_that_lists_a_decoy()
    state, held = (ctl.folder / "state.txt").read_text(), files(ctl.root / "relay0")
    slowly = ["strace", "-e", "inject=fsync:delay_exit=300000"]
    with ThreadPoolExecutor() as pool, ctl.not_reaching("relay0"):
        change = pool.submit(ctl.run, "bundle", under=slowly)
        wait_until(lambda: (ctl.folder / "state.txt").read_text() != state, "the new state")
    assert change.result().returncode == 1
    assert files(ctl.root / "relay0") == held
    assert "refractctl apply" in ctl("export", "relay0", ctl.root / "anew", ok=False)
    ctl("apply")
    assert name in ctl.handed_out()
    ctl("export", "relay0", ctl.root / "anew")


def test_an_address_that_a_relay_gave_users_outlives_its_branch(ctl):
    decoy = ctl.decoys()[0]
    note_passed(ctl.folder, decoy["name"], "198.19.4.99")
    ctl.give_up_relays_branch(["set", decoy["name"], "addresses", '["198.19.4.99"]'], ["bundle"])
    ctl("apply")
    listed = tomllib.loads((ctl.root / "tap0/fleet.toml").read_text())["decoy"][0]
    assert listed["addresses"] == [*decoy["addresses"], "198.19.4.99"]


def passed_decoy(ctl: Operator) -> str:
    """One that can be listed again with no route to it."""
    decoy = ctl.decoys()[0]
    note_passed(ctl.folder, decoy["name"], *decoy["addresses"])
    return decoy["name"]


@pytest.mark.parametrize("order, by", [("set {} unlisted true", "the given-up branch"),
                                       ("decoy remove {}", "the chosen one")])
def test_a_decoy_that_either_branch_has_dropped_is_not_listed(ctl, order, by):
    name = passed_decoy(ctl)
    changes = [order.format(name).split(), ["bundle"]]
    ctl.give_up_relays_branch(*(changes[::-1] if by == "the chosen one" else changes))
    ctl("apply")
    assert name not in ctl.handed_out() and ctl.unlisted_on_nodes() == [[name], [name]]
    ctl("set", name, "unlisted", "false")
    assert name in ctl.handed_out()


def test_a_consent_that_only_a_tap_saw_end_stays_ended(ctl):
    """That site's profile has POSTs."""
    (ctl.folder / "surveys").mkdir()
    (ctl.folder / "surveys/app.example.json").write_text('{"consent": {"posts": true}}')
    ctl("apply")
    ctl.back_up()
    with ctl.not_reaching("relay0"):
        assert "A consent ends" in ctl("decoy", "survey", "app.example", ok=False)
    ctl.restore()
    with ctl.not_reaching("tap0"):
        ctl("bundle", ok=False)
    ctl("recover", "--from=relay0")
    # It is not heard again before it is overwritten.
    (ctl.root / "tap0/state.txt").unlink()
    ctl("apply")
    assert "app.example" not in ctl.handed_out() and "opted out" in ctl.handed_out()


@pytest.mark.parametrize("port", [8443, 443])
def test_the_operator_chooses_between_two_ports_of_a_decoy(ctl, port):
    decoy = ctl.decoys()[0]
    (ctl.root / "newer").write_bytes(padded(ctl.folder / decoy["profile"], 1))
    note_passed(ctl.folder, decoy["name"], *decoy["addresses"], port=8443)
    ctl.give_up_relays_branch(["decoy", "add", decoy["name"], "--address", *decoy["addresses"],
                               "--profile", ctl.root / "newer", "--port=8443"], ["bundle"])
    before, held = files(ctl.folder), ctl.on_nodes()
    assert "has port 8443 there and 443 here" in ctl("apply", ok=False)
    assert (files(ctl.folder), ctl.on_nodes()) == (before, held)
    if port == 443:
        ctl("apply", "--give-up", "relay0")
    else:
        fleet, name = ctl.folder / "fleet.toml", f'name = "{decoy["name"]}"\n'
        fleet.write_text(fleet.read_text().replace("port = 443\n", "").replace(
            name, f"{name}port = {port}\n"))
        ctl("apply")
    listed = tomllib.loads((ctl.root / "relay0/fleet.toml").read_text())["decoy"][0]
    assert listed.get("port", 443) == port
    assert (ctl.root / "relay0" / listed["earlier_profiles"][0]).read_bytes() == (
        ctl.root / "newer").read_bytes()


@pytest.mark.parametrize("comes_back", [True, False])
def test_a_given_up_relay_is_neither_removed_nor_exported_unheard(ctl, comes_back):
    ctl("relay", "add", "relay9", "--address", "198.19.129.9", *NO_NAT)
    name, fleet = ctl.give_up_a_branch_that_lists_a_decoy(), ctl.fleet
    assert "--give-up relay0" in ctl("relay", "remove", "relay0", ok=False)
    with ctl.not_reaching("relay0"):
        assert "--give-up relay0" in ctl("export", "relay0", ctl.root / "anew", ok=False)
        text = fleet.read_text()
        fleet.write_text("\n\n".join(part for part in text.split("\n\n") if '"relay0"' not in part))
        assert "--give-up relay0" in ctl("apply", ok=False)
        fleet.write_text(text)
        if not comes_back:
            ctl("apply", "--give-up", "relay0", ok=False)
    if comes_back:
        ctl("apply")
    ctl("relay", "remove", "relay0", "--force")
    assert (name in fleet.read_text()) == comes_back


@pytest.mark.parametrize("is_overwritten", [False, True])
def test_an_opt_out_that_reached_only_a_tap_outlives_its_branch(ctl, is_overwritten: bool) -> None:
    name = ctl.decoys()[0]["name"]
    ctl("apply")
    ctl.back_up()
    with ctl.not_reaching("relay0"):
        ctl("decoy", "opt-out", name, ok=False)
    ctl.restore()
    with ctl.not_reaching("tap0"):
        ctl("bundle", ok=False)
    ctl("recover", "--from=relay0")
    if is_overwritten:
        (ctl.root / "tap0/state.txt").unlink()
    ctl("apply")
    assert name not in ctl.handed_out() and "opted out" in ctl.handed_out()


def test_a_decoy_that_only_a_given_up_relay_has_can_be_removed_at_once(ctl):
    name = ctl.give_up_a_branch_that_lists_a_decoy()
    ctl("decoy", "remove", name)
    assert name not in ctl.handed_out()
    ctl("apply")
    assert name not in ctl.handed_out()


def test_a_relay_that_has_another_id_in_a_given_up_branch_keeps_that(ctl):
    name = passed_decoy(ctl)
    ctl("set", name, "unlisted", "true")
    ctl.back_up()
    with ctl.not_reaching("tap0"):
        for words in (f"set {name} unlisted false", "drain relay0 --wait 0", "set relay0 id 70",
                      "resume relay0"):
            ctl(*words.split(), ok=False)
    ctl.restore()
    with ctl.not_reaching("relay0"):
        ctl("bundle", ok=False)
    ctl("recover", "--from=tap0")
    ctl("drain", "relay0", "--wait=5")
    for node in ("tap0", "relay0"):
        assert "id = 70" in (ctl.root / node / "fleet.toml").read_text()
    assert name in ctl.handed_out()


def test_a_merge_renumbers_no_relay_that_may_still_run(ctl):
    ctl("apply")
    ctl.back_up()
    with ctl.not_reaching("tap0"):
        ctl("relay", "add", "far", "--address", "192.0.2.77", *NO_NAT, ok=False)
    ctl.restore()
    with ctl.not_reaching("relay0"):
        ctl("relay", "add", "near", "--address", "198.19.129.9", *NO_NAT, ok=False)
    assert "Another node has had its id" in ctl.run("recover", "--from=tap0").stdout
    held = ctl.on_nodes()
    assert "far does not answer, and may only be cut off" in ctl("apply", ok=False)
    assert ctl.on_nodes() == held
    # Its host now says that its daemon has gone.
    subprocess.run(["nsenter", f"--net=/proc/{ctl.host.pid}/ns/net",
                    *"ip address add 192.0.2.77/32 dev lo".split()], check=True)
    ctl("apply")
    assert 'name = "far"' in (ctl.root / "tap0/fleet.toml").read_text()


def forget_revocations(ctl: Operator, *folders: str) -> None:
    """Rewrites their states as 0.5.0 would have stored them."""
    key = bytes.fromhex((ctl.folder / "keys/publisher.key").read_text())
    for file in (ctl.root / folder / "state.txt" for folder in folders):
        name, body = file.read_text().split("\n", 1)
        state = json.loads(body)
        for field in ("refusals", "last_unnoted_id"):
            state.pop(field, None)
        body = json.dumps(state, indent=1) + "\n"
        framed = b"".join(len(part).to_bytes(4, "big") + part for part in (b"state", body.encode()))
        digest = hashlib.blake2b(key + framed, digest_size=32).hexdigest()
        file.write_text(f"{digest[:len(name)]}\n{body}")


def test_a_gap_among_another_branchs_ids_drops_no_tap(ctl: Operator) -> None:
    ctl("apply")
    ctl.back_up()
    ctl.fleet.write_text(ctl.fleet.read_text() + TAP)
    ctl("apply")
    ctl.restore()
    with ctl.not_reaching("tap0", "relay0"):
        ctl.fleet.write_text(ctl.fleet.read_text() + RELAY.format(30, 31))
        ctl("apply", ok=False)
        ctl("relay", "remove", "spare", ok=False)
    forget_revocations(ctl, "station")
    assert "east stays listed" in ctl("recover")
    ctl("apply")
    assert 'name = "east"' in (ctl.root / "relay0/fleet.toml").read_text()


@pytest.mark.parametrize("both_old", [False, True])
def test_a_gap_among_the_chosen_branchs_ids_drops_no_tap_either(ctl: Operator,
                                                                both_old: bool) -> None:
    ctl("apply")
    ctl.back_up()
    ctl.fleet.write_text(ctl.fleet.read_text() + RELAY.format(30, 31))
    ctl("apply")
    ctl("relay", "remove", "spare")
    forget_revocations(ctl, "tap0", "relay0")
    ctl.restore()
    ctl.fleet.write_text(ctl.fleet.read_text() + TAP)
    with ctl.not_reaching("tap0", "relay0"):
        ctl("export", "east", ctl.root / "east")
    if both_old:
        forget_revocations(ctl, "station")
    # Both fail for want of its answer.
    ctl.run("recover", "--from=relay0")
    ctl.run("apply")
    east = tomllib.loads((ctl.root / "relay0/fleet.toml").read_text())["tap"][1]
    # Where it may be the node that was removed, its keys must be of no more use.
    assert (east["name"], east["id"] == 30) == ("east", not both_old)
    assert (ctl.folder / "keys/node-east.key").exists() == (not both_old)


def test_a_backup_shows_what_a_branch_that_noted_nothing_has_revoked(ctl: Operator) -> None:
    ctl("apply")
    ctl("stop")
    ctl.fleet.write_text(ctl.fleet.read_text() + TAP)
    ctl("apply")
    ctl.back_up()
    with ctl.not_reaching("relay0"):
        ctl("tap", "remove", "east", ok=False)
        ctl("key", "replace-backplane", ok=False)
    forget_revocations(ctl, "tap0")
    key = (ctl.root / "tap0/keys/backplane.key").read_text()
    ctl.restore()
    with ctl.not_reaching("tap0"):
        ctl("set", "limits", "streams_per_tunnel", "77", ok=False)
    ctl.restore()
    assert "east with id 30 stays removed" in ctl("recover", "--from=relay0")
    assert (ctl.folder / "keys/backplane.key").read_text() == key


def test_an_unsent_change_does_not_cost_the_nodes_their_backplane_key(ctl: Operator) -> None:
    ctl("apply")
    ctl("stop")
    ctl.back_up()
    ctl("key", "replace-backplane")
    forget_revocations(ctl, "tap0", "relay0")
    key = (ctl.root / "relay0/keys/backplane.key").read_text()
    ctl.restore()
    with ctl.not_reaching("tap0", "relay0"):
        ctl("set", "limits", "streams_per_tunnel", "77", ok=False)
    ctl("recover")
    ctl("apply")
    assert (ctl.root / "relay0/keys/backplane.key").read_text() == key


def test_a_key_that_a_given_up_branch_has_retired_stays_retired(ctl: Operator) -> None:
    ctl("apply")
    ctl.back_up()
    earlier = shutil.copytree(ctl.root / "relay0", ctl.root / "earlier")
    ctl("key", "retire")
    # As if the relay had been away.
    shutil.copytree(earlier, ctl.root / "relay0", dirs_exist_ok=True)
    ctl.restore()
    with ctl.not_reaching("tap0"):
        ctl("set", "limits", "streams_per_tunnel", "99", ok=False)
    assert "Key 1 stays retired" in ctl("recover", "--from=relay0")
    ctl("apply")
    assert not [key for name in ("station", "tap0", "relay0")
                for key in ctl.root.glob(f"{name}/keys/*-1.key")]
    assert "streams_per_tunnel = 99" in (ctl.root / "tap0/fleet.toml").read_text()


def test_a_restored_folder_visits_no_site_and_invites_nobody(ctl: Operator) -> None:
    ctl("apply")
    ctl.back_up()
    site = ctl.decoys()[0]
    ctl("decoy", "opt-out", site["name"])
    ctl.restore()
    profile = shutil.copy(ctl.folder / site["profile"], ctl.root / "copy.profile")
    for words in (("invite",), ("decoy", "check", site["name"]),
                  ("decoy", "count", site["name"], "--log", profile),
                  ("profile", "count", profile, "--log", profile), ("profile", "probe", profile)):
        assert "run `refractctl recover`" in ctl(*words, ok=False), words
