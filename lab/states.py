"""What a client has told its user of its state, and when."""

import re
from datetime import datetime
from typing import Any

from lab import routes, station
from lab.plan import Host
from lab.runtime import Lab

_SHORT_OF_ROOM = ("little room", "no room")
_STATES = (*_SHORT_OF_ROOM, "connecting", "connected", "no station", "station busy",
           "slow network", "intercepted", "handshakes fail", "no network", "clock wrong")
_LINE = re.compile(rf"^(\S+ \S+) info: ({'|'.join(_STATES)})\b", re.MULTILINE)


def state_at(log: str, time_ns: float) -> str | None:
    said: list[str] = [state for time, state in _LINE.findall(log)
                       if datetime.fromisoformat(time).timestamp() * 1e9 <= time_ns]
    return said[-1] if said else None


def true_complaints(lab: Lab, client: Host) -> tuple[str, ...]:
    """The states in which its routes leave it without pages."""
    if client in routes.able_to_browse(lab.plan):
        return ()
    return _SHORT_OF_ROOM if client in routes.with_a_station(lab.plan) else ("no station",)


def was_told_why(lab: Lab, client: Host, failed_ns: float) -> bool:
    """Whether its routes explain a failure, and the client had said so by then."""
    complaints = true_complaints(lab, client)
    return bool(complaints) and state_at(lab.log(client, station.JOB).read_text(),
                                         failed_ns) in complaints


def end_of(load: dict[str, Any]) -> float:
    return float(load["start_ns"] + load["seconds"] * 1e9)
