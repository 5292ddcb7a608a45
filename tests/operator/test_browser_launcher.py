"""refract-browser gives each browser the guide's settings, which test_proxy.py tries for leaks."""

import re
import subprocess

import pytest

from lab.runtime import ROOT

GUIDE = (ROOT / "docs/reference/client.md").read_text()


@pytest.fixture
def launch(tmp_path):
    """With browsers that only print their arguments."""
    for name in ("chromium", "firefox"):
        (tmp_path / name).write_text('#!/bin/sh\nprintf "%s\\n" "$@"\n')
        (tmp_path / name).chmod(0o755)
    return lambda *words: subprocess.run(
        [ROOT / "packaging" / "refract-browser", *words], capture_output=True, text=True,
        env={"PATH": f"{tmp_path}:/usr/bin:/bin", "HOME": str(tmp_path / "my home")})


@pytest.mark.parametrize("words, port", [(("--keep-profile",), "1080"),
                                         (("--port", "9", "--keep-profile"), "9")])
def test_each_browser_gets_the_documented_settings(launch, tmp_path, words, port):
    profiles, guide = tmp_path / "my home/.local/share/refract", GUIDE.replace("1080", port)
    flags = re.findall(r"^ +(--.*?)(?: \\)?$", guide.replace('"', ""), re.M)
    assert launch(*words, "chromium", "a page").stdout.splitlines() == \
        [f"--user-data-dir={profiles}/chromium", "--no-first-run", *flags, "a page"]
    assert launch(*words, "firefox", "a page").stdout.splitlines() == \
        ["--no-remote", "--profile", f"{profiles}/firefox", "a page"]
    assert (profiles / "firefox" / "user.js").read_text().splitlines() == \
        re.findall(r"^user_pref\(.*", guide, re.M)


def test_the_users_disabled_features_join_the_launchers(launch):
    words = launch("chromium", "--disable-features=A", "a page", "-disable-features=B").stdout
    assert re.findall(".*disable-features.*", words) == \
        ["--disable-features=MediaRouter,WebRtcHideLocalIpsWithMdns,A,B"]
    assert words.splitlines()[-1] == "a page"


def test_with_no_name_it_takes_an_installed_browser(launch):
    assert "--proxy-server=socks5://127.0.0.1:9" in launch("--port", "9").stdout


def test_a_stored_profile_is_named_and_left_alone(launch, tmp_path):
    stored = tmp_path / "my home/.local/share/refract/firefox"
    stored.mkdir(parents=True)
    done = launch("firefox")
    assert done.stdout.splitlines()[2].startswith("/dev/shm/")
    assert f"{stored} has an earlier profile" in done.stderr and not list(stored.iterdir())


@pytest.mark.parametrize("words, cause", [
    (("lynx",), "usage"), (("--port",), "usage"),
    *((("--port", port, "firefox"), "no port") for port in ("", "0", "65536", "1); x", "9" * 30)),
])
def test_bad_arguments_start_no_browser(launch, words, cause):
    done = launch(*words)
    assert (done.returncode, done.stdout) == (2, "") and cause in done.stderr
