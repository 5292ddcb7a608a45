"""No folder, however old or damaged, takes from the nodes what users need."""

import shutil
import tomllib
from contextlib import contextmanager

import pytest

from lab import profiles, session, station
from lab.plan import Options
from lab.runtime import wait_until
from operated import Station

OPTIONS = Options(taps=1, relays=2, clients=1, decoys=("news", "files"))


@contextmanager
def new_station(name, tmp_path_factory):
    with session.running(name, OPTIONS) as lab:
        ours = Station(lab, tmp_path_factory.mktemp("nodes"))
        ours.master = tmp_path_factory.mktemp("master")
        ours.set_up()
        ours.take_over()
        yield ours


@pytest.fixture(scope="module")
def running(tmp_path_factory):
    with new_station("backup", tmp_path_factory) as ours:
        yield ours


@pytest.fixture
def untouched(tmp_path_factory):
    """A station that still has its first key, and whose client has its first bundle."""
    with new_station("untouched", tmp_path_factory) as ours:
        yield ours


def back_up(running, tmp_path):
    """Backs the operator's folder up now. The result puts it back when called."""
    def put_back():
        shutil.rmtree(running.master)
        shutil.copytree(tmp_path / "backup", running.master)

    shutil.copytree(running.master, tmp_path / "backup")
    return put_back


@pytest.fixture
def restore(running, tmp_path):
    return back_up(running, tmp_path)


def contents(folder):
    return {str(path.relative_to(folder)): path.read_bytes()
            for path in folder.rglob("*") if path.is_file()}


def on_nodes(running):
    return {node.name: contents(running.folder / node.name) for node in running.lab.plan.nodes}


def setting(folder, table, key):
    return tomllib.loads((folder / "fleet.toml").read_text())[table].get(key)


def stop_node(running, name):
    running.lab.stop(name, station.JOB)


def start_node(running, name):
    running.start(running.lab.plan.host(name))


def test_a_restored_folder_sends_nothing_until_it_has_caught_up(untouched, tmp_path):
    running, restore = untouched, back_up(untouched, tmp_path)
    client = running.lab.plan.clients[0]
    running.ctl("key", "rotate")
    log = running.lab.log(client, station.JOB)
    wait_until(lambda: running.fetch() and "newer bundle" in log.read_text(), "a bundle", 60)
    running.ctl("key", "retire")
    news = profiles.learned(running.lab.name, OPTIONS)["news"]
    running.ctl("decoy", "remove", "news.example")
    running.ctl("decoy", "add", "news.example", "--profile", news, "--address",
                *running.lab.plan.host("news").addresses)
    lost, held = contents(running.master), on_nodes(running)

    restore()
    shutil.rmtree(running.master / "profiles")
    assert running.states() == {"ahead"}
    for words in (["apply"], ["bundle"], ["key", "rotate"], ["resume", "relay0"]):
        assert "refractctl recover" in running.ctl(*words, ok=False)
    running.ctl("recover")
    assert contents(running.master).items() >= lost.items()
    assert not list(running.master.glob("keys/*-1.key"))
    assert running.states() == {"ready"}
    running.ctl("apply")
    assert on_nodes(running) == held
    running.start(client)
    assert running.fetch()


def test_nodes_refuse_a_folder_that_has_overtaken_them(running, restore):
    running.ctl("set", "limits", "streams_per_tunnel", 100)
    held = on_nodes(running)
    restore()
    for node in ("relay0", "relay1"):
        stop_node(running, node)
    # Without its key the tap cannot be asked, so no node is seen to be ahead.
    (running.master / "keys/node-tap0.key").unlink()
    for count in (201, 202, 203):
        running.ctl("set", "limits", "streams_per_tunnel", count, ok=False)
    # Asked at a wrong port, relay0 is not seen either, and has to refuse by itself.
    running.ctl("set", "relay0", "port", 7400, ok=False)
    start_node(running, "relay0")
    said = running.ctl("set", "relay0", "port", 7300, ok=False)
    assert "relay0 does not have the change: it holds a change" in said
    start_node(running, "relay1")
    assert "refractctl recover" in running.ctl("apply", ok=False)
    assert on_nodes(running) == held
    shutil.copy(running.folder / "tap0/keys/node-tap0.key", running.master / "keys")
    running.ctl("recover")
    assert setting(running.master, "limits", "streams_per_tunnel") == 100
    assert running.states() == {"ready"}


