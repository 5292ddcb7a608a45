"""The client's page, with no station: who may use it, and what it asks before it acts."""

import asyncio
import configparser
import http.server
import json
import re
import shutil
import signal
import socket
import subprocess
import threading
from datetime import date, timedelta
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from lab.local_page import LANGUAGES, PHONE, WORDS, Desktop, Tab
from lab.runtime import BIN, ROOT, run, sealed, wait_until
from lab.traffic.devtools import chromium
from stored_day import on_day
from test_released import RELEASES, STORED_AT, contents

TODAY = on_day(STORED_AT["0.5.0"])
OURS, THEIRS = RELEASES["0.5.0"][0], RELEASES["0.4.0"][0]
SAY = {key: texts["en"] for key, texts in WORDS.items()}
PICTURES = ROOT / "build" / "local-page"


@pytest.fixture
def desktop(tmp_path):
    with sealed():
        yield Desktop(tmp_path / "home")


def link(tmp_path, release):
    station = shutil.copytree(Path(__file__).with_name("released") / release / "station",
                              tmp_path / release)
    for key in station.glob("keys/*"):
        key.chmod(0o600)
    run([*TODAY, BIN / "refractctl", "--fleet", station / "fleet.toml", "invite", "--decoys", 1,
         "--out", station / "link"])
    return (station / "link.txt").read_text().strip()


def request(url, action="status", body=None, **fields):
    parts, text = urlsplit(url), json.dumps(body or {})
    fields = {"Host": parts.netloc, "Origin": f"http://{parts.netloc}",
              "Content-Length": len(text), **fields}
    return "\r\n".join([f"POST {parts.path}{action} HTTP/1.1",
                        *(f"{name}: {value}" for name, value in fields.items()), "", text])


def answer(url, text):
    """Nothing if the connection is reset."""
    with socket.create_connection((urlsplit(url).hostname, urlsplit(url).port), 60) as page:
        try:
            page.sendall(text.encode())
            return json.loads(page.makefile().read().partition("\n\n")[2])
        except ConnectionError:
            return None


def post(url, action, **body):
    return answer(url, request(url, action, body))


def test_every_text_is_in_every_language_with_the_same_numbers():
    for key, texts in WORDS.items():
        assert list(texts) == LANGUAGES == ["en", "fa", "ru", "zh"], key
        assert len({frozenset(re.findall("{.*?}", text)) for text in texts.values()}) == 1, key
    source = (ROOT / "src/apps/refract-client/page/controls.cpp").read_text()
    states, flaws = (re.findall(r'"(\w+)"', re.search(rf"{name}{{.*?}}", source, re.S)[0])
                     for name in ("kStates", "kFlaws"))
    assert {*(f"{part}_{state}" for state in states for part in ("state", "advice")),
            *(f"error_{flaw}" for flaw in flaws)} <= WORDS.keys()


def test_the_desktop_entry_shows_the_page_and_handles_no_link(desktop):
    file = BIN.parent / "refract.desktop"
    assert run(["desktop-file-validate", file]) == ""
    entry = configparser.ConfigParser()
    entry.read(file)
    assert "MimeType" not in entry["Desktop Entry"]
    words = entry["Desktop Entry"]["Exec"].split()[1:]
    with desktop.started(*words) as (_, url), desktop.started() as (second, again):
        assert (again, second.wait(60)) == (url, 0)
    with desktop.started() as (_, later):
        assert urlsplit(later).hostname != urlsplit(url).hostname
    assert not desktop.state.exists()


def test_only_its_own_page_and_account_get_a_byte(desktop):
    with desktop.started() as (_, url):
        wrong = url[:-2] + "01"[url[-2] == "0"] + "/"
        for text in (request(wrong), request(url.rsplit("/", 2)[0] + "/"),
                     request(url, Host="rebound.example"), request(url, Origin="http://a.example"),
                     request(url, **{"Sec-Fetch-Site": "cross-site"}), "\x05\x01\x00\r\n\r\n"):
            assert answer(url, text) is None, text
        for account, is_served in ((0, True), (65534, False)):
            done = subprocess.run(["nc", urlsplit(url).hostname, str(urlsplit(url).port)],
                                  input=request(url), user=account, capture_output=True, text=True)
            assert ("200 OK" in done.stdout, bool(done.stdout)) == (is_served, is_served)
        assert post(url, "read", text=7)["error"] == "other"


