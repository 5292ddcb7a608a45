"""A station as docs/operate/station.md has it: from the packages, with a folder for each node."""

import fcntl
import json
import os
import re
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from lab import labels, links, session, station, traffic
from lab.plan import Options
from lab.promises import record, trial
from lab.runtime import ROOT, in_parallel, wait_until
from operated import Station

OPTIONS = Options(taps=2, relays=2, clients=3, routes="split", decoys=("news", "files", "app"))
# For what must not happen: nodes that stopped hearing each other would have said so by then.
PAST_ANY_SILENCE = 2


@pytest.fixture(scope="module")
def running(tmp_path_factory):
    folder = tmp_path_factory.mktemp("station")
    for package in subprocess.check_output([ROOT / "packaging/build.sh"], text=True).split():
        subprocess.run(["dpkg", "-x", ROOT / package, folder / "root"], check=True)
    with session.running("operations", OPTIONS) as lab:
        ours = Station(lab, folder, folder / "root/usr/bin")
        ours.set_up()
        ours.take_over()
        yield ours


def await_load(running):
    before = running.won()
    wait_until(lambda: running.won() >= before + 30, "more handoffs", 60)


def test_the_packaged_programs_load_the_blocked_page(running):
    assert running.fetch()
    assert running.states() == {"ready"} and running.won() > 0
    busiest = json.loads(running.ctl("status", "--json"))["decoys"][0]
    assert 0 < busiest["won"] <= busiest["flows"] and busiest["age_days"] == 0
    assert re.search(r"\d+ +\d+% +0  \w+.example", running.ctl("status", "--decoys"))
    linked = subprocess.check_output(["ldd", running.bin / "refract-client"], text=True)
    assert not re.search("bpf|IPSec|cares|toml|prometheus|pcap|httplib", linked)


def test_a_rolling_upgrade_and_a_new_key_harm_no_flow_and_no_stream(running):
    lab = running.lab
    with record.watching(lab):
        traffic.start_ordinary(lab, 3, 1)
        with record.streaming(lab, 1, 3):
            await_load(running)
            running.ctl("key", "rotate")
            for tap in lab.plan.taps:
                running.start(tap)
            for relay in lab.plan.relays:
                running.ctl("drain", relay.name, "--wait", 120)
                running.start(relay)
                running.ctl("resume", relay.name)
            running.ctl("key", "retire")
            await_load(running)
            for what, job in (("visits", traffic.ordinary.JOB), ("streams", record.STREAMS)):
                wait_until(lambda: sum(lab.log(client, job).read_text().count("}\n")
                                       for client in lab.plan.clients) > 25, what, 60)
            traffic.stop_ordinary(lab)
    verdict = trial.judge(lab, [])
    assert verdict.violations == {} and verdict.cases["streams_refused"] == []
    assert verdict.counts["streams"] > 20 and verdict.counts["ordinary"] > 20
    assert not list(running.folder.glob("**/keys/*-1.key"))

    # The bundle that it was given holds only the deleted key.
    running.start(lab.plan.clients[0])
    assert running.fetch()


@pytest.mark.parametrize("halt, undo, state", [
    (["stop"], ["start"], "stopped"),
    (["set", "tap0", "observe_only", "true"], ["set", "tap0", "observe_only", "false"],
     "observing"),
])
def test_handoffs_stop_and_start(running, halt, undo, state):
    lab = running.lab
    for client in lab.plan.clients:
        lab.stop(client, station.JOB)
        # Links keep order, so its last offer has passed the tap once this is answered.
        with lab.inside(client):
            socket.create_connection((lab.plan.decoys[0].ipv4, 443), 30).close()
    running.ctl(*halt)
    assert running.nodes()["tap0"]["state"] == state
    won = running.won()
    in_parallel(running.start, lab.plan.clients)
    assert not running.fetch(seconds=4)
    assert running.won() == won
    running.ctl(*undo)
    in_parallel(running.start, lab.plan.clients)
    assert running.fetch()


def test_stop_works_whatever_is_wrong_with_the_operators_folder(running):
    fleet_file, profile = running.folder / "fleet.toml", next(running.folder.glob("profiles/*"))
    sound = {path: path.read_bytes() for path in (fleet_file, profile)}
    for path in sound:
        path.write_text("[[half an edit")
    assert "the nodes have stopped" in running.ctl("stop", ok=False)
    for node in running.lab.plan.nodes:
        assert "handoffs = false" in (running.folder / node.name / "fleet.toml").read_text()
    for path, content in sound.items():
        path.write_bytes(content)
    running.ctl("apply")
    assert running.states() == {"stopped"}
    running.ctl("start")
    assert running.states() == {"ready"}


def test_stop_does_not_wait_for_another_command(running):
    on_a_tap = running.folder / "tap0/fleet.toml"
    folder = os.open(running.folder, os.O_RDONLY)
    fcntl.flock(folder, fcntl.LOCK_EX)
    with ThreadPoolExecutor() as pool:
        pool.submit(running.ctl, "stop")
        try:
            wait_until(lambda: "handoffs = false" in on_a_tap.read_text(), "a stop")
        finally:
            os.close(folder)
    assert running.states() == {"stopped"}
    running.ctl("start")


