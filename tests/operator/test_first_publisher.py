"""The client pins no publisher that its user has not confirmed."""

import subprocess
from pathlib import Path

from lab.runtime import BIN, SEALED
from stored_day import on_day

BUNDLE = Path(__file__).with_name("released") / "0.1.0/station/bundle.txt"
PUBLISHER = "a825-5564-c0ef-688a-9cda-ea93-a56c-d160"


def start(state, *flags):
    """With no terminal. The address is not the machine's, so the client gets no further."""
    (state.parent / "password").write_text("open sesame")
    done = subprocess.run(
        [*SEALED, *on_day("2027-01-05 20:00:00"), BIN / "refract-client", BUNDLE, "--state", state,
         "--listen", "192.0.2.1:1080", "--password-file", state.parent / "password", *flags],
        stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=30)
    assert done.returncode == 1
    return done.stderr


def test_with_nobody_to_ask_a_first_bundle_is_refused(tmp_path):
    state = tmp_path / "state"
    said = start(state)
    assert "--publisher" in said and "terminal" in said
    assert PUBLISHER not in said, "it would be copied from there, and not got by another way"
    assert not list(state.glob("*"))


def test_a_publisher_that_was_named_once_stays_pinned(tmp_path):
    assert "cannot listen" in start(tmp_path / "state", "--publisher", PUBLISHER)
    assert "cannot listen" in start(tmp_path / "state")