def test_a_web_page_learns_nothing_even_from_the_whole_address(desktop):
    site = http.server.ThreadingHTTPServer(("127.0.0.1", 0), http.server.BaseHTTPRequestHandler)
    threading.Thread(target=site.serve_forever, daemon=True).start()
    tries = """(url => Promise.all([
        ...['GET', 'POST'].map(method => fetch(url + (method == 'GET' ? '' : 'quit'),
            {mode: 'no-cors', method}).then(() => 'answered', String)),
        ...[['script', 'src', 'page.js'], ['link', 'href', 'page.css'], ['iframe', 'src', '']].map(
            ([tag, field, name]) => new Promise(done => document.body.append(Object.assign(
                document.createElement(tag), {[field]: url + name, rel: 'stylesheet',
                onload: () => done('load'), onerror: () => done('error')}))))]))"""

    async def probe(*urls):
        async with chromium([]) as tools:
            tab = await Tab.open(tools, f"http://127.0.0.1:{site.server_port}/")
            await tab.sees("Error")
            assert await tab.value("fetch('/', {mode: 'no-cors'}).then(() => true)")
            return [await tab.value(f"{tries}({json.dumps(url)})") for url in urls]

    with site, desktop.started() as (client, url):
        at_page, at_nothing = asyncio.run(probe(url, re.sub(r"127[.\d]+", "127.0.0.2", url)))
        site.shutdown()
        assert at_page == at_nothing and len(at_page) == 5
        assert client.poll() is None


def test_nothing_connects_or_changes_the_publisher_unasked(desktop, tmp_path):
    ours, theirs = link(tmp_path, "0.5.0"), link(tmp_path, "0.4.0")

    def pinned():
        shown = run([BIN / "refractctl", "bundle", "show", desktop.state / "given.bundle"])
        return shown.split()[1]

    async def user(url):
        async with chromium([]) as tools:
            tab = await Tab.open(tools, url, size=PHONE)
            await tab.sees(OURS)
            assert post(url, "status")["status"]["state"] == "off"
            assert not (desktop.state / "given.bundle").exists()
            await tab.click(SAY["accept"])
            await tab.value("""new Promise(done => {
                const real = fetch;
                fetch = () => { fetch = real; done(); throw Error('the network changed'); };
            })""")
            await tab.click(SAY["disconnect"])
            await tab.sees(SAY["state_off"])
            before = contents(desktop.state)

            await tab.click(SAY["paste_another"])
            await tab.click(SAY["paste_help"])
            for text, flaw in ((ours[:-20], "cut_off"),
                               ("<img src=x onerror=alert()>", "no_bundle"),
                               (ours[:99] + "ab"[ours[99] == "a"] + ours[100:], "altered"),
                               (f"{ours} {theirs}", "several")):
                await tab.paste(text)
                await tab.sees(SAY[f"error_{flaw}"])
            await tab.paste(theirs)
            await tab.sees(SAY["offer_other"])
            await tab.photograph(PICTURES / "en-other.png")
            await tab.click(SAY["accept"])
            assert post(url, "connect", text=theirs, publisher=THEIRS)["error"] == "other_publisher"
            assert post(url, "connect", text=theirs, publisher=OURS, replaces=OURS)["error"]
            assert contents(desktop.state) == before and pinned() == OURS

            await tab.click(SAY["replace"])
            await tab.click(SAY["accept"])
            await tab.sees(SAY["disconnect"])
            assert pinned() == THEIRS
            assert await tab.value("performance.getEntriesByType('resource').every("
                                   "each => each.name.startsWith(location.href))")

    with desktop.started(ours, before=TODAY) as (_, url):
        asyncio.run(user(url))


def test_huge_texts_a_file_the_keyboard_a_hung_program_and_an_expired_bundle(desktop, tmp_path):
    link(tmp_path, "0.5.0")

    async def new_user(client, url):
        async with chromium([]) as tools:
            tab = await Tab.open(tools, url, size=PHONE)
            await tab.sees(SAY["purpose"])
            for script, flaw in (("'a\\n'.repeat(1e6)", "no_bundle"),
                                 ("'refract://' + 'a'.repeat(9e6)", "too_long")):
                await tab.paste_from_clipboard(script)
                await tab.sees(SAY[f"error_{flaw}"])
            await tab.drop(tmp_path / "0.5.0/link.png")
            await tab.sees(SAY["error_picture"])
            await tab.drop(tmp_path / "0.5.0/bundle.txt")
            await tab.sees(OURS)
            for keys, label in ((["Tab"], "accept"), (["Enter"], "browse"),
                                (["Tab", "Enter"], "connect"), (["Enter"], "browse")):
                for key in keys:
                    await tab.press(key)
                await tab.has_focus_on(SAY[label])
            client.send_signal(signal.SIGSTOP)
            try:
                await tab.sees(SAY["state_silent"])
            finally:
                client.send_signal(signal.SIGCONT)
            for key in ("Tab", "Enter"):
                await tab.press(key)
            await tab.sees(SAY["state_off"])

    with desktop.started(before=TODAY) as (client, url):
        asyncio.run(new_user(client, url))
    with desktop.started(before=on_day("2030-01-01 00:00:00")) as (_, url):
        post(url, "open")
        assert post(url, "connect")["error"] == "expired"


