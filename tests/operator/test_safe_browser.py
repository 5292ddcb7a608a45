"""The real browsers on a desktop: nothing starts around the proxy, and a wipe leaves no name."""

import json
import os
import shutil
import signal
import socket
import socketserver
import subprocess
import tempfile
import threading
import time
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import pytest

from lab.local_page import Desktop
from lab.runtime import ROOT, run, sealed, wait_until
from test_page import OURS, TODAY, link, post

PATIENCE, MARIONETTE, EVERY_PROTOCOL = 240, 2828, 3
SITE = "http://news.blocked.example"
# It starts no service.
BUS = """<busconfig><type>session</type><listen>unix:path={}/bus</listen><policy context="default">
    <allow own="*"/><allow send_destination="*"/><allow receive_sender="*"/></policy></busconfig>"""
# It tells once the browser has tried to look the call's server up, or has none to look up.
PAGE = b"""<title>News</title><a href=/leak.txt download></a><script>
if (window.RTCPeerConnection) {
  const call = new RTCPeerConnection({iceServers: [
      {urls: 'turn:calls.blocked.example?transport=tcp', username: 'a', credential: 'b'}]});
  call.onicegatheringstatechange = () => call.iceGatheringState == 'complete' && fetch('/tried');
  call.createDataChannel('');
  call.setLocalDescription();
} else {
  fetch('/tried');
}
if (location.search == '?save') document.links[0].click();
</script>"""


class Proxy(socketserver.ThreadingTCPServer):
    """Speaks SOCKS5, and then answers as the site."""
    daemon_threads = True

    def __init__(self):
        super().__init__(("127.0.0.1", 0), None)
        self.port, self.asked = self.server_address[1], []
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def finish_request(self, browser, _):
        with suppress(OSError):
            for answer in (b"\5\0", b"\5\0\0\1" + bytes(6)):
                browser.recv(999)
                browser.sendall(answer)
            if (words := browser.recv(9999).split())[:1] == [b"GET"]:
                path = words[1].decode()
                kind, body = (b"text/plain", b"a") if ".txt" in path else (b"text/html", PAGE)
                browser.sendall(b"HTTP/1.0 200 OK\r\nContent-Type: %s\r\n\r\n%s" % (kind, body))
                self.asked.append(path)

    def await_request(self, path):
        wait_until(lambda: path in self.asked, path, PATIENCE)
        self.asked.remove(path)


class User(Desktop):
    """With a screen, a bus and a log for programs' output. Call it in a sealed network."""

    def __init__(self, top, stack):
        super().__init__(top / "home")
        self.top, self.stack, self.log = top, stack, self.home / ".xsession-errors"
        self.memory, self.opened_elsewhere = top / "run", top / "opened"
        self.memory.mkdir(0o700)
        self.install("chromium", f'exec {shutil.which("chromium")} --no-sandbox --disable-gpu "$@"')
        self.start("Xvfb", ":77", "-nolisten", "tcp", "-nolisten", "unix", "-nolock", "-noreset")
        wait_until(lambda: "X11-unix/X77" in Path("/proc/thread-self/net/unix").read_text(),
                   "the screen", PATIENCE)
        (top / "bus.xml").write_text(BUS.format(self.memory))
        self.start("dbus-daemon", "--nofork", f"--config-file={top}/bus.xml")
        wait_until((self.memory / "bus").exists, "the bus", PATIENCE)

    def start(self, *words):
        with self.log.open("a") as log:
            process = subprocess.Popen(
                list(map(str, words)), stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                start_new_session=True, env={
                    "HOME": str(self.home), "PATH": f"{self.programs}:{os.defpath}",
                    "DISPLAY": ":77", "XDG_RUNTIME_DIR": str(self.memory),
                    "DBUS_SESSION_BUS_ADDRESS": f"unix:path={self.memory}/bus",
                    "XDG_DATA_DIRS": f"{self.top}/share:/usr/share"})
        self.stack.callback(end, process)
        return process

    def proxy(self):
        proxy = self.stack.enter_context(Proxy())
        self.stack.callback(proxy.shutdown)
        return proxy

    def browse(self, proxy, *words):
        return self.start(ROOT / "packaging/refract-browser", "--port", proxy.port, *words)

    def files_with(self, text):
        return [path for path in self.top.rglob("*")
                if path.is_file() and not path.is_symlink() and text.encode() in path.read_bytes()]


def end(process):
    with suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    process.wait()


@pytest.fixture
def user():
    # Chromium's socket needs a short path.
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as top, sealed(), \
            ExitStack() as stack:
        # A link that leads nowhere, so that what goes around the proxy can be seen leaving. An IPv6
        # address would come a second or two later, and Chromium drops requests at such a change.
        run(["sh", "-ec", """ip link add out type veth peer nowhere
            for end in out nowhere; do ip link set $end addrgenmode none; done
            ip link set nowhere up; ip link set out arp off up
            ip address add 192.0.2.1/24 dev out; ip route add default dev out"""])
        wait_until(lambda: run(["ip", "link"]).count("state UP") == 2, "the link", PATIENCE)
        yield User(Path(top), stack)


