"""What a survey asks a site for, and which of its answers it takes for the site."""

import json
import os
import shutil
import tempfile
from pathlib import Path

import pytest

from lab.runtime import BIN
from surveying import QUICK, Operator


@pytest.mark.parametrize("status", [429, 503])
def test_a_sites_refusal_of_the_crawler_does_not_unlist_it(operator, tmp_path, status):
    other, name, before = operator.copy(tmp_path), operator.names[0], operator.listed()
    with other.serving(f"if ($host = {name}) {{ return {status}; }}", tmp_path / "log"):
        said = other.ctl("decoy", "survey", *other.names[:2], *QUICK, ok=False)
    assert f"status {status}" in said and other.listed() == before


NOTICE = 'default_type text/html; return 200 "<p>Back soon</p>";'


@pytest.mark.parametrize("settings", [
    pytest.param("location = /robots.txt { return 429; }", id="robots"),
    pytest.param(r"location ~ ^/(?!index).+\.html$ { return 503; }", id="crawl"),
    pytest.param("if ($http_user_agent ~ ^Mozilla) { return 429; }", id="visits"),
    pytest.param(f"add_header Set-Cookie id={'x' * 300}; {NOTICE}", id="notice"),
    pytest.param("if ($host = NAME) { return 200 soon; }", id="notice without cookies")])
def test_a_passing_state_is_not_taken_for_the_site(operator, tmp_path, settings):
    other, name, before = operator.copy(tmp_path), operator.names[0], operator.listed()
    other.outdate(name)
    with other.serving(settings.replace("NAME", name), tmp_path / "log"):
        said = other.ctl("decoy", "survey", *other.names[:2], *QUICK, ok=False)
    assert other.listed() == before and "left as they were" in said


def test_a_notice_that_goes_up_after_the_crawl_is_not_learned(operator, tmp_path):
    other, name, before = operator.copy(tmp_path), operator.names[0], operator.listed()
    other.outdate(name)
    # The first visitor's request opens this log, and so makes the file.
    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o777)
        with other.serving(
                f"location / {{ if ($http_user_agent ~ ^Mozilla) {{ access_log {folder}/$scheme; }}"
                f" }} if (-f {folder}/https) {{ return 200 soon; }}", tmp_path / "log"):
            said = other.ctl("decoy", "survey", name, *QUICK, ok=False)
    assert other.listed() == before and "left as they were" in said


def test_a_notice_does_not_unlist_a_site_of_one_small_page(operator, tmp_path):
    other, name = operator.copy(tmp_path), operator.names[0]
    record = other.folder / f"surveys/{name}.json"
    record.write_text(json.dumps(json.loads(record.read_text())
                                 | {"sizes": {f"https://{name}/": 2 * len("soon")}}))
    with other.serving(f"if ($host = {name}) {{ return 200 soon; }}", tmp_path / "log"):
        other.lab.run("operator", [BIN / "refractctl", "decoy", "survey", *other.names[:2], *QUICK],
                      cwd=other.folder)
    assert name in other.listed()


def test_a_page_that_always_fails_does_not_keep_a_site_unlisted(operator, tmp_path):
    other, name = operator.copy(tmp_path), operator.names[0]
    other.ctl("set", name, "unlisted", "true")
    with other.serving("location = /download.html { return 500; }", tmp_path / "log"):
        other.ctl("decoy", "survey", name, *QUICK)
    assert "GET /download.html" in (tmp_path / "log").read_text() and name in other.listed()


@pytest.mark.parametrize("status", [200, 500])
def test_a_site_is_followed_though_it_has_gained_small_or_broken_pages(operator, tmp_path, status):
    other, name = operator.copy(tmp_path), operator.names[0]
    was, now = other.lab.plan.sites[:2]
    other.outdate(name)
    links = "".join(f"<a href=/about/{i}>x</a>" for i in range(5))
    other.resolve(name, now.ipv4)
    with other.serving(f"sub_filter <body> '<body>{links}'; "
                       f"location /about/ {{ return {status} small; }}", tmp_path / "log"):
        other.ctl("decoy", "survey", name, *QUICK)
    assert "GET /about/4" in (tmp_path / "log").read_text()
    assert other.listed()[name]["addresses"] == [now.ipv4]
    old, new = ((at.folder / at.listed()[name]["profile"]).read_bytes() for at in (operator, other))
    assert new != old


