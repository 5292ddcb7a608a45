"""However a change is made, it is judged by how it differs from what is in force."""

import os
import re
import shutil
import subprocess
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from lab.fleet import NO_NAT
from lab.runtime import wait_until
from running_station import Operator, list_anew
from test_refractctl import files

RELAY = '\n[[relay]]\nname = "spare"\nid = {}\naddress = "127.0.0.{}"\n'
TAP = ('\n[[tap]]\nname = "east"\nid = 30\naddress = "127.0.0.30"\nclient_interface = "a"\n'
       'decoy_interface = "b"\nbackplane_interface = "c"\n')


def exported_key(ctl: Operator, name: str) -> str:
    ctl("export", name, ctl.root / "out")
    return (ctl.root / f"out/keys/node-{name}.key").read_text()


def closed_ports(folder: Path) -> list[int] | None:
    return tomllib.loads((folder / "fleet.toml").read_text())["egress"].get("closed_ports")


@pytest.mark.parametrize("node", ["tap0", "relay0"])
def test_a_node_gets_no_new_name_whether_or_not_it_answers(ctl: Operator, node: str) -> None:
    ctl("apply")
    folder, held = files(ctl.folder), ctl.on_nodes()
    assert f"{node} cannot become east" in ctl("set", node, "name", "east", ok=False)
    assert files(ctl.folder) == folder
    ctl.edit(f'"{node}"', '"east"')
    with ctl.not_reaching(node):
        assert f"{node} cannot become east" in ctl("apply", ok=False)
    assert ctl.on_nodes() == held


def test_an_edit_does_not_drop_a_node_that_is_in_use(ctl: Operator) -> None:
    ctl("apply")
    held = ctl.on_nodes()
    ctl.fleet.write_text(re.sub(r"\[\[relay\]\]\n(.+\n)+", "", ctl.fleet.read_text()))
    assert "relay0 is in use" in ctl("apply", ok=False)
    assert ctl.on_nodes() == held and (ctl.folder / "keys/node-relay0.key").exists()
    ctl("relay", "remove", "relay0", "--force")
    assert not (ctl.folder / "keys/node-relay0.key").exists()


@pytest.mark.parametrize("relay", ["drains", "takes no orders"])
def test_an_edit_does_not_drop_a_relay_that_may_have_streams(ctl: Operator, relay: str) -> None:
    if relay == "drains":
        ctl("set", "relay0", "draining", "true")
    else:
        (ctl.folder / "keys/node-relay0.key").unlink()
    ctl.fleet.write_text(re.sub(r"\[\[relay\]\]\n(.+\n)+", "", ctl.fleet.read_text()))
    assert "relay0 is in use" in ctl("apply", ok=False)


def test_an_edit_does_not_drop_a_relay_that_is_not_heard(ctl: Operator) -> None:
    ctl("apply")
    chain = "type filter hook input priority 0; ip daddr 198.19.128.1 tcp dport 7300 drop;"
    subprocess.run(["nsenter", f"--net=/proc/{ctl.host.pid}/ns/net", "nft", "-f", "-"], check=True,
                   input=f"table ip gone {{ chain in {{ {chain} }}; }}", text=True)
    ctl.fleet.write_text(re.sub(r"\[\[relay\]\]\n(.+\n)+", "", ctl.fleet.read_text()))
    assert "relay0 is in use" in ctl("apply", ok=False)


def test_a_spare_follows_its_hosts_egress_addresses(ctl: Operator) -> None:
    ctl("set", "relay0", "egress_addresses", "198.19.129.1")
    ctl("relay", "add", "spare", "--address=198.19.128.1", "--port=7400", "--draining")
    ctl("set", "relay0", "egress_addresses", "198.19.128.1")
    assert tomllib.loads(ctl.fleet.read_text())["relay"][1]["egress_addresses"] == "198.19.128.1"


def test_a_command_does_not_overwrite_an_edit_that_is_saved_meanwhile(ctl: Operator) -> None:
    decoy, slow = ctl.decoys()[0], ctl.root / "slow"
    os.mkfifo(slow)
    with ThreadPoolExecutor() as beside:
        command = beside.submit(ctl.run, "decoy", "add", decoy["name"], "--address",
                                *decoy["addresses"], "--profile", slow)
        with slow.open("wb") as pipe:
            ctl.edit("[egress]\n", "[egress]\nclosed_ports = [465]\n")
            slow.unlink()
            pipe.write(Path(shutil.copy(ctl.folder / decoy["profile"], slow)).read_bytes())
    assert "edited meanwhile" in command.result().stderr
    assert closed_ports(ctl.folder) == [465]


