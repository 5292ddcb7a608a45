"""What each release stored, in released/, opens whole. The keys were made for a lab."""

import json
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from lab import runtime
from lab.runtime import BIN, ROOT, SEALED, wait_until
from stored_day import on_day
from test_refractctl import padded

# Of each: its publisher, and how many relays and decoys it has.
RELEASES = {"0.1.0": ("a825-5564-c0ef-688a-9cda-ea93-a56c-d160", 1, 2),
            "0.2.0": ("5ba8-0e81-98a8-9c11-6b78-c71d-95db-30c9", 2, 3),
            "0.3.0": ("d165-2d7a-d8b5-4ab1-7e1c-5c9b-ce38-5e53", 2, 3),
            "0.4.0": ("eee1-64f1-6023-f1d0-61c5-3fa7-994a-d47b", 2, 3),
            "0.5.0": ("9b81-8dac-3152-4725-5897-a35e-1975-8f19", 2, 3),
            "5b999a08": ("9b81-8dac-3152-4725-5897-a35e-1975-8f19", 2, 1),
            "0.6.0": ("e667-e9c4-52d1-4d8b-9834-5a5d-72fa-d510", 2, 4)}
# Leases took three taps.
TAPS = dict.fromkeys(RELEASES, 2) | {"0.5.0": 3}
WARDENS = dict.fromkeys(RELEASES, 0) | {"0.6.0": 1}
CLIENTS_PROFILES = {"0.1.0": 2, "0.2.0": 3, "0.3.0": 3, "0.4.0": 3, "0.5.0": 2, "5b999a08": 1,
                    "0.6.0": 3}
STORED_AT = {"0.1.0": "2027-01-05 20:00:00", "0.2.0": "2027-01-05 20:00:00",
             "0.3.0": "2027-01-06 12:00:00", "0.4.0": "2027-01-08 20:00:00",
             "0.5.0": "2027-01-09 12:00:00", "5b999a08": "2027-01-10 03:00:00",
             "0.6.0": "2027-01-10 12:00:00"}


def sealed(release, *command):
    """The fleet file names a lab's addresses, to which nothing may be sent from here."""
    return [*SEALED, *on_day(STORED_AT[release]), *command]


@pytest.fixture(params=RELEASES)
def stored(request, tmp_path):
    folder = tmp_path / request.param
    shutil.copytree(Path(__file__).with_name("released") / request.param, folder)
    for key in folder.glob("*/keys/*"):
        key.chmod(0o600)
    return folder


