"""What refract-browser gives each browser. test_proxy.py tries those settings for leaks."""

import re
import subprocess
from pathlib import Path

import pytest

from lab.runtime import ROOT, wait_until

LIST = (ROOT / "packaging/browser-settings.txt").read_text()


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
def test_each_browser_gets_the_listed_settings(launch, tmp_path, words, port):
    profiles, listed = tmp_path / "my home/.local/share/refract", LIST.replace("$PORT", port)
    flags = re.findall(r"^--.*", listed, re.M)
    assert launch(*words, "chromium", "a page").stdout.splitlines() == \
        [f"--user-data-dir={profiles}/chromium", "--no-first-run", *flags, "a page"]
    assert launch(*words, "firefox", "a page").stdout.splitlines() == \
        ["--no-remote", "--profile", f"{profiles}/firefox", "a page"]
    assert (profiles / "firefox" / "user.js").read_text().splitlines() == \
        re.findall(r"^user_pref\(.*", listed, re.M)


def test_the_users_disabled_features_join_the_launchers(launch):
    words = launch("chromium", "--disable-features=A", "a page", "-disable-features=B").stdout
    assert re.findall(".*disable-features.*", words) == \
        ["--disable-features=MediaRouter,WebRtcHideLocalIpsWithMdns,A,B"]
    assert words.splitlines()[-1] == "a page"


def test_with_no_name_it_takes_an_installed_browser(launch):
    assert "--proxy-server=socks5://127.0.0.1:9" in launch("--port", "9").stdout


def test_an_option_needs_no_browsers_name_behind_it(launch, tmp_path):
    assert f"--user-data-dir={tmp_path}/my home/" in launch("--keep-profile").stdout


def test_a_program_that_the_browser_has_started_does_not_keep_its_profile(launch, tmp_path):
    (tmp_path / "firefox").write_text(
        f'#!/bin/sh\necho "$3"\ntimeout 300 sh -c "until [ -e {tmp_path}/end ]; do sleep 1; done" '
        '>/dev/null 2>&1 &')
    profile = Path(launch("firefox").stdout.strip())
    try:
        wait_until(lambda: not profile.exists(), "the profile's deletion", 120)
    finally:
        (tmp_path / "end").touch()


@pytest.mark.parametrize("options", [(), ("--keep-profile",)])
def test_a_browser_that_restarts_itself_keeps_its_profile_and_desktop(launch, tmp_path, options):
    (tmp_path / "disk").mkdir()
    (tmp_path / "my home").symlink_to("disk")
    # It resolves the link, as Firefox does. With our pipes open, its first process would not be
    # waited for, and would seem to run on.
    (tmp_path / "firefox").write_text(f"""#!/bin/sh
        XRE_PROFILE_PATH=$(readlink -f "$3") sh -c 'sleep 3
            ls "$XRE_PROFILE_PATH" "$REFRACT_DESKTOP/bin"; echo ended' >{tmp_path}/seen 2>&1 &""")
    seen = tmp_path / "seen"
    launch(*options, "firefox")
    wait_until(lambda: seen.exists() and "ended" in seen.read_text(), "its end", 120)
    assert {"user.js", "xdg-open"} <= set(seen.read_text().split())


def test_firefox_is_told_to_show_its_own_file_dialog(launch, tmp_path):
    (tmp_path / "firefox").write_text('#!/bin/sh\ncat "$3/user.js"')
    assert '("widget.use-xdg-desktop-portal.file-picker", 0)' in launch("firefox").stdout


def test_a_browser_can_put_no_entry_into_the_desktops_menu(launch, tmp_path):
    (tmp_path / "xdg-desktop-menu").symlink_to("/bin/true")
    (tmp_path / "chromium").write_text("""#!/bin/sh
        . "${XDG_CONFIG_HOME:-$HOME/.config}/user-dirs.dirs"; echo "$XDG_DOWNLOAD_DIR"
        touch "${XDG_DATA_HOME:-$HOME/.local/share}/applications/site.desktop"
        touch "$XDG_DESKTOP_DIR/site.desktop" || xdg-desktop-menu || echo refused""")
    home = tmp_path / "my home"
    for folder in (".config", ".local/share/applications", "Desk"):
        (home / folder).mkdir(parents=True)
    (home / ".config/user-dirs.dirs").write_text(
        'XDG_DESKTOP_DIR="$HOME/Desk"\nXDG_DOWNLOAD_DIR="$HOME/Saved"\n')
    assert launch("--keep-profile").stdout.splitlines() == [f"{home}/Saved", "refused"]
    assert not list(home.rglob("site.desktop"))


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
