"""What each release stored, in released/, opens whole. The keys were made for a lab."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest

from lab.runtime import BIN
from stored_day import on_day

# Of each: its publisher, and how many relays and decoys it has.
RELEASES = {"0.1.0": ("a825-5564-c0ef-688a-9cda-ea93-a56c-d160", 1, 2),
            "0.2.0": ("5ba8-0e81-98a8-9c11-6b78-c71d-95db-30c9", 2, 3)}
STORED_AT = {"0.1.0": "2027-01-05 20:00:00", "0.2.0": "2027-01-05 20:00:00"}


def sealed(release, *command):
    """The fleet file names a lab's addresses, to which nothing may be sent from here."""
    return ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh",
            *on_day(STORED_AT[release]), *command]


@pytest.fixture(params=RELEASES)
def stored(request, tmp_path):
    folder = tmp_path / request.param
    shutil.copytree(Path(__file__).with_name("released") / request.param, folder)
    for key in folder.glob("station/keys/*"):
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
    assert f"2 taps, {relays} relays, {decoys} decoys" in ctl(stored, "check")
    assert publisher in ctl(stored, "bundle", "show", "bundle.txt")
    assert len(json.loads(ctl(stored, "status", "--json"))["nodes"]) == 2 + relays
    ctl(stored, "export", "relay0", stored / "relay0")
    assert contents(stored / "station") == before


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
    assert len(before) == RELEASES[stored.name][2]
    assert contents(stored / "client/profiles") == before