def test_a_spare_dials_from_its_hosts_egress_addresses(ctl: Operator) -> None:
    ctl("set", "relay0", "egress_addresses", "198.19.129.1")
    ctl("relay", "add", "spare", "--address=198.19.128.1", "--port=7400", "--draining")
    assert tomllib.loads(ctl.fleet.read_text())["relay"][1]["egress_addresses"] == "198.19.129.1"
    ctl("set", "spare", "egress_addresses", "[]")
    assert "egress_addresses" in ctl("relay", "swap", "relay0", "spare", ok=False)


def test_a_restore_does_not_take_a_thief_who_answers_for_the_replacement(ctl: Operator) -> None:
    ctl("apply")
    ctl.back_up()
    ctl("relay", "remove", "relay0", "--force")
    ctl("relay", "add", "relay0", "--address=198.19.128.1", ok=False)
    held = files(ctl.root / "relay0")
    ctl.restore()
    for words in (["recover"], ["set", "relay0", "draining", "true"]):
        ctl.run(*words)
    assert not (ctl.folder / "keys/node-relay0.key").exists()
    assert files(ctl.root / "relay0") == held


def test_an_edit_does_not_drop_a_tap_whose_daemon_is_silent(ctl: Operator) -> None:
    ctl("apply")
    held = ctl.on_nodes()
    ctl.fleet.write_text(re.sub(r"\[\[tap\]\]\n(.+\n)+", "", ctl.fleet.read_text()))
    with ctl.not_reaching("tap0"):
        assert "tap0 is in use" in ctl("apply", ok=False)
        (ctl.folder / "keys/node-tap0.key").unlink()
        assert "tap0 is in use" in ctl("apply", ok=False)
        assert ctl.on_nodes() == held
        ctl("tap", "remove", "tap0")


@pytest.mark.parametrize("way", ["two edits", "one edit", "a new address", "a restore"])
def test_a_replacement_does_not_get_a_stolen_nodes_key(ctl: Operator, way: str) -> None:
    ctl("apply")
    without = ctl.fleet.read_text()
    ctl.fleet.write_text(without + RELAY.format(20, 20))
    ctl("apply")
    stolen = exported_key(ctl, "spare")
    assert exported_key(ctl, "spare") == stolen
    if way == "a restore":
        ctl.back_up()
        ctl("relay", "remove", "spare")
        ctl("relay", "add", "spare", "--address", "127.0.0.21", *NO_NAT)
        ctl.restore()
        ctl.run("recover")
    else:
        if way == "two edits":
            ctl.fleet.write_text(without)
            ctl("apply")
        ctl.fleet.write_text(without + RELAY.format(20 if way == "a new address" else 21, 21))
    own = exported_key(ctl, "spare")
    assert own != stolen
    ctl("apply", ok=False)
    assert (ctl.folder / "keys/node-spare.key").read_text() == own


def test_a_restore_does_not_bring_back_a_node_key_that_was_replaced(ctl: Operator) -> None:
    ctl("apply")
    ctl.back_up()
    key = ctl.folder / "keys/node-relay0.key"
    old = key.read_text()
    key.unlink()
    ctl.export_again("relay0")
    ctl.restore()
    assert exported_key(ctl, "relay0") != old


def test_only_decoy_remove_ends_an_opt_out(ctl: Operator) -> None:
    ctl("apply")
    in_editor = ctl.fleet.read_text()
    ctl("decoy", "opt-out", "news.example")
    assert "decoy remove" in ctl("set", "news.example", "opted_out", "false", ok=False)
    for lost in ([], [".fleet.sent"]):
        ctl.fleet.write_text(in_editor)
        ctl.edit("[egress]\n", f"[egress]\nclosed_ports = [{465 + len(lost)}]\n")
        for name in lost:
            (ctl.folder / name).unlink()
        assert "lost the opt-out of news.example" in ctl("decoy", "survey", ok=False)
        assert "news.example stays opted out" in ctl("apply")
        assert "news.example" not in ctl.handed_out() and "opted out" in ctl.handed_out()
        assert closed_ports(ctl.root / "relay0") == [465 + len(lost)]
    ctl("decoy", "remove", "news.example")
    assert "opted out" not in ctl.handed_out()