@contextmanager
def datagrams_naming_the_site():
    """Yields a list, which grows meanwhile."""
    found = []

    def read():
        while b"the last" not in (packet := wire.recv(65536)):
            if b"\7blocked" in packet:
                found.append(packet)

    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(EVERY_PROTOCOL)) as wire, \
            socket.socket(type=socket.SOCK_DGRAM) as own:
        reader = threading.Thread(target=read, daemon=True)
        reader.start()
        yield found
        while reader.is_alive():
            own.sendto(b"the last", ("127.0.0.1", 9))
            reader.join(0.1)


def test_a_kept_chromium_profile_is_safe_without_the_flags_and_is_not_joined_then(user):
    profile = user.home / ".local/share/refract/chromium"
    # The second start finds a profile that Chromium has written, with another port.
    for proxy in (user.proxy(), user.proxy()):
        browser = user.browse(proxy, "--keep-profile", "chromium", SITE)
        proxy.await_request("/tried")
        assert user.browse(proxy, "--keep-profile", "chromium", "about:blank").wait(PATIENCE) == 0
        browser.terminate()
        browser.wait(PATIENCE)
        wait_until(lambda: not list(user.memory.glob("refract.*")), "its end", PATIENCE)

    with datagrams_naming_the_site() as leaked:
        user.start("chromium", f"--user-data-dir={profile}", "--no-first-run", SITE)
        proxy.await_request("/tried")
        assert user.browse(proxy, "--keep-profile", "chromium", SITE).wait(PATIENCE) == 2
    assert leaked == [] and "open with other settings" in user.log.read_text()

    with datagrams_naming_the_site() as leaked:
        user.start("chromium", f"--user-data-dir={user.home}/plain", "--no-first-run", SITE)
        wait_until(lambda: leaked, "an ordinary profile to leak", PATIENCE)


class Firefox:
    """Runs scripts with the rights of the browser's own windows."""

    def __init__(self, stack):
        self.link = stack.enter_context(socket.socket())
        wait_until(lambda: self.link.connect_ex(("127.0.0.1", MARIONETTE)) == 0, "it", PATIENCE)
        self.link.settimeout(PATIENCE)
        self.read()
        self.call("WebDriver:NewSession", timeouts={"script": PATIENCE * 1000})
        self.call("Marionette:SetContext", value="chrome")

    def read(self):
        size = b"".join(iter(lambda: self.link.recv(1, socket.MSG_WAITALL) or b":", b":"))
        text = b""
        while len(text) < int(size):
            text += self.link.recv(int(size) - len(text))
        return json.loads(text)

    def call(self, command, **parameters):
        text = json.dumps([0, 0, command, parameters]).encode()
        self.link.sendall(b"%d:" % len(text) + text)
        _, _, error, result = self.read()
        assert not error
        return result

    def value(self, script, *given):
        return self.call("WebDriver:ExecuteScript", script=script, args=given)["value"]


def test_firefox_gives_no_download_to_another_program(user):
    kinds = {"my #1 100%.html": "text/html", "a.torrent": "application/x-bittorrent",
             "a.own": "application/x-known-to-one-program"}
    entries = user.top / "share/applications"
    entries.mkdir(parents=True)
    user.install("other", f"touch {user.opened_elsewhere}")
    (entries / "other.desktop").write_text(
        "[Desktop Entry]\nType=Application\nName=Other\nExec=other %u\n")
    (entries / "mimeapps.list").write_text(
        "[Default Applications]\n" + "".join(f"{kind}=other.desktop\n" for kind in kinds.values()))
    (user.home / ".mailcap").write_text("".join(f"{kind}; other %s\n" for kind in kinds.values()))
    user.browse(user.proxy(), "firefox", "--marionette", "--remote-allow-system-access")
    firefox = Firefox(user.stack)

    for name, kind in kinds.items():
        (user.home / name).write_text("<title>Saved</title>")
        # What a click in the list of downloads does.
        firefox.value("""ChromeUtils.importESModule(
            'resource://gre/modules/DownloadIntegration.sys.mjs').DownloadIntegration.launchDownload(
            {target: {path: arguments[0]}, source: {}, contentType: arguments[1]}, {})""",
                      str(user.home / name), kind)
        wait_until(lambda: user.opened_elsewhere.exists() or firefox.value("""
            return [...Services.wm.getEnumerator('navigator:browser')].flatMap(
                each => each.gBrowser.browsers).some(each => each.contentTitle == 'Refract' &&
                    decodeURIComponent(each.currentURI.ref).endsWith(arguments[0].slice(-4)))""",
                                                                           name), name, PATIENCE)
        assert not user.opened_elsewhere.exists()