def contents(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def ctl(folder, *words):
    return subprocess.check_output(sealed(folder.name, BIN / "refractctl", *words),
                                   cwd=folder / "station", text=True)


def start_client(bundle, state):
    command = sealed(state.parent.name, "timeout", "30", BIN / "refract-client", bundle,
                     "--state", state)
    with subprocess.Popen(command, stdin=subprocess.DEVNULL, stderr=subprocess.PIPE,
                          text=True) as client:
        said = ""
        while "connecting" not in said and (line := client.stderr.readline()):
            said += line
        client.terminate()
        said += client.stderr.read()
    assert "proxy at" in said and "first use" not in said and "damaged" not in said
    assert "MB today" in said, "it must have run to its end, where it stores its notes"


def test_the_station_opens_unchanged(stored):
    before = contents(stored / "station")
    publisher, relays, decoys = RELEASES[stored.name]
    assert f"{TAPS[stored.name]} taps, {relays} relays, {decoys} decoys" in ctl(stored, "check")
    assert publisher in ctl(stored, "bundle", "show", "bundle.txt")
    nodes = json.loads(ctl(stored, "status", "--json"))["nodes"]
    assert len(nodes) == TAPS[stored.name] + relays + WARDENS[stored.name]
    ctl(stored, "export", "relay0", stored / "relay0")
    assert contents(stored / "station") == before


def test_every_profile_holds_what_it_did(stored):
    """shown.txt is what a release since 0.4.0 printed: each one's id, and a mean of its draws."""
    files = sorted([*stored.glob("station/**/*.profile"), *stored.glob("client/profiles/*")])
    shown = "".join(ctl(stored, "profile", "show", file) for file in files)
    assert shown == (stored / "shown.txt").read_text()


def test_the_client_starts_from_its_folder_and_keeps_what_is_in_it(stored):
    state = stored / "client"
    before = contents(state)
    start_client(state / "given.bundle", state)
    assert contents(state).items() >= before.items()


def test_a_bundle_signed_today_has_the_same_publisher_and_starters(stored):
    """A client files each profile under its starter's hash, and deletes those of no starter."""
    for key in stored.glob("station/keys/node-*"):
        key.unlink()
    ctl(stored, "bundle")
    before = contents(stored / "client/profiles")
    start_client(stored / "station/bundle.txt", stored / "client")
    assert len(before) == CLIENTS_PROFILES[stored.name]
    assert contents(stored / "client/profiles") == before


# One host for a tap and a relay, with the addresses and ports that the stored fleet file names.
HOST = """
    ip link set lo up
    for port in west east backplane; do
        ip link add $port mtu 3400 type veth peer name $port-peer mtu 3400
        ethtool -K $port-peer gro on
        ip link set $port up
        ip link set $port-peer up
    done
    ip address add 198.19.129.1/24 dev backplane
    ip address add 198.19.128.1/24 dev backplane
    mkdir pins
    mount -t bpf bpf pins
    "$0/refract-tap" --fleet tap0/fleet.toml --name tap0 --pin-dir pins/tap0 &
    tap=$!
    "$0/refract-relay" --fleet relay0/fleet.toml --name relay0 &
    relay=$!
    echo
    read -r _ || kill $tap $relay
    wait
"""


def remembered_by_tap(stored):
    """Relays and decoys, of which 0.4.0's record has two that its fleet file no longer lists."""
    return {line for record in stored.glob("tap0/*.record")
            for line in record.read_text().splitlines() if not line.startswith("port")}


@pytest.mark.parametrize("stored", ["0.3.0", "0.4.0", "0.5.0", "5b999a08", "0.6.0"], indirect=True)
def test_exported_nodes_start_and_take_orders(stored):
    remembered = remembered_by_tap(stored)
    with subprocess.Popen(["unshare", "--net", "--mount", "sh", "-ec", HOST, BIN], cwd=stored,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as host:
        assert host.stdout.readline()

        def order(*words):
            return subprocess.run(
                ["nsenter", f"--net=/proc/{host.pid}/ns/net", *on_day(STORED_AT[stored.name]),
                 BIN / "refractctl", *words], cwd=stored / "station", capture_output=True,
                text=True)

        def answering():
            nodes = json.loads(order("status", "--json").stdout)["nodes"]
            return {node["name"] for node in nodes if node["state"] not in ("down", "outdated")}

        wait_until(lambda: answering() == {"tap0", "relay0"}, "the nodes")
        for number in range(WARDENS[stored.name]):
            order("warden", "remove", f"warden{number}", "--force")
        for number in range(1, TAPS[stored.name]):
            order("tap", "remove", f"tap{number}")
        for words in (["relay", "remove", "relay1", "--force"], ["stop"], ["start"],
                      ["key", "retire"]):
            done = order(*words)
            assert done.returncode == 0, done.stderr
        assert answering() == {"tap0", "relay0"}
    assert {key.name for key in stored.glob("*/keys/*-[12].key")} == {"tag-2.key", "relay-2.key"}
    assert remembered_by_tap(stored) >= remembered


@pytest.mark.parametrize("stored", ["0.6.0"], indirect=True)
def test_an_exported_warden_starts_and_takes_orders(stored):
    def order(*words):
        return subprocess.run([*on_day(STORED_AT[stored.name]), BIN / "refractctl", *words],
                              cwd=stored / "station", capture_output=True, text=True).stdout

    def state():
        nodes = json.loads(order("status", "--json"))["nodes"]
        return next(node["state"] for node in nodes if node["name"] == "warden0")

    with runtime.sealed():
        runtime.run("ip address add 198.19.131.1/24 dev lo".split())
        with subprocess.Popen([BIN / "refract-warden", "--fleet", "warden0/fleet.toml", "--name",
                               "warden0", "--hook", "none"], cwd=stored) as warden:
            try:
                wait_until(lambda: state() == "starting", "the warden")
                order("set", "relay0", "max_flows", "12345")
            finally:
                warden.terminate()
    assert "max_flows = 12345" in (stored / "warden0/fleet.toml").read_text()


@pytest.mark.parametrize("stored", ["0.6.0"], indirect=True)
def test_a_link_that_the_hook_had_closed_stays_closed(stored):
    include = stored / "hook/refract.conf"
    before = include.read_text()
    subprocess.run([sys.executable, ROOT / "packaging/refract-bird-hook", "hook.toml", "--write"],
                   cwd=stored / "hook", check=True)
    states = [re.findall("# link .*", text) for text in (before, include.read_text())]
    assert states == [["# link tap0 open", "# link tap1 closed"]] * 2
    switches = re.findall(r"static refract_(\w+)_open {( disabled)?", include.read_text())
    assert switches == [("tap0", ""), ("tap1", " disabled")]


@pytest.mark.parametrize("stored, mark", [("0.4.0", "c25c728040d45ba4"),
                                          ("0.5.0", "b0de52368471f74e"),
                                          ("0.6.0", "7380f5b049b1eb17")], indirect=["stored"])
def test_a_change_keeps_the_folders_history_and_its_opt_out(stored, mark: str) -> None:
    def state():
        name, rest = (stored / "station/state.txt").read_text().split("\n", 1)
        return name, json.loads(rest)

    for key in stored.glob("station/keys/node-*"):
        key.unlink()
    name, before = state()
    kept = {path: content for path, content in contents(stored / "station").items()
            if path.name not in ("state.txt", "bundle.txt")}
    ctl(stored, "bundle")
    after = state()[1]
    assert after["earlier"] == [*before["earlier"], name] and after["serial"] > before["serial"]
    for field in before.keys() - {"earlier", "serial", "files", "sound"}:
        assert after[field] == before[field], field
    assert f"opted out    {mark}" in ctl(stored, "bundle", "show", "bundle.txt")
    now = contents(stored / "station")
    if stored.name == "0.4.0":
        for name in ("fleet.toml", ".fleet.sent"):
            path = stored / "station" / name
            assert now[path].count(b"source_filter = true\n") == 2
            now[path] = now[path].replace(b"source_filter = true\n", b"")
    assert now.items() >= kept.items()


def daily_survey(stored) -> str:
    """It reaches no site."""
    for key in stored.glob("station/keys/node-*"):
        key.unlink()
    return subprocess.run(sealed(stored.name, BIN / "refractctl", "decoy", "survey"),
                          cwd=stored / "station", capture_output=True, text=True).stdout


@pytest.mark.parametrize("stored", ["5b999a08"], indirect=True)
def test_what_the_operator_had_refused_stays_refused(stored) -> None:
    """The operator had unlisted one site, and a survey the other, when its consent ended."""
    for _ in ("as stored", "as migrated"):
        said = daily_survey(stored)
        assert "skipped    files.example" in said and "refused    app.example" in said
    assert "has not consented" in ctl(stored, "set", "app.example", "unlisted", "false")
    shown = ctl(stored, "bundle", "show", "bundle.txt")
    assert shown.count("opted out") == 2 and "app.example" not in shown
    refusals = json.loads((stored / "station/state.txt").read_text().split("\n", 1)[1])["refusals"]
    assert set(refusals["node"]) == {"relay1 5", "tap1 2", "tap2 3"}
    assert len(refusals["backplane_key"]) == 1


@pytest.mark.parametrize("stored", ["5b999a08"], indirect=True)
def test_a_site_that_a_survey_has_unlisted_can_be_kept_so(stored) -> None:
    assert "refused    app.example" in daily_survey(stored)
    ctl(stored, "set", "app.example", "unlisted", "true")
    assert "skipped    app.example" in daily_survey(stored)


@pytest.mark.parametrize("stored", ["0.5.0"], indirect=True)
def test_a_site_that_is_unlisted_for_no_stated_reason_is_not_surveyed(stored) -> None:
    (stored / "station/surveys").mkdir()
    (stored / "station/surveys/files.example.json").write_text('{"visits": 64}')
    for name in ("fleet.toml", ".fleet.sent"):
        file = stored / "station" / name
        file.write_text(file.read_text().replace('"files.example"\n',
                                                 '"files.example"\nunlisted = true\n'))
    (stored / "station/state.txt").unlink()
    assert "skipped    files.example" in daily_survey(stored)


@pytest.mark.parametrize("stored", ["0.3.0"], indirect=True)
def test_a_listed_profile_of_any_size_holds_up_no_change(stored):
    for key in stored.glob("station/keys/node-*"):
        key.unlink()
    profile = next(stored.glob("station/profiles/*"))
    large = padded(profile, 1_700_000)
    name = f"profiles/{profile.name}"
    (stored / "station/large").write_bytes(large)
    fleet = stored / "station/fleet.toml"
    fleet.write_text(fleet.read_text().replace(name, "large"))
    for words in (["check"], ["apply"], ["apply"], ["export", "relay0", stored / "out"]):
        ctl(stored, *words)
    assert (stored / "out/large").read_bytes() == large
