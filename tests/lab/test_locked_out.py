"""A user who reaches only one site keeps that way to a later bundle."""

import signal

import pytest

from lab import fleet, profiles, session, station
from lab.plan import Options
from lab.runtime import wait_until
from operated import Station

OPTIONS = Options(taps=1, relays=1, clients=1, decoys=("app", "news"))


class OnlyApp(Station):
    """Its one user reaches no other site, and has had a page."""

    def __init__(self, lab, folder):
        super().__init__(lab, folder)
        self.client, self.app = lab.plan.clients[0], lab.plan.host("app")
        self.state = station.state_dir(lab, self.client) / "own"
        self.set_up()
        lab.output(self.client, [
            "nft", "table inet only { chain out { type filter hook output priority 0;"
            f" tcp dport 443 ip daddr {self.app.ipv4} accept;"
            " tcp dport 443 reject with tcp reset; }; }"])
        self.take_over()
        if not self.fetch():
            pytest.fail("no first page")

    def await_bundle(self):
        saved = ["test", "-e", self.state / "refreshed.bundle"]
        wait_until(lambda: self.lab.run(self.client, saved).returncode == 0, "a bundle", 60)

    def stop_client(self, how=signal.SIGTERM):
        self.lab.stop(self.client, station.JOB, how)

    def start_with_the_newest_bundle(self):
        self.first_bundle.write_bytes((self.master / "bundle.txt").read_bytes())
        self.start(self.client)

    def list_again(self):
        self.ctl("decoy", "add", "app.example", "--address", *self.app.addresses, "--profile",
                 profiles.learned(self.lab.name, OPTIONS)["app"])


@pytest.fixture
def ours(tmp_path):
    with session.running("locked", OPTIONS) as lab:
        yield OnlyApp(lab, tmp_path)


def test_a_kill_just_after_a_bundle_loses_no_withdrawn_site(ours):
    ours.ctl("decoy", "remove", "app.example")
    ours.await_bundle()
    ours.stop_client(signal.SIGKILL)
    ours.list_again()
    ours.start(ours.client)
    assert ours.fetch()


def test_nor_does_a_bundle_that_is_given_by_hand(ours):
    ours.stop_client()
    ours.ctl("decoy", "remove", "app.example")
    ours.start_with_the_newest_bundle()
    ours.stop_client(signal.SIGKILL)
    ours.list_again()
    ours.start(ours.client)
    assert ours.fetch()


def test_nor_does_a_disk_that_refuses_only_the_notes(ours):
    notes, aside = ours.state / "decoys", ours.state / "aside"
    # No file can be renamed onto a folder. The client may write one between the two steps.
    refuse = ["sh", "-c", f"mv {notes} {aside} && mkdir {notes}"]
    wait_until(lambda: ours.lab.run(ours.client, refuse).returncode == 0, "the notes", 60)
    ours.ctl("decoy", "remove", "app.example")
    ours.await_bundle()
    ours.stop_client()
    ours.lab.output(ours.client, ["sh", "-c", f"rmdir {notes} && mv {aside} {notes}"])
    ours.list_again()
    ours.start(ours.client)
    assert ours.fetch()


def test_a_port_that_was_wrong_for_a_while_locks_nobody_out(ours):
    fleet.note_passed(ours.master, "app.example", *ours.app.addresses, port=4433)
    ours.ctl("set", "app.example", "port", 4433)
    ours.await_bundle()
    ours.stop_client()
    ours.ctl("set", "app.example", "port", 443)
    ours.start(ours.client)
    assert ours.fetch()
