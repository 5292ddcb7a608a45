"""What only Windows' client does. run.sh runs this, under Wine."""

import json
import os
import pty
import re
import select
import shutil
import subprocess
import termios
from contextlib import contextmanager
from pathlib import Path

import pytest

from lab import fleet, invitations, session, station
from lab.plan import Options


@pytest.fixture(scope="module")
def lab():
    with session.running("windows", Options(taps=1, relays=1, clients=1)) as running:
        running.stop("client0", station.JOB)
        yield running


class Window:
    def __init__(self, terminal, process):
        self.terminal, self.process, self.shown = terminal, process, b""

    def await_text(self, text):
        """Wine draws a space, or a line's end, by moving the cursor."""
        while text.replace(" ", "").encode() not in re.sub(rb"\x1b\[[\d;?]*\w|\s", b"", self.shown):
            assert select.select([self.terminal], [], [], 60)[0], self.shown
            self.shown += os.read(self.terminal, 4096)

    def type(self, text):
        os.write(self.terminal, text.encode())


@pytest.fixture
def folder(tmp_path):
    """The user's own, with the program in it."""
    path = tmp_path / "Загрузки برنامه"
    path.mkdir()
    shutil.copy(os.environ["DEVICE_PROGRAM"], path)
    yield path
    shutil.rmtree(state_folder(), ignore_errors=True)


def state_folder():
    users = Path(os.environ["WINE_TEMPLATE"], "drive_c", "users")
    return next(users.glob("*/AppData/Local")) / "refract"


@contextmanager
def double_click(lab, folder):
    """No argument, another working folder, and a console that it shares with nobody."""
    ours, theirs = pty.openpty()
    # Wine takes only a carriage return for Enter, and is late in telling the terminal so.
    modes = termios.tcgetattr(theirs)
    modes[0] &= ~termios.ICRNL
    termios.tcsetattr(theirs, termios.TCSANOW, modes)
    command = ["env", f"DEVICE_PROGRAM={folder}/refract-client.exe", "setsid", "-c", fleet.CLIENT]
    with subprocess.Popen(lab.command("client0", command), cwd="/", stdin=theirs, stdout=theirs,
                          stderr=theirs) as process:
        try:
            yield Window(ours, process)
        finally:
            process.kill()
            os.close(ours)
            os.close(theirs)


def test_a_double_click_asks_about_the_publisher_once_and_then_serves(lab, folder):
    shutil.copy(fleet.bundle_file(lab), folder / "bundle.txt.txt")
    for is_first in (True, False):
        with double_click(lab, folder) as window:
            if is_first:
                window.await_text(fleet.client(lab)[-1])
                window.await_text("Is it the same? [y/N]")
                window.type("y\r")
            window.await_text("proxy at 127.0.0.1:1080")
            assert lab.output("client0", ["curl", "-fsS", "-x", "socks5h://127.0.0.1:1080",
                                          "https://blocked.example/"])
            window.type("\x03")
            window.await_text("MB today")
            assert window.process.wait(60) == 0


def test_a_publisher_that_is_not_confirmed_is_not_stored(lab, folder):
    shutil.copy(fleet.bundle_file(lab), folder)
    with double_click(lab, folder) as window:
        window.await_text("[y/N]")
        window.type("\r")
        window.await_text("not confirmed")
        window.await_text("Press Enter")
        window.type("\r")
        assert window.process.wait(60) == 1
    assert not list(state_folder().iterdir())


def test_the_window_stays_until_its_error_has_been_read(lab, folder):
    for name in ("one.txt", "two.txt"):
        shutil.copy(fleet.bundle_file(lab), folder / name)
    with double_click(lab, folder) as window:
        window.await_text("are both bundles")
        window.await_text("Загрузки")
        window.await_text("Press Enter")
        assert window.process.poll() is None
        window.type("\r")
        assert window.process.wait(60) == 1


def test_with_no_bundle_a_double_click_shows_the_page(lab, folder):
    def post(action, **body):
        return json.loads(lab.output("client0", [
            "curl", "-fsS", url + action, "-H", f"Origin: {url.rsplit('/', 2)[0]}", "-d", "@-"
        ], json.dumps(body)))

    with double_click(lab, folder) as window:
        window.await_text("the page is at")
        url = (state_folder() / "page/address").read_text()
        proxy = post("connect", text=invitations.scanned(lab, "link", "--decoys", 1),
                     publisher=fleet.client(lab)[-1])["status"]["proxy"]
        assert lab.output("client0", ["curl", "-fsS", "-x", f"socks5h://{proxy}",
                                      "https://blocked.example/"])
        assert post("wipe") == {"status": {"state": "wiped"}}
        assert window.process.wait(60) == 0
    assert not state_folder().exists()


def test_a_state_folder_serves_one_client(lab, folder):
    shutil.copy(fleet.bundle_file(lab), folder)
    with double_click(lab, folder) as window:
        window.await_text("[y/N]")
        second = lab.run("client0", fleet.client(lab), capture_output=True, text=True, timeout=60)
    assert "another refract-client is using" in second.stderr
