"""A site whose owner has agreed to uploads."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from lab.runtime import wait_until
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


@pytest.mark.parametrize("words, cause", [
    ("--consent", "name one site"),
    ("a.example b.example --consent", "name one site"),
    ("a.example --upload-page /send --samples .", "requires --consent"),
    ("a.example --consent --upload-page /send --samples keys", "is private"),
    ("a.example --consent --upload-page /send --samples none", "no file to upload"),
])
def test_no_upload_is_made_by_mistake(operator, words, cause):
    assert cause in operator.ctl("decoy", "survey", *words.split(), ok=False)
