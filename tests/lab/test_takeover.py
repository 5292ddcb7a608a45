"""Every decoy is taken over exactly, on every kind of route that has a gate."""

import pytest

from lab import session
from lab.plan import Options
from lab.promises import trial


@pytest.mark.parametrize("decoy, routes", [
    ("news", "symmetric"), ("files", "split"), ("app", "symmetric"), ("photos", "split"),
    ("feed", "split"),
])
def test_no_decoy_byte_follows_the_handoff_and_no_gap(decoy: str, routes: str) -> None:
    with session.running(decoy, Options(relays=1, decoys=(decoy,), routes=routes)) as lab:
        verdict = trial.run(lab, [], streams=0, settle=0.5)
    assert verdict.violations == {}
    assert verdict.tells == {}
    assert verdict.counts["handoffs"] >= 4 and verdict.counts["stream_bytes"] > 0
    assert verdict.counts["streams_refused"] == 0
