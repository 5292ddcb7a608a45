"""Scoring several machines together must hide no machine's tell."""

import numpy as np

from lab.classifier import dataset, models
from lab.classifier.capture import Label


def test_tells_of_opposite_signs_on_two_machines_do_not_cancel() -> None:
    rows = np.arange(2400)
    suspect, client = rows % 2, rows // 2 % 24
    machine = client % 2
    split = np.array([dataset.TRAIN, dataset.TRAIN, dataset.VALIDATE, dataset.TEST])[client // 6]
    labels = [Label(flow=0, client=str(each), decoy="news", kind="", route="", start_ns=0,
                    machine=each % 2) for each in client]
    times = np.random.default_rng(1).normal(size=len(rows)) + 3 * suspect * (2 * machine - 1)
    data = dataset.Dataset(labels, suspect, split, ["timing.server"], times[:, None])
    right = (models.judge(data, 1).suspicion > 0.5) == suspect[split == dataset.TEST]
    assert right.mean() > 0.85
