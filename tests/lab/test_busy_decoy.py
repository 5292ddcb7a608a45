"""A busy server answers in other records than an idle one, and its relay should do so too."""

import shutil
from pathlib import Path

import pytest

import stored_profiles
from lab import session
from lab.classifier import dataset, trial
from lab.classifier.capture import Capture
from lab.classifier.flow import Flow
from lab.plan import Options

OPTIONS = Options(taps=1, relays=1, clients=3, decoys=("news",))
PAIRS = 60
PATIENCE_SECONDS = 300
# nginx's record has 57 or 66 bytes with SETTINGS alone, and about 185 with the response's head.
MOST_FOR_SETTINGS = 100


def delay_workers(lab, decoy):
    """Each gets to its sockets 30 ms after they have woken it, as it would behind other work."""
    master = lab.pid(decoy, "server")
    workers = Path(f"/proc/{master}/task/{master}/children").read_text().split()
    lab.spawn(decoy, "delay", [
        "strace", "-o", "/dev/null", "--trace=epoll_wait", "--inject=epoll_wait:delay_exit=30ms",
        *(f"--attach={worker}" for worker in workers)])
    lab.wait_for(decoy, "delay",
                 lambda: lab.log(decoy, "delay").read_text().count("attached") == len(workers))


def sends_settings_alone(flow):
    """They follow two session tickets."""
    lengths = flow.server.record_length[flow.server.record_start > flow.finished]
    return len(lengths) > 2 and lengths[2] <= MOST_FOR_SETTINGS


@pytest.fixture(scope="module")
def settings_alone(tmp_path_factory):
    """For each ordinary flow, and for as many refracted ones."""
    folder = tmp_path_factory.mktemp("capture")
    with session.running("busy", OPTIONS, stored_profiles.news(120)) as lab:
        delay_workers(lab, "news")
        trial.start_load(lab, PATIENCE_SECONDS)
        trial.record(lab, folder, PATIENCE_SECONDS, lambda pairs: pairs["news"] >= PAIRS)
    capture = Capture(folder)
    yield [[sends_settings_alone(Flow(capture.wire(label.flow))) for label in labels]
           for labels in zip(*dataset.pair_up(capture.labels, "refracted", 1))]
    shutil.rmtree(folder)


def test_a_delayed_nginx_answers_the_preface_and_the_request_in_one_record(settings_alone):
    ordinary, _ = settings_alone
    assert len(ordinary) > PAIRS / 2 and sum(ordinary) < len(ordinary) / 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 3802")
def test_a_busy_decoys_relay_joins_records_as_it_does(settings_alone):
    ordinary, refracted = settings_alone
    assert sum(refracted) <= sum(ordinary) + 1
