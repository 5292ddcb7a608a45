"""Changes that must wait for a running node, or reach it without a restart."""

import json
import re
import shutil
import subprocess
import tomllib

import pytest

from lab.runtime import ROOT, wait_until
from running_station import Operator
from test_refractctl import files


def test_no_relay_hands_out_a_key_before_it_is_copied_to_a_tap_that_takes_no_orders(ctl):
    ctl("apply")
    ctl("key", "retire")
    ctl(*"tap add own --address 198.19.128.9 --client-interface a --decoy-interface b"
        " --backplane-interface c".split())
    ctl.run("key", "rotate")
    ctl("apply")
    assert "station key  2" in ctl("bundle", "show", ctl.root / "relay0/bundle.txt")
    assert "--copied" in ctl("key", "rotate", ok=False)
    ctl("key", "rotate", "--copied")
    assert "station key  3" in ctl("bundle", "show", ctl.root / "relay0/bundle.txt")


def test_a_finished_rotation_does_not_pass_for_a_new_one_while_a_node_is_down(ctl):
    before = files(ctl.folder)
    with ctl.not_reaching("tap0"):
        assert "key retire` first" in ctl("key", "rotate", ok=False)
    assert files(ctl.folder) == before


def test_a_rotation_that_is_resumed_says_that_its_key_is_not_new(ctl):
    ctl("apply")
    ctl("key", "retire")
    with ctl.not_reaching("tap0"):
        assert "no new key" not in ctl("key", "rotate", ok=False)
        assert "no new key" in ctl("key", "rotate", ok=False)
    assert "no new key" in ctl("key", "rotate")
    assert "station key  3" in ctl.handed_out()


def test_nodes_that_name_no_state_yet_take_an_unlisting_and_later_changes(ctl):
    ctl("set", "news.example", "unlisted", "true")
    assert ctl.unlisted_on_nodes() == [["news.example"]] * 2
    ctl("set", "news.example", "max_flows", "500")


def test_a_node_that_missed_an_unlisting_takes_it_and_later_changes(ctl):
    ctl("apply")
    with ctl.not_reaching("tap0"):
        assert "refractctl apply" in ctl("set", "news.example", "unlisted", "true", ok=False)
    assert ctl.unlisted_on_nodes() == [[], ["news.example"]]
    ctl("apply")
    assert ctl.unlisted_on_nodes() == [["news.example"]] * 2
    ctl("set", "news.example", "max_flows", "500")


@pytest.mark.parametrize("node", ["tap0", "relay0"])
def test_a_node_whose_key_was_lost_takes_a_new_one_without_a_restart(ctl, node):
    ctl("apply")
    (ctl.folder / f"keys/node-{node}.key").unlink()
    ctl("export", node, ctl.root / "anew")
    shutil.copytree(ctl.root / "anew", ctl.root / node, dirs_exist_ok=True)
    wait_until(lambda: "down" not in ctl.states(), "the node")
    ctl("stop")


@pytest.mark.parametrize("ctl", [["relay0/keys/node-relay0.key"]], indirect=True)
def test_a_relay_that_started_without_a_node_key_takes_one(ctl):
    wait_until(lambda: "runs without a node key" in ctl("status"), "the relay's keyless port")
    shutil.copy(ctl.folder / "keys/node-relay0.key", ctl.root / "relay0/keys")
    wait_until(lambda: "down" not in ctl.states(), "the nodes")
    ctl("drain", "relay0")


def test_nodes_of_an_earlier_release_say_that_they_lack_peer_keys_and_take_them_running(ctl):
    def health():
        return ctl.page("tap0", "health") + ctl.page("relay0", "health")

    assert re.findall(r"lacks keys/peer-(\w+).key", health()) == ["tap0", "relay0"]
    ctl("apply")
    assert "lacks" not in health()
    assert {str(key.relative_to(ctl.root)) for key in ctl.root.glob("*0/keys/[pw]*")} == {
        "tap0/keys/peer-tap0.key", "relay0/keys/peer-relay0.key", "relay0/keys/wills.key"}


@pytest.mark.parametrize("node", ["tap0", "relay0"])
def test_a_node_key_that_is_deleted_gives_no_more_orders(ctl: Operator, node: str) -> None:
    ctl("apply")
    (ctl.root / node / f"keys/node-{node}.key").unlink()
    wait_until(lambda: "down" in ctl.states(), "the port to close")
    ctl("set", "limits", "streams_per_tunnel", "77", ok=False)
    assert "streams_per_tunnel = 77" not in (ctl.root / node / "fleet.toml").read_text()
    ctl.export_again(node)
    ctl("stop")