def test_a_site_that_was_rebuilt_small_and_without_cookies_is_unlisted(operator, tmp_path):
    other, name = operator.copy(tmp_path), operator.names[0]
    with other.serving(f"if ($host = {name}) {{ return 200 rebuilt; }}", tmp_path / "log"):
        # For three days it passes for a notice, and only its addresses are followed.
        other.resolve(name, elsewhere := other.lab.plan.sites[1].ipv4)
        for _ in range(2):
            assert f"put off    {name}" in other.ctl("decoy", "survey", name, *QUICK, ok=False)
            assert other.listed()[name]["addresses"] == [elsewhere]
            record = other.folder / f"surveys/{name}.json"
            kept = json.loads(record.read_text())
            record.write_text(json.dumps(kept | {"doubted": kept["doubted"] - 37 * 3600}))
        other.ctl("decoy", "survey", *QUICK)
    assert set(other.listed()) == set(operator.names) - {name}


def test_a_site_that_opens_only_its_front_page_stays_listed(operator, tmp_path):
    other, name, log = operator.copy(tmp_path), operator.names[0], tmp_path / "log"
    (robots := other.lab.dir / "sites/docs/robots").write_text(
        "User-agent: *\nDisallow: /\nAllow: /$\n")
    with other.serving(f"location = /robots.txt {{ alias {robots}; }}", log):
        assert f"relearned  {name}" in other.ctl("decoy", "survey", name, *QUICK)
    assert set(log.read_text().splitlines()) == {"GET /robots.txt", "GET /index.html"}


@pytest.mark.parametrize("robots", ["return 301 /closed;", "return 503;", "rewrite ^ /closed;"])
def test_every_survey_obeys_robots_txt(operator, tmp_path, robots):
    other, log = operator.copy(tmp_path), tmp_path / "log"
    with other.serving(f"location = /robots.txt {{ {robots} }} location = /closed "
                       r'{ return 200 "User-agent: *\nDisallow: /\n"; }', log):
        assert "its robots.txt" in other.ctl("decoy", "survey", *QUICK, ok=False)
    assert set(log.read_text().splitlines()) <= {"GET /robots.txt", "GET /closed"}


@pytest.fixture(params=[True, False])
def filter_loads(request, monkeypatch):
    """On a busy machine Chromium can open a page before it has read an extension's rules."""
    with tempfile.TemporaryDirectory() as folder:
        if not request.param:
            os.chmod(folder, 0o755)
            wrapper, real = Path(folder, "chromium"), shutil.which("chromium")
            wrapper.write_text(f'#!/bin/sh\nexec {real} --disable-extensions "$@"')
            wrapper.chmod(0o755)
            monkeypatch.setenv("PATH", folder, prepend=":")
        yield request.param


def test_a_pages_scripts_send_only_get(operator, tmp_path, filter_loads):
    fresh, log = Operator(operator.lab, tmp_path), tmp_path / "log"
    fresh.ctl("init")
    fresh.ctl("set", "station", "roots", fresh.lab.ca_file)
    page = ("<script>fetch('/post', {method: 'POST', body: 'x'}); navigator.sendBeacon('/beacon');"
            "fetch('/get')</script><img src=/none>")
    with fresh.serving("rewrite ^/$ /page; location = /page "
                       f'{{ default_type text/html; return 200 "{page}"; }}', log):
        fresh.lab.run("operator", [BIN / "refractctl", "decoy", "survey", fresh.names[0], *QUICK],
                      cwd=tmp_path)
    requests = log.read_text().splitlines()
    assert {line.split()[0] for line in requests} == {"GET"}
    assert ("GET /get" in requests) == filter_loads
