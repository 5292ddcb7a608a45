"""`refractctl invite`, and what a client makes of its links."""

import shutil
import subprocess
from pathlib import Path

import pytest

from lab.runtime import BIN, SEALED, run
from stored_day import on_day
from test_released import RELEASES, STORED_AT, contents

RELEASE = "0.5.0"
PUBLISHER, TODAY = RELEASES[RELEASE][0], STORED_AT[RELEASE]


@pytest.fixture
def station(tmp_path):
    folder = shutil.copytree(Path(__file__).with_name("released") / RELEASE / "station",
                             tmp_path / "station")
    for key in folder.glob("keys/*"):
        key.chmod(0o600)
    return folder


def ctl(station, *words):
    return subprocess.run([*SEALED, *on_day(TODAY), BIN / "refractctl", *words], cwd=station,
                          capture_output=True, text=True)


def invite(station, *flags):
    assert ctl(station, "invite", *flags).returncode == 0
    return (station / "invitation.txt").read_text().strip()


def start(station, text, *flags, day=TODAY):
    """With no terminal. The address is not the machine's, so the client gets no further."""
    (station / "password").write_text("open sesame")
    (station / "message.txt").write_text(text)
    done = subprocess.run(
        [*SEALED, *on_day(day), BIN / "refract-client", "message.txt", "--state", "../state",
         "--listen", "192.0.2.1:1080", "--password-file", "password", *flags],
        cwd=station, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=60)
    assert done.returncode == 1
    return done.stderr


def test_its_qr_code_is_the_link_and_a_long_link_has_none(station):
    link = invite(station, "--decoys", "1")
    assert link.startswith("refract://")
    read = run(["zbarimg", "--quiet", "--raw", "--nodbus", station / "invitation.png"])
    assert read.strip() == link.upper()
    shown = ctl(station, "bundle", "show", "invitation.txt").stdout
    assert PUBLISHER in shown and shown.count("decoy") == 1 and "2027-02-08" in shown

    assert len(invite(station, "--for-many", "--decoys", "2")) > 4296
    assert not (station / "invitation.png").exists()


def test_each_person_gets_other_visits(station):
    assert ctl(station, "invite", "--count", "8", "--decoys", "1").returncode == 0
    assert len({path.read_text() for path in station.glob("invitation-*.txt")}) > 1


def test_there_is_no_invitation_without_a_bundle(station):
    (station / "bundle.txt").unlink()
    assert "first run `refractctl bundle`" in ctl(station, "invite").stderr
    assert not list(station.glob("invitation*"))


@pytest.mark.parametrize("is_pinned", [False, True])
def test_a_bad_or_unconfirmed_link_changes_nothing(station, is_pinned):
    pin = "--publisher", PUBLISHER
    if is_pinned:
        first = invite(station, "--days", "2")
        assert "cannot listen" in start(station, f"Hello!\n{first}\nSent from my phone", *pin)
        assert "cannot listen" in start(station, first)
    before = contents(station.parent / "state")
    link = invite(station)
    altered = link[:500] + "ab"[link[500] == "a"] + link[501:]

    assert "no terminal" in start(station, link)
    assert "invitation is cut off" in start(station, link[:-9], *pin)
    assert "invitation was altered" in start(station, altered, *pin)
    assert "over 32768 characters" in start(station, "refract://" + "7" * 200_000, *pin)
    assert "expired on 2027-02-08" in start(station, link, *pin, day="2027-02-09 12:00:00")
    assert "another publisher" in start(station, link, "--publisher", RELEASES["0.4.0"][0])
    assert contents(station.parent / "state") == before