def test_a_site_that_is_removed_by_hand_is_taken_from_the_surveys(ctl: Operator) -> None:
    record = ctl.folder / "surveys/news.example.json"
    record.parent.mkdir()
    record.write_text("{}")
    ctl("apply")
    table = r'\[\[decoy\]\]\nname = "news.example"\n(.+\n)+'
    ctl.fleet.write_text(re.sub(table, "", ctl.fleet.read_text()))
    ctl("apply")
    assert "news.example" not in ctl.handed_out() and not record.exists()


def test_an_editors_older_copy_does_not_list_a_removed_node_again(ctl: Operator) -> None:
    ctl("relay", "add", "spare", "--address", "127.0.0.20", *NO_NAT)
    in_editor = ctl.fleet.read_text()
    ctl("relay", "remove", "spare")
    ctl.fleet.write_text(in_editor)
    assert "may be a removed node's" in ctl("apply", ok=False)
    assert "spare" not in (ctl.root / "tap0/peers.txt").read_text()
    ctl("relay", "remove", "spare")


def test_an_older_copy_does_not_give_a_replacement_the_removed_nodes_id(ctl: Operator) -> None:
    ctl("relay", "add", "spare", "--address", "127.0.0.20", *NO_NAT)
    in_editor = ctl.fleet.read_text()
    ctl("relay", "remove", "spare")
    ctl("relay", "add", "spare", "--address", "127.0.0.21", *NO_NAT)
    held = ctl.on_nodes()
    ctl.fleet.write_text(in_editor)
    assert "may be a removed node's" in ctl("apply", ok=False)
    assert ctl.on_nodes() == held


def test_recover_from_keeps_a_relays_key_until_that_is_given_up(ctl: Operator) -> None:
    ctl("apply")
    ctl.back_up()
    with ctl.not_reaching("tap0"):
        ctl("bundle", ok=False)
    ctl.restore()
    with ctl.not_reaching("relay0"):
        ctl("relay", "add", "spare", "--address", "127.0.0.20", *NO_NAT, ok=False)
        exported = exported_key(ctl, "spare")
    assert "spare stays listed" in ctl("recover", "--from=relay0", ok=False)
    key = ctl.folder / "keys/node-spare.key"
    assert key.read_text() == exported
    assert "--give-up spare" in ctl("relay", "remove", "spare", ok=False)
    ctl("apply", "--give-up", "spare", ok=False)
    ctl("relay", "remove", "spare")
    assert not key.exists()


def part_ways(ctl: Operator, on_relay: str, on_tap: str) -> None:
    """Two folders add those tables, and each reaches one node. The second folder stays."""
    ctl("apply")
    ctl.back_up()
    for tables, missed in ((on_relay, "tap0"), (on_tap, "relay0")):
        ctl.restore()
        ctl.fleet.write_text(ctl.fleet.read_text() + tables + f"# without {missed}\n")
        with ctl.not_reaching(missed):
            ctl("apply", ok=False)


@pytest.mark.parametrize("adder", ["this folder", "another"])
@pytest.mark.parametrize("theirs", ["", RELAY.format(31, 31), RELAY.format(30, 31)],
                         ids=["no node", "a node", "a node with its id"])
def test_recover_from_drops_no_tap_that_may_be_in_use(ctl: Operator, theirs: str,
                                                      adder: str) -> None:
    part_ways(ctl, theirs, TAP + "source_filter = true\n")
    if adder == "another":
        ctl.restore()
    assert "east stays listed" in ctl("recover", "--from=relay0")
    ctl("apply")
    for node in ("tap0", "relay0"):
        east = tomllib.loads((ctl.root / node / "fleet.toml").read_text())["tap"][1]
        assert (east["address"], east["source_filter"]) == ("127.0.0.30", True)


@pytest.mark.parametrize("remover", ["the nodes' folder", "this folder"])
def test_recover_keeps_a_tap_out_that_either_folder_removed(ctl: Operator, remover: str) -> None:
    ctl.fleet.write_text(ctl.fleet.read_text() + TAP)
    ctl("apply")
    ctl.back_up()
    changes = [["tap", "remove", "east"], ["bundle"]]
    theirs, ours = reversed(changes) if remover == "this folder" else changes
    ctl(*theirs)
    ctl.restore()
    with ctl.not_reaching("tap0", "relay0"):
        ctl(*ours, ok=False)
    ctl("recover")
    ctl("apply")
    assert "east" not in (ctl.root / "relay0/peers.txt").read_text()


