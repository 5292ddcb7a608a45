"""A design on trial, for sites that make up their bodies: see journal/site-model.md.

A recorded visit keeps its heads and control frames. Each body gets a new size from a smooth
distribution, and is cut into records as the recorded body of the nearest size was.
"""

import json
from collections import defaultdict
from dataclasses import dataclass
from typing import Any

import numpy as np
from scipy.stats import norm

from lab.classifier.capture import Array
from lab.classifier.flow import RECORD_HEADER
from lab.classifier.scripts import Script

_FULL = 16384
_FRAME_HEADER = 9
_SEAL = 17
# A cookie that takes fewer bytes is only a reference into HTTP/2's header table.
_SPELLED = 16

# A side, and the method of the request.
Role = tuple[str, str]
Visit = dict[str, Any]


@dataclass(frozen=True)
class _Body:
    role: Role
    records: list[int]
    cuts: list[int]


class _Smooth:
    """A distribution of sizes, with so few knots that the luck of a small sample does not show."""

    def __init__(self, sizes: list[int]) -> None:
        reach = norm.ppf(1 - 0.5 / len(sizes))
        self._knots = np.linspace(-reach, reach, round(len(sizes) ** (1 / 3)) + 1)
        self._logs = np.quantile(np.log(sizes), norm.cdf(self._knots), method="hazen")

    def draw(self, draw: np.random.Generator) -> int:
        return round(float(np.exp(np.interp(draw.normal(), self._knots, self._logs))))


def _bodies(visit: Visit) -> list[_Body]:
    """Each record of a GET's answer is taken for an event of its own."""
    methods = {piece["stream"]: piece["request"].split()[0] for record in visit["client"]
               for piece in record["pieces"] if "request" in piece}
    found: dict[tuple[str, int, int], _Body] = {}
    for side in ("client", "server"):
        for index, record in enumerate(visit[side]):
            for piece in record["pieces"]:
                method = methods.get(piece["stream"], "")
                if piece["kind"] == "body" and (method != "GET" or piece["size"] > _FRAME_HEADER):
                    body = found.setdefault((side, piece["stream"], index * (method == "GET")),
                                            _Body((side, method), [], []))
                    body.records.append(index)
                    body.cuts.append(piece["size"])
    return list(found.values())


def _cookies(visit: Visit) -> dict[int, int]:
    """By the client's record."""
    return {index: piece["cookie"] for index, record in enumerate(visit["client"])
            for piece in record["pieces"] if piece.get("cookie", 0) >= _SPELLED}


class _Kind:
    def __init__(self, bodies: list[_Body]) -> None:
        self._cuts = sorted((body.cuts for body in bodies), key=sum)
        self._totals: Array = np.array([sum(cuts) for cuts in self._cuts])
        self._sizes = _Smooth(list(self._totals))

    def draw(self, draw: np.random.Generator) -> list[int]:
        size = self._sizes.draw(draw)
        cuts = list(self._cuts[np.argmin(abs(self._totals - size) + draw.random(len(self._cuts)))])
        end = [cuts.pop()] if len(cuts) > 1 and cuts[-1] == _FRAME_HEADER else []
        rest = size - sum(end)
        cuts.pop()
        while cuts and sum(cuts) >= rest:
            cuts.pop()
        full, last = divmod(rest - sum(cuts) - 1, _FULL)
        return [*cuts, *[_FULL] * full, last + 1, *end]


def visits(recorded: list[str], count: int, seed: int) -> list[Script]:
    draw = np.random.default_rng(seed)
    frames = [(visit, _bodies(visit), _cookies(visit)) for visit in map(json.loads, recorded)]
    by_role = defaultdict(list)
    for body in (body for _, bodies, _ in frames for body in bodies):
        by_role[body.role].append(body)
    kinds = {role: _Kind(bodies) for role, bodies in by_role.items()}
    cookies = _Smooth([max(found.values()) for _, _, found in frames if found])

    def make(visit: Visit, bodies: list[_Body], old_cookies: dict[int, int]) -> Script:
        # What stands in the place of each record. The first keeps all that is not a body's.
        places = {side: [[record["size"] - RECORD_HEADER - _SEAL] for record in visit[side]]
                  for side in ("client", "server")}
        cookie = cookies.draw(draw)
        for index, old in old_cookies.items():
            places["client"][index][0] += cookie - old
        for body in bodies:
            own, cuts = places[body.role[0]], kinds[body.role].draw(draw)
            for at, (index, old) in enumerate(zip(body.records, body.cuts)):
                own[index][0] += sum(cuts[at:at + 1]) - old
            own[body.records[-1]] += cuts[len(body.records):]
        return {side: np.array([min(size, _FULL) + _SEAL for each in own for size in each if size])
                for side, own in places.items()}

    return [make(*frames[index]) for index in draw.integers(len(frames), size=count)]
