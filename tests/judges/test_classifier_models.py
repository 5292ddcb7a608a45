"""The censor's judgement, on made-up features."""

import numpy as np

from lab.classifier import dataset, models, tells
from lab.classifier.capture import Label


def test_tells_of_opposite_signs_on_two_machines_do_not_cancel() -> None:
    """Scoring several machines together must hide no machine's tell."""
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


def fixed_tells(ordinary, suspects):
    values = np.array([*ordinary, *suspects], dtype=float)[:, None]
    suspect = np.repeat([0, 1], len(ordinary))
    labels = [Label(flow=0, client="198.18.0.1", decoy="news", kind="", route="", start_ns=0)
              for _ in values]
    names = ["header.server.ip_id_jumps"]
    return tells.find_fixed(dataset.Dataset(labels, suspect, suspect, names, values))


def test_an_odd_ordinary_flow_hides_no_fixed_tell() -> None:
    """A packet that is lost before the capture makes a jump in an ordinary flow too."""
    assert fixed_tells([0] * 30, [1] * 30)
    assert fixed_tells([0] * 29 + [1], [1] * 29 + [2])
    assert fixed_tells([0] * 27 + [1, 2, 3], [1] * 27 + [2, 3, 4])


def test_values_that_ordinary_flows_share_are_no_fixed_tell() -> None:
    assert not fixed_tells([0] * 29 + [1], [0] * 28 + [1, 2])
    assert not fixed_tells([0] * 20 + [1] * 10, [1] * 30)
    assert not fixed_tells(range(30), range(30, 60))
