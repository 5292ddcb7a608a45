"""A user whose link is throttled, as by a spent data plan."""

import pytest

from lab import links, session, station
from lab.errors import LabError
from lab.plan import Link, Options, Plan
from lab.runtime import in_parallel

SLOW = Link(40, 1, mbit_s=0.128, buffer_ms=1000)


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="bug 152: bytes that are sent twice often take a stream past 100 s")
def test_streams_arrive_and_none_is_silent_for_a_minute(monkeypatch):
    with session.running("throttled", Options(taps=1, relays=1)) as lab:
        def fetch(client):
            return lab.run(client, [
                "curl", "-fsS", "-x", station.PROXY, "-o", "/dev/null", "--speed-limit", 1,
                "--speed-time", 60, "--max-time", 100, "https://blocked.example/bytes/200000/slow",
            ], capture_output=True, text=True).stderr

        if errors := [error for error in in_parallel(fetch, lab.plan.clients) if error]:
            raise LabError(f"the ordinary links fail too: {errors}")
        monkeypatch.setattr(Plan, "access", lambda self, client: (SLOW, SLOW))
        with links.changing(lab):
            pass
        errors = in_parallel(fetch, lab.plan.clients * 3)
    # Directly, three such answers take 40 s.
    assert errors == [""] * len(errors)
