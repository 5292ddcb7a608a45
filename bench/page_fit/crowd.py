"""The users that the page forecast is fitted to, and what each kind of them may spend."""

import random
from dataclasses import dataclass, replace
from pathlib import Path

from bench import model
from bench.browsers import traces, ways
from bench.users import Line
from lab import profiles
from lab.runtime import lab_name

PAGES = 12
# Budgets are for a page of this size.
USUAL_PAGE = 2.2e6
# A browser's other uses begin as a page does, so the forecast must know them too.
_OTHER_USES = (("poll", 10), ("download", 300_000), ("download", 5_000_000), ("upload", 100_000),
               ("upload", 1_000_000), ("copy", 1_000_000), ("talk", 8), ("video", 0),
               ("browse", 6),
               ("knock", 10))


@dataclass(frozen=True)
class Kind:
    station: str
    # With none, it is drawn.
    link: str
    routes: str
    users: int
    # About the median load, and how much of the loss is for that rather than for all loads.
    seconds: float
    for_median: float
    # The budgets for a page, and the first guesses at the prices that keep to them.
    megabytes: float
    flows: float
    per_megabyte: float
    per_flow: float


# The dearest to model come first.
KINDS = (
    Kind("surveyed", "poor", "symmetric", 1, 12, 0, 4.5, 62, 0.06, 0.003),
    Kind("surveyed", "", "mixed", 3, 2.6, 0.45, 5.6, 54, 0.1, 0.015),
    Kind("surveyed", "good", "symmetric", 10, 2.3, 0.45, 6, 50, 0.06, 0.02),
    Kind("five", "poor", "symmetric", 3, 12, 0, 4.4, 15, 0.06, 0.002),
    Kind("five", "", "mixed", 5, 2.6, 0.45, 7.9, 24, 0.14, 0.003),
    Kind("five", "good", "symmetric", 14, 2.3, 0.45, 5, 15, 0.17, 0.003))


def _habits(dice: random.Random) -> Line:
    """Those of a real browser, on machines and sites that differ."""
    habits = dice.choice([*traces.HABITS.values()]) | {
        "lookup_ms": 0, "lag_ms": dice.randint(10, 50), "delayable": dice.choice([10, 1000, 1000])}
    longer = {"http1_request": dice.randint(400, 1100), "http2_request": dice.randint(40, 250)}
    return habits | longer if dice.random() < 0.3 else habits


class Crowd:
    def __init__(self, seed: int) -> None:
        self._dice = random.Random(seed)
        self._profiles: dict[str, dict[str, Path]] = {
            name: profiles.learned(lab_name(), options) for name, options in ways.STATIONS.items()}
        self._debians = [site for browser in traces.HABITS
                         for site in traces.read(browser, "tuning") if len(site[0]["http2"]) == 1]

    def _users(self, station: str, count: int, link: str, routes: str) -> list[Line]:
        options = replace(ways.STATIONS[station], seed=self._dice.randrange(10**6, 10**9),
                          links=(link,) if link else (), routes=routes)
        return [{**user, "scheduler": "forecast"}
                for user in model.users(options, count, self._profiles[station])]

    def browsing(self, times: int = 1) -> list[tuple[Kind, Line]]:
        """New users, with new pages."""
        dice = self._dice
        sites = [site for _ in range(2 * times) for site in traces.drawn(dice.randrange(10**9))]
        sites += dice.choices(self._debians, k=len(sites) // 5)
        return [(kind, {**user, "activity": "replay", "session": {
            "habits": _habits(dice),
            "tour": [page for site in dice.sample(sites, PAGES // 2) for page in site]}})
            for kind in KINDS
            for user in self._users(kind.station, times * kind.users, kind.link, kind.routes)]

    def others(self, times: int) -> list[Line]:
        return [{**user, "activity": activity, "amount": amount, "interval_ms": 3000,
                 "hello": traces.HABITS["chromium"]["hello"]}
                for station in ways.STATIONS for activity, amount in _OTHER_USES
                for user in self._users(station, times, "", "symmetric")]
