"""A site whose owner has agreed to uploads."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from lab.runtime import BIN, wait_until
from surveying import QUICK, Operator


@pytest.fixture
def operator(lab, tmp_path):
    fresh = Operator(lab, tmp_path)
    fresh.ctl("init")
    fresh.ctl("set", "station", "roots", lab.ca_file)
    return fresh


def test_only_the_site_that_has_consented_is_sent_files(operator, tmp_path):
    site, other = operator.names[:2]
    sample = tmp_path / "photos/one.jpg"
    sample.parent.mkdir()
    sample.write_bytes(os.urandom(200_000))
    form = ("<form method=post action=/inbox enctype=multipart/form-data><input type=file name=f>"
            "<button>Send</button></form><script>fetch('/all', {method: 'DELETE'});"
            f"new WebSocket('wss://{site}/socket');"
            f"fetch('https://{other}/elsewhere', {{method: 'POST', mode: 'no-cors'}})</script>")
    # Only as a proxy does nginx read a body before it answers.
    settings = f"""default_type text/html; location = /send {{ return 200 "{form}"; }}
        location = /inbox {{ if ($content_length !~ ^200...$) {{ rewrite ^ /empty last; }}
                             proxy_method GET; proxy_pass https://127.0.0.1/ok; }}
        location = /ok {{ return 200 ok; }} rewrite ^/$ /ok; proxy_ssl_protocols TLSv1.3;"""
    with operator.serving(settings, log := tmp_path / "log"), ThreadPoolExecutor() as beside:
        survey = beside.submit(operator.ctl, "decoy", "survey", site, *QUICK, "--consent",
                               "--upload-page", "/send", "--samples", "photos", ok=False)
        wait_until(lambda: "POST /inbox" in log.read_text() or survey.done(), "an upload", 120)
        # That ends the survey, whose other visits would take a minute.
        sample.unlink()
        assert sample.name in survey.result()
    assert {line for line in log.read_text().splitlines() if "GET" not in line} == {"POST /inbox"}
    assert "/socket" not in log.read_text()


def test_sockets_are_opened_only_to_the_site_that_has_consented_to_them(operator, tmp_path):
    site, other = operator.names[:2]
    page = (f"<script>new WebSocket('wss://{other}/elsewhere').onclose = "
            f"() => new WebSocket('wss://{site}/socket')</script>")
    command = operator.lab.command("operator", [BIN / "refractctl", "decoy", "survey", site,
                                                "--pause", 0.2, "--consent", "--sockets"])
    with operator.serving("rewrite ^/$ /page; location = /page "
                          f'{{ default_type text/html; return 200 "{page}"; }}',
                          log := tmp_path / "log"):
        with subprocess.Popen(command, cwd=operator.folder) as survey:
            try:
                wait_until(lambda: "GET /socket" in log.read_text(), "a socket", 180)
            finally:
                survey.kill()
    assert "/elsewhere" not in log.read_text()


@pytest.mark.parametrize("words, cause", [
    ("--consent", "name one site"),
    ("a.example b.example --consent", "name one site"),
    ("a.example --sockets", "requires --consent"),
    ("a.example --upload-page /send --samples .", "requires --consent"),
    ("a.example --consent --upload-page /send --samples keys", "is private"),
    ("a.example --consent --upload-page /send --samples none", "no file to upload"),
])
def test_no_upload_is_made_by_mistake(operator, words, cause):
    assert cause in operator.ctl("decoy", "survey", *words.split(), ok=False)


def test_the_browser_spares_a_host_that_opted_out_and_ends_with_its_survey(
        operator: Operator, tmp_path: Path) -> None:
    site, unwilling, willing = operator.names[:3]
    operator.ctl("decoy", "opt-out", unwilling)
    page = (f"<img src=https://{unwilling}/unwilling><img src=https://{willing}/willing><script>"
            "onload = () => setInterval(() => fetch('/beat'), 200)</script>")
    command = operator.lab.command("operator", [BIN / "refractctl", "decoy", "survey", site,
                                                "--pause", 0.2])
    with operator.serving("rewrite ^/$ /page; location = /page "
                          f'{{ default_type text/html; return 200 "{page}"; }}',
                          log := tmp_path / "log"):
        with subprocess.Popen(command, cwd=operator.folder) as survey:
            try:
                wait_until(lambda: log.read_text().endswith("GET /beat\n" * 3), "a reader", 180)
            finally:
                survey.kill()
        wait_until(lambda: not operator.lab.output("operator", "ss -Htn state established".split()),
                   "the browser's end")
    assert "/willing" in log.read_text() and "/unwilling" not in log.read_text()
