"""Windows' refract-browser gives a browser what Linux's does. run.sh runs this, under Wine."""

import json
import os
import signal
import subprocess
from contextlib import contextmanager
from pathlib import Path

import pytest

from lab import fleet
from lab.runtime import ROOT, run, sealed, wait_until

LAUNCHER = Path(os.environ["DEVICE_PROGRAM"]).with_name("refract-browser.exe")
REGISTERED = r"HKCU\Software\Microsoft\Windows\CurrentVersion\App Paths"
AWKWARD = ['a "page" with\\', "[a,b]", "", "--port", "--disable-features=A"]
SETTINGS = {"chromium": "Default/Preferences", "firefox": "user.js"}


def wine(program, *words):
    return ["env", f"DEVICE_PROGRAM={program}", fleet.CLIENT, *words]


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    """With a stand-in for each browser, for both systems."""
    path = tmp_path_factory.mktemp("browsers") / "Program Files"
    path.mkdir()
    run([ROOT / "build/cross/x86_64-windows-gnu/root/bin/cc", "-o", path / "browser.exe",
         Path(__file__).with_name("stand_in_browser.c")])
    for name in SETTINGS:
        (path / name).write_text('#!/bin/sh\nprintf "%s\\n" "$all_proxy" "$@"\n')
        (path / name).chmod(0o755)
    with sealed():
        absent = subprocess.run(wine(LAUNCHER), capture_output=True, text=True)
        assert "neither Firefox nor Chrome is installed" in absent.stderr
        for name in ("firefox.exe", "chrome.exe"):
            run(wine("reg", "add", rf"{REGISTERED}\{name}", "/d", f"Z:{path}/browser.exe"))
        yield path


def profiles():
    users = Path(os.environ["WINE_TEMPLATE"], "drive_c", "users")
    return next(users.glob("*/AppData/Local")) / "refract-browser"


@contextmanager
def browsing(folder, *words):
    """The launcher, and what the browser has seen."""
    with subprocess.Popen(wine(LAUNCHER, *words), cwd=folder, stdin=subprocess.DEVNULL) as launcher:
        try:
            wait_until((folder / "seen").exists, "the browser", 120)
            yield launcher, (folder / "seen").read_text().splitlines()
        finally:
            (folder / "seen").unlink(missing_ok=True)


@pytest.mark.parametrize("browser", SETTINGS)
def test_both_launchers_give_the_same(folder, browser):
    def but_for_the_profile(words):
        return [word for word in words if "refract" not in word and word != "--wait-for-browser"]

    words = ["--port", "9", "--keep-profile", browser, *AWKWARD]
    on_linux = run(["env", f"PATH={folder}:/usr/bin", f"XDG_DATA_HOME={folder}",
                    ROOT / "packaging/refract-browser", *words]).splitlines()
    with browsing(folder, *words) as (launcher, on_windows):
        assert but_for_the_profile(on_windows) == but_for_the_profile(on_linux)
        assert on_windows[0] == "socks5h://127.0.0.1:9"
    assert launcher.returncode == 0
    read = json.loads if browser == "chromium" else str
    assert read((profiles() / browser / SETTINGS[browser]).read_text()) == \
        read((folder / "refract" / browser / SETTINGS[browser]).read_text())


def test_a_double_click_gives_a_profile_that_lasts_as_long_as_the_browser(folder):
    with browsing(folder) as (launcher, _):
        with browsing(folder.parent, "chromium"):
            pass
        assert len(list(profiles().glob("temporary/*/profile/user.js"))) == 1
        assert launcher.poll() is None
    assert list(profiles().glob("temporary/*")) == []


def test_what_a_killed_launcher_has_left_goes_at_the_next_start(folder):
    with browsing(folder) as (launcher, _):
        launcher.send_signal(signal.SIGKILL)
        launcher.wait()
    [left] = profiles().glob("temporary/*")
    wait_until(lambda: not (left / "lock").exists(), "Wine to notice", 120)
    with browsing(folder):
        assert not left.exists()


@pytest.mark.parametrize("words", [[], ["--keep-profile"]])
def test_a_wipe_ends_the_browser(folder, words):
    address = profiles().with_name("refract") / "page/address"
    with browsing(folder, *words) as (launcher, _), \
            subprocess.Popen([fleet.CLIENT, "--page"], stdin=subprocess.DEVNULL) as client:
        try:
            wait_until(address.exists, "the page", 120)
            url = address.read_text()
            assert json.loads(run(["curl", "-fsS", url + "wipe", "-d", "{}", "-H",
                                   f"Origin: {url.rsplit('/', 2)[0]}"])) == \
                {"status": {"state": "wiped"}}
            assert client.wait(120) == 0 and launcher.wait(120) == 0
        finally:
            client.kill()
    assert not profiles().exists()


@pytest.mark.parametrize("words, cause", [(["lynx"], "firefox or chromium"),
                                          (["--port", "0"], "--port")])
def test_bad_arguments_start_no_browser(folder, words, cause):
    done = subprocess.run(wine(LAUNCHER, *words), cwd=folder, capture_output=True, text=True)
    assert done.returncode != 0 and cause in done.stderr and not (folder / "seen").exists()