def test_the_backplane_key_can_be_replaced(running):
    def keys():
        return {path.read_text() for name in ("backplane", "wills", "peer-*")
                for path in running.folder.glob(f"**/keys/{name}.key")}

    old = keys()
    assert "handoffs are on" in running.ctl("key", "replace-backplane", ok=False)
    running.ctl("stop")
    running.ctl("key", "replace-backplane")
    assert len(keys()) == 2 + len(running.lab.plan.nodes) and not keys() & old
    time.sleep(PAST_ANY_SILENCE)
    # They still hear each other.
    assert {(node["state"], node["detail"]) for node in running.nodes().values()} == {
        ("stopped", "a change waits for its restart")}
    in_parallel(running.start, running.lab.plan.nodes)
    running.ctl("start")
    assert running.fetch()


def test_a_node_that_missed_a_change_shows_it_and_catches_up(running):
    relay = running.lab.plan.relays[1]
    running.lab.stop(relay, station.JOB)
    said = running.ctl("set", "limits", "streams_per_tunnel", 99, ok=False)
    assert "relay1 does not have" in said
    assert re.search(r"relay1 +relay +down", running.ctl("status"))
    running.start(relay)
    assert running.nodes()["relay1"]["state"] == "outdated"
    running.ctl("apply")
    assert running.states() == {"ready"}


def test_a_change_that_waits_for_a_restart_holds_up_no_other(running):
    relay = running.lab.plan.relays[0]
    assert "does not have" not in running.ctl("set", relay.name, "shards", 2)
    running.ctl("drain", relay.name, "--wait", 120)
    running.start(relay)
    running.ctl("resume", relay.name)
    assert "runs 2 shard(s)" in running.lab.log(relay, station.JOB).read_text()
    assert running.states() == {"ready"} and running.fetch()


def test_taps_keep_a_relays_shards_until_it_restarts(running):
    relay, tap = running.lab.plan.relays[1], running.lab.plan.taps[0]

    def heard():
        return station.metrics(running.lab, tap)["refract_tap_relays_up"]

    running.ctl("set", relay.name, "shards", 3)
    others = heard() - 1
    running.start(relay)
    wait_until(lambda: heard() == others + 3, "the new shards")
    running.ctl("set", relay.name, "shards", 1)
    time.sleep(PAST_ANY_SILENCE)
    assert heard() == others + 3 and running.states() == {"ready"}
    running.start(relay)


def test_a_node_in_use_is_not_moved(running):
    for key, value in (("port", 7400), ("id", 99)):
        assert "refractctl drain relay0" in running.ctl("set", "relay0", key, value, ok=False)
    assert running.states() == {"ready"}


def test_a_taps_drain_ends_while_the_other_works_and_harms_nothing(running):
    lab = running.lab
    in_parallel(running.start, lab.plan.clients)
    with record.watching(lab), record.streaming(lab, 2, 3):
        await_load(running)
        with links.changing(lab) as conditions:
            conditions.avoided = ["tap0"]
        running.ctl("drain", "tap0", "--wait", 150)
        lab.stop("tap0", station.JOB)
        lab.output("tap0", [running.bin / "refract-tap", "--fleet",
                            running.folder / "tap0/fleet.toml", "--name", "tap0", "--detach",
                            "--pin-dir", station.state_dir(lab, lab.plan.taps[0])])
        running.start(lab.plan.taps[0])
        running.ctl("resume", "tap0")
        with links.changing(lab) as conditions:
            conditions.avoided = []
        await_load(running)
    verdict = trial.judge(lab, [])
    assert verdict.violations == {} and verdict.counts["streams"] > 5


def test_a_node_obeys_only_its_own_key(running):
    key = running.folder / "keys/node-tap0.key"
    right, before = key.read_text(), (running.folder / "tap0/fleet.toml").read_text()
    key.write_text((running.folder / "keys/node-tap1.key").read_text())
    assert "another node key" in running.ctl("stop", ok=False)
    assert (running.folder / "tap0/fleet.toml").read_text() == before
    key.write_text(right)
    running.ctl("start")


def test_clients_leave_a_site_that_opts_out(running):
    lab, client = running.lab, running.lab.plan.clients[0]
    log = lab.log(client, station.JOB)
    seen = len(log.read_text())
    running.ctl("decoy", "opt-out", "files.example")
    wait_until(lambda: running.fetch() and "newer bundle" in log.read_text()[seen:], "a bundle", 60)
    since = time.time_ns()
    lab.output(client, [traffic.LAB_WEB, "download", "--proxy", station.PROXY, "--bytes", 3 << 20])

    def visited():
        return {flow.decoy_ip for flow, logged in labels.client_flows(lab).items()
                if flow.client_ip == client.ipv4 and logged[-1].start_ns > since}

    # A visit is logged when it ends, which may be after the download.
    wait_until(visited, "a visit's end", 60)
    assert lab.plan.host("files").ipv4 not in visited()


def test_the_status_page_in_a_browser(running, tmp_path):
    lab = running.lab
    lab.stop("relay1", station.JOB)
    lab.spawn("operator", "page", [running.bin / "refractctl", "--fleet",
                                   running.folder / "fleet.toml", "status", "--serve"])
    lab.wait_for("operator", "page", lambda: lab.listening("operator", 9400))
    shown = lab.output("operator", [
        "chromium", "--headless", "--no-sandbox", "--disable-gpu", "--no-first-run",
        "--disable-background-networking", f"--user-data-dir={tmp_path}",
        "--virtual-time-budget=3000", "--dump-dom", "http://127.0.0.1:9400/"])
    lab.stop("operator", "page")
    running.start(lab.plan.host("relay1"))
    assert "2 of 2 taps ready · 1 of 2 relays ready" in shown
    assert '<tr class="down"><td>relay1</td><td>down: no answer' in shown
    assert "The bundle expires on" in shown
    assert shown.count("<svg") == 4 and "NaN" not in shown
