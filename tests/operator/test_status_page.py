"""What the operator's page makes of a station's figures."""

import json
import re
import subprocess

import pytest

from lab.runtime import BIN, ROOT, SEALED, wait_until
from test_relays_counts import report  # noqa: F401

BUSY = {"won": 2, "tags": 2, "users": 4}


@pytest.mark.parametrize("relay, before, now, banner", [
    ("ready", BUSY, {"users": 4}, ""),
    ("ready", BUSY, {"tags": 2}, "Handoffs have fallen"),
    ("ready", BUSY | {"users": 400}, {}, "Handoffs have fallen"),
    ("down", BUSY, BUSY, "No relay is ready.")])
def test_the_banner_tells_trouble_from_idle_users(tmp_path, relay, before, now, banner):
    nodes = [{"name": role, "role": role, "state": state, "reasons": {}, "handoffs": {}}
             for role, state in (("tap", "ready"), ("relay", relay))]
    history = [(before if time < 100 else now) | {"time": time} for time in range(200)]
    figures = json.dumps({"nodes": nodes, "history": history, "error": "", "decoys": [],
                          "bundle": {"error": "none"}})
    page = (ROOT / "src/apps/refractctl/status_page.html").read_text()
    (tmp_path / "page.html").write_text(page.replace("\nrefresh();", f"\nshow({figures});"))
    shown = subprocess.check_output(
        [*SEALED, "chromium", "--headless", "--no-sandbox", "--disable-gpu", "--no-first-run",
         f"--user-data-dir={tmp_path}/profile", "--dump-dom", tmp_path / "page.html"], text=True)
    said, = re.findall(r'id="problem" role="alert">(.*?)<', shown)
    assert "1 of 1 taps ready" in shown and said.startswith(banner) and bool(said) == bool(banner)


def test_a_decoys_share_of_handoffs_is_of_the_last_minute_alone(ctl, report):  # noqa: F811
    def won(count):
        report(*(f'decoy_{what}_total{{decoy="a"}} {count}' for what in ("followed", "won")))

    def figures():
        return json.loads(subprocess.run([*inside, "curl", "-s", "--noproxy", "*",
                                          "127.0.0.1:9400/status.json"],
                                         capture_output=True).stdout or "{}")

    won(1)
    inside = ["nsenter", f"--net=/proc/{ctl.host.pid}/ns/net"]
    with subprocess.Popen([*inside, BIN / "refractctl", "status", "--serve"],
                          cwd=ctl.folder) as server:
        try:
            wait_until(lambda: figures().get("decoys"), "the page", 60)
            won(10**9)
            wait_until(lambda: figures()["decoys"][0]["won"] > 1000, "the flows", 60)
            wait_until(lambda: figures()["decoys"][0]["flows"] == 0, "the minute's end", 300)
        finally:
            server.kill()
