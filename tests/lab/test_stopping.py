"""A stop does not drop the upload of a program that has closed, unless the user insists."""

import os
import random
import signal

import pytest

from lab import faults, session, station
from lab.plan import Options
from lab.runtime import wait_until
from test_stream_ends import connect, read

UPLOAD = random.Random(1).randbytes(1_000_000)


@pytest.fixture
def lab():
    with session.running("stopping", Options(taps=1, relays=1, clients=1)) as running:
        yield running


def await_log(lab, words):
    wait_until(lambda: words in lab.log("client0", station.JOB).read_text(), repr(words))


def stop_behind_an_upload(lab):
    """The relay is paused, so all of the upload is still with the client."""
    program, site = connect(lab)
    faults.pause(lab, lab.plan.relays[0])
    with program:
        program.sendall(UPLOAD)
    os.kill(lab.pid("client0", station.JOB), signal.SIGTERM)
    await_log(lab, "Stop again")
    return site


def test_the_client_first_sends_what_a_closed_program_wrote(lab):
    with stop_behind_an_upload(lab) as site:
        faults.resume(lab, lab.plan.relays[0])
        assert read(site) == (UPLOAD, "end")
    wait_until(lambda: lab.pid("client0", station.JOB) is None, "the client's end")
    assert "unsent" not in lab.log("client0", station.JOB).read_text()


def test_a_user_who_insists_is_told_what_was_not_sent(lab):
    def insists():
        if pid := lab.pid("client0", station.JOB):
            os.kill(pid, signal.SIGTERM)
        return "bytes unsent" in lab.log("client0", station.JOB).read_text()

    with stop_behind_an_upload(lab):
        wait_until(insists, "the warning", 15)
