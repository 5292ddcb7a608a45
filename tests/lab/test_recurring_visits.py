"""A profile is a sample, so a relay's visits recur where real ones do not."""

import pytest

import stored_profiles
from lab import session
from lab.classifier import dataset, models, trial
from lab.classifier.capture import Capture
from lab.classifier.scores import score
from lab.plan import Options

PAIRS = 150
PATIENCE_SECONDS = 300


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1: P5 is missed")
def test_no_model_scores_significantly_over_52_percent(tmp_path):
    """With the smallest profile that may be listed, a few hundred flows show what takes a large
    one many thousands."""
    options = Options(taps=1, relays=1, clients=6, decoys=("news",))
    with session.running("recurring", options, stored_profiles.news(16)) as lab:
        trial.start_load(lab, PATIENCE_SECONDS)
        trial.record(lab, tmp_path, PATIENCE_SECONDS, lambda pairs: pairs["news"] >= PAIRS)
    capture = Capture(tmp_path)
    data = dataset.build(capture, dataset.pair_up(capture.labels, "refracted", 1), 1)
    overall = score(data, models.judge(data, 1)).overall
    if overall.flows < 20:
        pytest.fail(f"too few flows were judged: {overall}")
    assert overall.low <= 52, str(overall)
