"""The small classifier test: no fixed tell, by a censor that is shown to see planted ones."""

import shutil
from typing import Iterator

import numpy as np
import pytest

from lab import session, station, traffic
from lab.classifier import dataset, models, tells, trial
from lab.classifier.capture import Capture
from lab.classifier.dataset import Dataset
from lab.classifier.flaws import FLAWS
from lab.classifier.scores import score
from lab.plan import Options

# As the profiles were recorded. A busy nginx reads a client's first records together, and then
# answers in other records than an idle one: see test_busy_decoy.py.
pytestmark = pytest.mark.alone

# One for each server program.
DECOYS = ("news", "app", "photos")
PAIRS = 40
PATIENCE_SECONDS = 150


@pytest.fixture(scope="module")
def capture(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Capture]:
    folder = tmp_path_factory.mktemp("capture")
    options = Options(clients=6, relays=1, decoys=DECOYS, routes="split")
    with session.running("censor", options) as lab:
        trial.start_load(lab, PATIENCE_SECONDS)
        for client in lab.plan.clients:
            lab.spawn(client, "upload", [traffic.LAB_WEB, "upload", "--proxy", station.PROXY])
        trial.record(lab, folder, PATIENCE_SECONDS, lambda pairs: min(pairs.values()) >= PAIRS,
                     keep_capture=True)
        visits = [one for host in lab.plan.clients for one in traffic.visits_made(lab, host.name)]
    assert [visit for visit in visits if not visit["ok"]] == []
    yield Capture(folder)
    shutil.rmtree(folder)


@pytest.fixture(scope="module")
def refracted(capture: Capture) -> Dataset:
    return dataset.build(capture, dataset.pair_up(capture.labels, "refracted", 1), 1)


def test_refracted_flows_have_no_fixed_tell(refracted: Dataset) -> None:
    assert set(refracted.column("decoy")) == set(DECOYS) and len(refracted.names) > 3000
    assert list(map(str, tells.find_fixed(refracted))) == []


@pytest.mark.parametrize("flaw, feature", [
    ("TTL change", "header.server.ttl_changes"),
    ("IP ID jump", "header.server.ip_id_jumps"),
    ("missing ticket", "records.server."),
    ("cover off", "records.server.length"),
])
def test_a_planted_flaw_is_a_fixed_tell(capture: Capture, flaw: str, feature: str) -> None:
    pairs = [(plain, plain) for plain, _ in dataset.pair_up(capture.labels, "refracted", 1)]
    found = tells.find_fixed(dataset.build(capture, pairs, 1, FLAWS[flaw]))
    assert any(tell.feature.startswith(feature) for tell in found), list(map(str, found))


def test_models_learn_a_flaw_from_other_clients(capture: Capture) -> None:
    data = dataset.build(capture, dataset.pair_up(capture.labels, "ordinary", 1), 1,
                         FLAWS["TTL change"])
    clients = data.column("client")
    assert all(len(set(data.split[clients == client])) == 1 for client in clients)
    assert np.mean(data.suspect[data.split == dataset.TEST]) == 0.5
    assert score(data, models.judge(data, 1)).overall.accuracy > 90
