"""A failure is excused only by a state that was true, and that the client had shown by then."""

from datetime import datetime
from types import SimpleNamespace

import pytest

from lab import routes, states
from lab.plan import Options, Plan

LOG = """\
2027-01-06 10:00:01.000 info: connected
2027-01-06 10:00:09.000 info: little room: a relay answers
2027-01-06 10:00:12.000 info: spent 20.0 MB today
2027-01-06 10:00:30.000 info: connected
"""


def excused(tmp_path, second, **options):
    plan = Plan(Options(clients=1, **options))
    (tmp_path / "log").write_text(LOG)
    lab = SimpleNamespace(plan=plan, log=lambda *_: tmp_path / "log")
    assert bool(routes.with_a_station(plan)) == (options.get("routes") != "untapped")
    return states.was_told_why(lab, plan.clients[0],
                               datetime(2027, 1, 6, 10, 0, second).timestamp() * 1e9)


@pytest.mark.parametrize("second, expected", [(0, False), (8, False), (20, True), (31, False)])
def test_the_state_must_hold_at_the_failure(tmp_path, second, expected):
    assert excused(tmp_path, second, decoys=("photos",)) == expected


def test_a_state_that_the_routes_do_not_bear_out_excuses_nothing(tmp_path):
    assert not excused(tmp_path, 20, decoys=("photos", "files"))
    assert not excused(tmp_path, 20, decoys=("photos",), routes="untapped")
