"""Commands that are killed at any step, with running nodes."""

import itertools

import pytest

from lab.fleet import NO_NAT
from running_station import Operator, another_profile


def test_a_removal_that_is_killed_leaves_no_record_to_list_the_site_again_by(ctl):
    name = ctl.decoys()[0]["name"]
    record = ctl.folder / f"surveys/{name}.json"
    record.parent.mkdir()
    record.write_text("{}")
    ctl("apply")
    ctl.back_up()
    for step in itertools.count(1):
        ctl.run("decoy", "remove", name,
                under=["strace", "-e", f"inject=fsync:signal=KILL:when={step}"])
        if ctl.decoys()[0]["name"] != name:
            break
        assert step < 30
        ctl.restore()
    ctl("apply")
    assert not record.exists()


def test_taking_in_a_branch_finishes_after_a_kill(ctl):
    name = ctl.give_up_a_branch_that_lists_a_decoy()
    for step in itertools.count(1):
        assert ctl.killed(step, "apply")
        if name in (ctl.folder / "fleet.toml").read_text():
            break
    ctl("apply")
    assert name in ctl.handed_out()


def kill_removal_of_relay_before_it_counts(ctl):
    ctl("relay", "add", "relay9", "--address", "198.19.129.9", *NO_NAT)
    for step in itertools.count(1):
        assert ctl.killed(step, "relay", "remove", "relay0", "--force")
        if (ctl.folder / ".deletions").exists():
            break
    assert '"relay0"' in (ctl.folder / "fleet.toml").read_text()


def test_an_edit_after_a_killed_removal_costs_no_listed_node_its_key(ctl):
    kill_removal_of_relay_before_it_counts(ctl)
    with (ctl.folder / "fleet.toml").open("a") as fleet:
        fleet.write("# relay0 stays\n")
    ctl("apply")
    assert "# relay0 stays" in (ctl.root / "relay0/fleet.toml").read_text()


def test_a_killed_removal_does_not_hold_up_a_stop_from_a_read_only_folder(ctl):
    kill_removal_of_relay_before_it_counts(ctl)
    ctl.run("stop", under=["unshare", "--mount", "sh", "-ec",
                           'mount -o bind,ro . .; cd "$(pwd -P)"; exec "$@"', "sh"])
    assert not (ctl.folder / "switch.txt").exists()
    for node in ("tap0", "relay0"):
        assert "handoffs = false" in (ctl.root / node / "fleet.toml").read_text()


@pytest.mark.parametrize("kind", ["decoy", "relay"])
def test_a_removal_that_is_killed_finishes_when_it_is_run_again(ctl, kind):
    name = "relay9" if kind == "relay" else ctl.decoys()[0]["name"]
    ctl("relay", "add", "relay9", "--address", "127.0.0.9", *NO_NAT)
    ctl.back_up()
    # The nodes are told only after the last sync, so they stay as the backup has them.
    for step in itertools.count(1):
        assert ctl.killed(step, kind, "remove", name)
        if name not in (ctl.folder / ".fleet.sent").read_text():
            break
        ctl.restore()
    ctl(kind, "remove", name)
    assert name not in (ctl.root / "relay0/fleet.toml").read_text()
    assert "lists no" in ctl(kind, "remove", name, ok=False)


def test_an_edit_after_a_kill_just_behind_the_new_state_is_sent(ctl):
    ctl("apply")
    ctl.back_up()
    state = (ctl.folder / "state.txt").read_text()
    for step in itertools.count(1):
        assert ctl.killed(step, "key", "retire")
        if (ctl.folder / "state.txt").read_text() != state:
            break
        ctl.restore()
    fleet = ctl.folder / "fleet.toml"
    assert fleet.read_text() != (ctl.folder / ".fleet.sent").read_text()
    fleet.write_text(fleet.read_text() + "# edited\n")
    ctl("apply")
    assert (ctl.root / "relay0/fleet.toml").read_text() == fleet.read_text()
    assert not (ctl.folder / ".fleet.replaced").exists()


def test_an_opt_out_of_the_last_decoy_finishes_after_a_kill_before_its_bundle(ctl):
    name, *others = (decoy["name"] for decoy in ctl.decoys())
    for other in others:
        ctl("decoy", "remove", other)
    ctl.back_up()
    state = (ctl.folder / "state.txt").read_text()
    for step in itertools.count(1):
        assert ctl.killed(step, "decoy", "opt-out", name)
        if (ctl.folder / "state.txt").read_text() != state:
            break
        ctl.restore()
    assert name in ctl("bundle", "show", "bundle.txt")
    ctl("apply")
    assert name not in ctl.handed_out() and "opted out" in ctl.handed_out()


@pytest.mark.parametrize("words, file, mark", [
    (["relay", "add", "spare", "--address", "127.0.0.9", *NO_NAT], "fleet.toml", "spare"),
    (["relay", "add", "spare", "--address", "127.0.0.9", *NO_NAT], ".fleet.sent", "spare"),
    (["decoy", "add-batch", "../batch"], "pools/news.example/index.txt", "open")])
def test_an_addition_that_is_killed_finishes_when_it_is_run_again(
        ctl: Operator, words: list[str], file: str, mark: str) -> None:
    ctl("apply")
    (ctl.root / "batch").write_bytes(another_profile(0))
    ctl.kill_once(lambda: (ctl.folder / file).exists() and mark in (ctl.folder / file).read_text(),
                  *words)
    ctl(*words)
    assert mark in (ctl.root / "relay0" / file.replace(".fleet.sent", "fleet.toml")).read_text()
    assert "already" in ctl(*words, ok=False)


def test_a_rotation_that_is_killed_behind_its_bundle_finishes_when_it_is_run_again(
        ctl: Operator) -> None:
    ctl("apply")
    ctl("key", "retire")
    ctl.kill_once(lambda: "station key  3" in ctl("bundle", "show", "bundle.txt"), "key", "rotate")
    assert "station key  2" in ctl.handed_out()
    assert "no new key" in ctl("key", "rotate")
    assert "station key  3" in ctl.handed_out()
