"""The lab's visits and pages follow their stated laws, and their byte checks can fail."""

import json
import signal
import subprocess
import time
from collections import defaultdict
from pathlib import Path
from typing import Any, Iterator

import numpy as np
import pytest

from lab import censor, session
from lab.plan import STANDARD_DECOYS, Options
from lab.runtime import Lab, run
from lab.traffic import LAB_WEB
from lab.traffic.ordinary import visitor_command


@pytest.fixture(scope="module")
def lab() -> Iterator[Lab]:
    options = Options(clients=1, product=False, decoys=(*STANDARD_DECOYS, "wiki"))
    with session.running("traffic", options) as running:
        yield running


def lines(text: str) -> list[dict[str, Any]]:
    return [json.loads(line) for line in text.splitlines()]


def test_visits_follow_their_laws() -> None:
    visits = lines(run([LAB_WEB, "plan", "--visits", 10_000]))
    requests = defaultdict(list)
    for visit in visits:
        requests[visit["decoy"]].append([r for stage in visit["stages"] for r in stage["requests"]])
    counts = {decoy: (min(map(len, made)), max(map(len, made))) for decoy, made in requests.items()}
    assert (counts["files"], counts["app"], counts["photos"]) == ((1, 4), (5, 40), (1, 3))
    assert counts["news"][0] == 6 and counts["news"][1] <= 62
    for decoy, median, sigma in (("app", 1e3, 0.8), ("photos", 150e3, 1.0)):
        logs = np.log([request["upload"] for made in requests[decoy] for request in made])
        assert (np.exp(logs.mean()), logs.std()) == pytest.approx((median, sigma), rel=0.05)
    assert np.mean([visit["resume"] for visit in visits]) == pytest.approx(0.25, abs=0.02)
    assert {len(visit["cookie"]) for visit in visits} == set(range(250, 451))


def test_each_visit_is_one_connection_with_the_right_bytes(lab: Lab) -> None:
    decoys = ["news", "files", "app", "photos", "wiki"]
    made = lines(lab.output("client0", [LAB_WEB, "visit", "--visits", 15, "--rate", 10, "--seed", 2,
                                        "--decoy", *decoys]))
    assert {visit["decoy"] for visit in made} == set(decoys)
    assert {(visit["ok"], visit["connections"]) for visit in made} == {(True, 1)}


def test_chromiums_ordinary_visits_look_up_no_name() -> None:
    """The censor would count that as the product's leak."""
    options = Options(clients=1, product=False, decoys=("files",), persona="chromium")
    with session.running("lookups", options) as lab:
        visit = [*visitor_command(lab, ["files"], 1, 2, "client0"), "--visits", 4]
        assert [made["ok"] for made in lines(lab.output("client0", visit))] == [True] * 4
        assert censor.blocked_packets(lab) == 0


def test_a_visitor_that_is_held_up_overlooks_no_answer(lab: Lab, tmp_path: Path) -> None:
    """One that did would wait until HAProxy hangs up, and then need a second connection."""
    visit = [LAB_WEB, "visit", "--visits", 150, "--rate", 15, "--seed", 2, "--decoy", "wiki"]
    with (tmp_path / "visits").open("w") as output:
        visitor = subprocess.Popen(lab.command("client0", visit), stdout=output)
    while visitor.poll() is None:
        for how, seconds in ((signal.SIGSTOP, 0.15), (signal.SIGCONT, 0.02)):
            visitor.send_signal(how)
            time.sleep(seconds)
    made = lines((tmp_path / "visits").read_text())
    assert [(each["ok"], each["connections"]) for each in made] == [(True, 1)] * 150


@pytest.mark.parametrize("act", [
    "browse --pages 1", "download --bytes 300000", "upload --bytes 300000",
    "chat --seconds 1 --silence 0.1 0.2", "video --seconds 6",
])
def test_users_reach_the_origin_from_abroad_only(lab: Lab, act: str) -> None:
    assert all(line["ok"] for line in lines(lab.output("abroad", [LAB_WEB, *act.split()])))
    blocked = lab.run("client0", [LAB_WEB, *act.split(), "--timeout", 2], stdout=subprocess.PIPE)
    assert blocked.returncode == 1 and b'"ok":true' not in blocked.stdout


@pytest.mark.parametrize("flip, status", [(0, b"200"), (1, b"422")])
def test_the_origin_checks_each_byte_of_an_upload(lab: Lab, flip: int, status: bytes) -> None:
    body = bytearray(subprocess.check_output([LAB_WEB, "content", "/upload/a", "400000"]))
    body[345_678] ^= flip
    curl = "curl -s -o /dev/null -w %{http_code} --data-binary @- https://blocked.example/upload/a"
    assert lab.run("abroad", curl.split(), input=body, stdout=subprocess.PIPE).stdout == status