def test_a_backplane_key_that_both_branches_replaced_is_replaced_again(ctl: Operator) -> None:
    ctl("apply")
    ctl("stop")
    ctl.give_up_relays_branch(["key", "replace-backplane"], ["key", "replace-backplane"])
    keys = [ctl.root / node / "keys/backplane.key" for node in ("tap0", "relay0")]
    old = {key.read_text() for key in keys}
    ctl("apply")
    assert keys[0].read_text() == keys[1].read_text() not in old


@pytest.mark.parametrize("relay", ["behind", "apart", "apart, as is the folder"])
def test_recover_from_does_not_undo_what_shut_a_thief_out(ctl: Operator, relay: str) -> None:
    ctl("apply")
    ctl("stop")
    ctl("relay", "add", "stolen", "--address", "127.0.0.20", *NO_NAT)
    ctl.back_up()
    with ctl.not_reaching("relay0"):
        for words in (["relay", "remove", "stolen"], ["key", "replace-backplane"]):
            ctl(*words, ok=False)
        list_anew(ctl, ctl.decoys()[0], 1, ok=False)
    key = (ctl.root / "tap0/keys/backplane.key").read_text()
    ctl.restore()
    if relay != "behind":
        with ctl.not_reaching("tap0"):
            ctl("set", "limits", "streams_per_tunnel", "77", ok=False)
    if relay == "apart":
        ctl.restore()
    ctl("recover", "--from=relay0")
    ctl("apply")
    for node in ("tap0", "relay0"):
        assert (ctl.root / node / "keys/backplane.key").read_text() == key
        assert "stolen" not in (ctl.root / node / "peers.txt").read_text()


def test_a_relay_that_only_the_other_folder_lists_is_not_given_up_unasked(ctl: Operator) -> None:
    ctl.give_up_relays_branch(["relay", "add", "theirs", "--address", "127.0.0.20", *NO_NAT],
                              ["bundle"])
    with ctl.not_reaching("relay0"):
        assert "--give-up theirs" in ctl("relay", "remove", "theirs", ok=False)
    ctl("apply", "--give-up", "theirs")
    assert '"theirs"' in (ctl.root / "relay0/fleet.toml").read_text()


@pytest.mark.parametrize("command", [["apply"], ["export", "east", "../out"]])
def test_a_tap_that_is_written_by_hand_only_observes(ctl: Operator, command: list[str]) -> None:
    ctl.fleet.write_text(ctl.fleet.read_text() + TAP)
    assert "east only observes" in ctl(*command)
    taps = tomllib.loads(ctl.fleet.read_text())["tap"]
    assert [tap.get("source_filter") for tap in taps] == [True, False]
    assert "east is in service" in ctl.run("tap", "confirm", "east", "--source-filter").stdout


@pytest.mark.parametrize("way", ["exported", "exported after the backup", "copied"])
def test_a_restore_keeps_an_edit_that_the_nodes_run(ctl: Operator, way: str) -> None:
    """A copy is all that an export of 0.5.0 made."""
    ctl("apply")
    if way == "exported after the backup":
        ctl.back_up()
    ctl.edit("[egress]\n", "[egress]\nclosed_ports = [465]\n")
    for node in ("tap0", "relay0"):
        if way == "copied":
            shutil.copy(ctl.fleet, ctl.root / node)
        else:
            ctl.export_again(node)
    wait_until(lambda: not ctl.states() & {"outdated", "down"}, "the edit")
    if way != "exported after the backup":
        ctl.back_up()
    ctl.restore()
    ctl("recover")
    ctl("apply")
    assert closed_ports(ctl.root / "relay0") == [465]


def test_a_stored_tap_with_no_statement_serves_once_a_change_has_written_one(ctl: Operator) -> None:
    def withholds() -> bool:
        return "refract_tap_gated_flows" in ctl.page("tap0", "metrics")

    assert "source_filter" not in ctl.fleet.read_text() and withholds()
    assert "tap0 stays in service" in ctl("apply")
    assert not withholds()
    ctl("set", "tap0", "source_filter", "false")
    ctl.edit("source_filter = false\n", "")
    assert "tap0 only observes" in ctl("apply")
    assert withholds()