@pytest.mark.parametrize("node", ["tap0", "relay0"])
def test_a_node_that_has_lost_its_peers_says_so_and_takes_a_stop(ctl: Operator, node: str) -> None:
    ctl("apply")
    (ctl.root / node / "peers.txt").unlink()
    wait_until(lambda: "lacks a peers.txt" in ctl.page(node, "health"), "the node's complaint")
    ctl("stop")
    assert "handoffs = false" in (ctl.root / node / "fleet.toml").read_text()


def test_a_drain_does_not_carry_a_new_id_along(ctl):
    ctl("apply")
    fleet, held = ctl.folder / "fleet.toml", ctl.on_nodes()
    old = tomllib.loads(fleet.read_text())["relay"][0]["id"]
    fleet.write_text(fleet.read_text().replace(f"id = {old}\n", "id = 70\n"))
    assert "is in use" in ctl("drain", "relay0", ok=False)
    assert ctl.on_nodes() == held


def test_the_guides_chown_lets_a_relay_read_a_new_key_that_another_user_copied_in(ctl):
    """This relay runs as root without privileges, so here it is root's files that it can read."""
    ctl("apply")
    (ctl.folder / "keys/node-relay0.key").unlink()
    ctl("export", "relay0", ctl.root / "anew")
    subprocess.run(["sh", "-ec", "chown -R nobody anew; cp -a anew/* relay0"], cwd=ctl.root,
                   check=True)
    assert "down" in ctl.states()
    cure, = re.findall(r"A node's key is missing.*`(chown .*?)`",
                       (ROOT / "docs/reference/refractctl.md").read_text())
    subprocess.run(cure.replace("/var/lib/refract/NAME", "relay0").split(), cwd=ctl.root,
                   check=True)
    wait_until(lambda: "down" not in ctl.states(), "the relay")


@pytest.mark.parametrize("command", ["bundle", "stop"])
def test_a_folder_that_cannot_be_locked_is_not_written_but_holds_up_no_stop(ctl, command):
    ctl("apply")
    before = files(ctl.folder)
    said = ctl.run(command, under=["strace", "-o", "/dev/null", "-e", "inject=flock:error=ENOLCK"])
    assert said.returncode == 1 and "cannot lock" in said.stderr
    assert files(ctl.folder) == before
    for node in ("tap0", "relay0"):
        fleet = (ctl.root / node / "fleet.toml").read_text()
        assert ("handoffs = false" in fleet) == (command == "stop")


@pytest.mark.parametrize("node", ["tap0", "relay0"])
@pytest.mark.parametrize("order, state, setting", [("stop", "stopped", "handoffs = false"),
                                                   ("drain {}", "draining", "draining = true")])
def test_a_node_that_cannot_write_takes_a_stop(ctl: Operator, node: str, order: str, state: str,
                                               setting: str) -> None:
    def status() -> dict[str, str]:
        nodes = json.loads(ctl("status", "--json"))["nodes"]
        return next(each for each in nodes if each["name"] == node)

    ctl("apply")
    (ctl.root / node).chmod(0o555)
    assert f"{node} has not stored the order" in ctl(*order.format(node).split(), ok=False)
    assert status()["state"] in (state, "starting"), "it runs another fleet file"
    assert setting not in (ctl.root / node / "fleet.toml").read_text()
    (ctl.root / node).chmod(0o755)
    wait_until(lambda: setting in (ctl.root / node / "fleet.toml").read_text(), "the stored order")
    ctl("apply")


@pytest.mark.parametrize("node", ["tap0", "relay0"])
def test_a_node_that_has_missed_a_file_for_want_of_room_takes_a_drain(ctl: Operator,
                                                                      node: str) -> None:
    ctl("key", "retire")
    ctl("apply")
    (ctl.root / node).chmod(0o555)
    ctl("key", "rotate", ok=False)
    assert f"{node} is idle" in ctl("drain", node, ok=False)
    assert "draining" in ctl.states()
    (ctl.root / node).chmod(0o755)
    ctl("apply")
    assert (ctl.root / node / "fleet.toml").read_text() == ctl.fleet.read_text()


def test_a_node_deletes_a_retired_key_once_it_has_room(ctl: Operator) -> None:
    ctl("apply")
    (ctl.root / "tap0").chmod(0o555)
    assert "tap0 has not stored the order" in ctl("key", "retire", ok=False)
    (ctl.root / "tap0").chmod(0o755)
    wait_until(lambda: len(list(ctl.root.glob("tap0/keys/tag-*"))) == 1, "the key's deletion")