def test_nodes_that_two_folders_have_changed_are_joined_on_an_order(running, restore):
    stop_node(running, "relay1")
    running.ctl("set", "limits", "streams_per_tunnel", 101, ok=False)
    restore()
    start_node(running, "relay1")
    keys = {name: running.master / f"keys/node-{name}.key" for name in ("tap0", "relay0")}
    right = {key: key.read_text() for key in keys.values()}
    for key in right:
        key.write_text("0" * 64)
    running.ctl("set", "limits", "streams_per_tunnel", 102, ok=False)
    for key, text in right.items():
        key.write_text(text)

    assert "--from NODE" in running.ctl("recover", ok=False)
    running.ctl("recover", "--from", "relay0")
    running.ctl("apply")
    assert setting(running.folder / "relay1", "limits", "streams_per_tunnel") == 101
    assert running.states() == {"ready"}


def test_stop_and_start_work_from_an_old_folder_and_change_nothing_else(running, restore):
    running.ctl("set", "limits", "streams_per_tunnel", 103)
    restore()
    for order, on in (("stop", False), ("start", True)):
        running.ctl(order)
        for node in running.lab.plan.nodes:
            assert setting(running.folder / node.name, "station", "handoffs") is on
            assert setting(running.folder / node.name, "limits", "streams_per_tunnel") == 103
    running.ctl("recover")


def test_no_change_undoes_a_stop_or_a_start_that_the_folder_has_forgotten(running, restore,
                                                                          tmp_path):
    running.ctl("stop")
    stopped = shutil.copytree(running.master, tmp_path / "stopped")
    restore()
    running.ctl("apply")
    assert running.states() == {"stopped"}
    running.ctl("start")
    shutil.copytree(stopped, running.master, dirs_exist_ok=True)
    running.ctl("apply")
    assert running.states() == {"ready"}


def test_stop_finds_the_nodes_that_the_fleet_file_has_lost(running, restore):
    fleet = running.master / "fleet.toml"
    fleet.write_text(fleet.read_text().partition("[[relay]]")[0])
    (running.master / ".fleet.sent").unlink()
    running.ctl("stop")
    restore()
    assert running.states() == {"stopped"}
    running.ctl("start")


def test_a_lost_node_key_is_not_taken_for_a_choice(running, tmp_path):
    shutil.move(running.master / "keys/node-relay1.key", tmp_path)
    assert "relay1 was not stopped" in running.ctl("stop", ok=False)
    assert "relay1 does not have" in running.ctl("start", ok=False)
    assert "relay1 does not have" in running.ctl("apply", ok=False)
    shutil.move(tmp_path / "node-relay1.key", running.master / "keys")
    running.ctl("apply")


def test_a_new_key_waits_for_every_node_and_the_old_one_for_every_bundle(running):
    def handed_out():
        return running.ctl("bundle", "show", running.folder / "relay0/bundle.txt")

    before = handed_out()
    stop_node(running, "tap0")
    running.ctl("key", "rotate", ok=False)
    assert handed_out() == before
    assert "nothing was changed" in running.ctl("key", "retire", ok=False)
    start_node(running, "tap0")
    running.ctl("key", "rotate")
    assert handed_out() != before

    stop_node(running, "relay1")
    running.ctl("bundle", ok=False)
    assert "relay1 may lack" in running.ctl("key", "retire", ok=False)
    start_node(running, "relay1")
    assert running.nodes()["relay1"]["state"] == "outdated"
    assert "newest bundle.txt" in running.ctl("key", "retire", ok=False)
    running.ctl("apply")
    running.ctl("key", "retire")
    assert running.states() == {"ready"}


@pytest.mark.parametrize("name", ["tap0", "relay0"])
def test_a_failed_reload_shows_and_is_tried_again(running, name):
    lab, folder = running.lab, running.folder / name
    key = next(folder.glob("keys/*-[0-9]*.key"))
    running.ctl("set", name, "draining", "true")
    hidden = key.rename(folder / "hidden")
    (folder / "fleet.toml").touch()
    wait_until(lambda: not station.ready(lab, lab.plan.host(name)), "the failure to show")
    assert key.name in running.nodes()[name]["detail"]
    hidden.rename(key)
    wait_until(lambda: station.ready(lab, lab.plan.host(name)), "another reload")
    running.ctl("resume", name)