def test_firefox_saves_a_download_to_the_desktop_if_that_is_its_folder(user):
    profile, saved = user.home / ".local/share/refract/firefox", user.home / "Desk/leak.txt"
    for folder in (profile, saved.parent, user.home / ".config"):
        folder.mkdir(parents=True, exist_ok=True)
    (user.home / ".config/user-dirs.dirs").write_text('XDG_DESKTOP_DIR="$HOME/Desk"\n')
    (profile / "prefs.js").write_text('user_pref("browser.download.folderList", 0);\n')
    user.browse(user.proxy(), "--keep-profile", "firefox", f"{SITE}/?save")
    wait_until(lambda: saved.exists() and saved.read_text() == "a", "the download", PATIENCE)


def test_chromium_opens_no_guests_profile_and_keeps_its_list_of_profiles(user):
    proxy, profile = user.proxy(), user.home / ".local/share/refract/chromium"
    profile.mkdir(parents=True)
    (profile / "Local State").write_text('{"profile":{"marked":1}}')
    for options in ([], ["--keep-profile"]):
        browser = user.browse(proxy, *options, "chromium", "--guest", SITE)
        proxy.await_request("/tried")
        assert not [*user.memory.glob("*/profile/Guest Profile"), *profile.glob("Guest Profile")]
        browser.terminate()
        browser.wait(PATIENCE)
    stored = json.loads((profile / "Local State").read_text())["profile"]
    assert (stored["marked"], stored["add_person_enabled"]) == (1, False)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 6260")
def test_chromium_cannot_reach_the_desktops_portal_whose_dialog_records_names(user):
    proxy = user.proxy()
    user.start("dbus-monitor")
    wait_until(lambda: "NameLost" in user.log.read_text(), "the monitor", PATIENCE)
    user.browse(proxy, "chromium", SITE)
    proxy.await_request("/tried")
    # Once this is mended, nothing comes.
    for _ in range(PATIENCE):
        assert "org.freedesktop.portal.Desktop" not in user.log.read_text()
        time.sleep(1)


def test_a_wipe_ends_a_restarted_firefox_whose_profile_lies_behind_a_link(user):
    (user.top / "disk/firefox").mkdir(parents=True)
    (user.home / ".local/share").mkdir(parents=True, exist_ok=True)
    (user.home / ".local/share/refract").symlink_to(user.top / "disk")
    firefox = subprocess.Popen(["sleep", "600"], start_new_session=True, env={
        "XRE_PROFILE_PATH": str((user.top / "disk/firefox").resolve())})
    user.stack.callback(end, firefox)
    with user.started(before=["env", f"XDG_RUNTIME_DIR={user.memory}", *TODAY]) as (client, url):
        assert post(url, "wipe")["status"]["state"] == "wiped" and client.wait(PATIENCE) == 0
    assert firefox.wait(PATIENCE) == -signal.SIGKILL


def test_what_chromium_opens_is_named_in_a_notice_that_leads_to_it(user):
    proxy, saved = user.proxy(), user.home / "my #1 <b>100%.html"
    saved.write_text(f"<img src={SITE}/picture>")
    # Chromium calls xdg-open in its own environment. The script plays the user's click.
    user.install("chromium", f"""case $* in *notice.html*) ;; *)
        echo '<script>document.links[0].click()</script>' >>"$REFRACT_DESKTOP/notice.html"
        (until [ -e {user.top}/go ]; do sleep 0.1; done; xdg-open '{saved}') &
        esac; exec {shutil.which("chromium")} --no-sandbox --disable-gpu "$@" """)
    user.install("xdg-open", f"touch {user.opened_elsewhere}")
    user.browse(proxy, "chromium", SITE)
    proxy.await_request("/tried")
    (user.top / "go").touch()
    wait_until(lambda: user.opened_elsewhere.exists() or "/picture" in proxy.asked, "it", PATIENCE)
    assert not user.opened_elsewhere.exists()


@pytest.mark.parametrize("browser", ["chromium", "firefox"])
def test_a_wipe_ends_the_browsers_and_leaves_the_sites_name_nowhere(user, tmp_path, browser):
    proxy, downloads = user.proxy(), user.home / "Downloads"
    others = user.memory / "refract.others"
    others.mkdir()
    before = ["env", f"XDG_RUNTIME_DIR={user.memory}", "sh", "-c", 'exec "$@" >>"$0" 2>&1',
              user.log, *TODAY]
    with user.started(before=before) as (client, url):
        assert "error" not in post(url, "connect", text=link(tmp_path, "0.5.0"), publisher=OURS)
        browsers = []
        for options in ([], ["--keep-profile"]):
            browsers.append(user.browse(proxy, *options, browser, f"{SITE}/?save"))
            proxy.await_request("/tried")
            wait_until(lambda: [path.stat().st_size for path in downloads.glob("leak.txt")] == [1],
                       "the download", PATIENCE)
            (downloads / "leak.txt").unlink()
        assert post(url, "wipe")["status"]["state"] == "wiped" and client.wait(PATIENCE) == 0
    assert [each.wait(PATIENCE) for each in browsers] == [-signal.SIGKILL] * 2
    wait_until(lambda: list(user.memory.glob("refract.*")) == [others], "their last", PATIENCE)
    assert user.files_with("blocked.example") == user.files_with("leak.txt") == []
    assert user.files_with(OURS) == []