def test_the_folder_of_a_user_whom_a_release_invited_opens_whole(desktop):
    shutil.copytree(Path(__file__).with_name("released") / "0.6.0/invited", desktop.state)
    before = contents(desktop.state)
    # A copy of a share, filed under the link's visit, which the bundle has since replaced.
    del before[desktop.state / "profiles/a75712768586c3b9.visits"]
    with desktop.started(before=on_day(STORED_AT["0.6.0"])) as (_, url):
        status = post(url, "open")["status"]
        assert [status[key] for key in ("publisher", "cap", "language")] == \
            [RELEASES["0.6.0"][0], 500_000_000, "fa"]
        assert "error" not in post(url, "connect")
    assert contents(desktop.state).items() >= before.items()


def test_a_limit_is_read_as_each_language_writes_it(desktop, tmp_path):
    typed = {"en": {"1,500.5": 1500.5, "1,000": 1000, "12,5": 12.5, "1,2,3": "cap"},
             "ru": {"1 000": 1000, "12,5": 12.5, "1\u00a0500,5": 1500.5, "0,125": 0.125,
                    "1,500": "cap_comma", "1 2": "cap"},
             "fa": {"۱٬۰۰۰": 1000, "۱۲/۵": 12.5, "۱٬۵۰۰٫۵": 1500.5},
             "zh": {"12。5": 12.5, "１，０００": 1000, "": 0}}

    async def user(url):
        async with chromium([]) as tools:
            for language, texts in typed.items():
                tab = await Tab.open(tools, url, language)
                await tab.has_focus_on(WORDS["connect"][language])
                for text, meant in texts.items():
                    await tab.value("document.getElementById('cap').focus()")
                    await tab.paste(text)
                    await tab.press("Enter")
                    if isinstance(meant, str):
                        await tab.sees(WORDS[f"error_{meant}"][language])
                    else:
                        wait_until(lambda: post(url, "status")["status"]["cap"] == meant * 1e6,
                                   text, 60)

    with desktop.started(before=TODAY) as (_, url):
        post(url, "connect", text=link(tmp_path, "0.5.0"), publisher=OURS)
        post(url, "disconnect")
        asyncio.run(user(url))


def test_a_damaged_invitation_is_replaced_and_the_count_ends_with_its_day(desktop, tmp_path):
    ours, clock, day = link(tmp_path, "0.5.0"), tmp_path / "clock", STORED_AT["0.5.0"][:10]
    desktop.state.mkdir(parents=True)
    (desktop.state / "given.bundle").write_text(ours[:99])
    (desktop.state / "spent").write_text(f"{day} 18900000\n")
    clock.write_text(f"@{STORED_AT['0.5.0']}")
    with desktop.started(before=[*TODAY[:-1], "FAKETIME_NO_CACHE=1",
                                 f"FAKETIME_TIMESTAMP_FILE={clock}"]) as (_, url):
        assert post(url, "open")["status"]["publisher"] == ""
        assert "error" not in post(url, "connect", text=ours, publisher=OURS)
        assert post(url, "disconnect")["status"]["spent"] >= 18_900_000
        (tmp_path / "later").write_text(f"@{date.fromisoformat(day) + timedelta(1)} 12:00:00")
        (tmp_path / "later").rename(clock)
        assert post(url, "status")["status"]["spent"] == 0


def test_choices_last_a_failed_start_keeps_the_pin_and_a_wipe_spares_other_files(desktop, tmp_path):
    with desktop.started(before=TODAY) as (_, url):
        assert "error" not in post(url, "connect", text=link(tmp_path, "0.5.0"), publisher=OURS)
        post(url, "choose", cap=5_000_000, language="ru")
        proxy = urlsplit("//" + post(url, "disconnect")["status"]["proxy"])
        with socket.create_server((proxy.hostname, proxy.port)):
            assert "cannot listen" in post(url, "connect", text=link(tmp_path, "0.4.0"),
                                           publisher=THEIRS, replaces=OURS)["detail"]
    history = desktop.home / ".local/share/refract/firefox/places.sqlite"
    history.parent.mkdir(parents=True)
    for path in (history, desktop.state / "letter.txt", desktop.state / "page/address.a1B2c3"):
        path.write_text("x")
    (desktop.state / "decoys.a1B2c3").write_text("\1")
    with desktop.started(before=TODAY) as (client, url):
        status = post(url, "open")["status"]
        assert [status[key] for key in ("state", "publisher", "cap", "language")] == \
            ["off", OURS, 5_000_000, "ru"]
        assert post(url, "wipe")["status"]["state"] == "wiped" and client.wait(60) == 0
    assert [path.name for path in desktop.state.rglob("*")] == ["letter.txt"]
    assert not history.parents[1].exists()
