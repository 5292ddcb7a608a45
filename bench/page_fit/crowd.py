"""The users that the page forecast is fitted to, and what bytes and flows cost each kind."""

import random
from dataclasses import dataclass, replace
from pathlib import Path

from bench import model
from bench.browsers import traces, ways
from bench.users import Line
from lab import profiles
from lab.plan import Options
from lab.runtime import lab_name

PAGES = 8
_STATIONS = {**ways.STATIONS, "libcurl": Options(visits=120)}
# Other uses begin as a page does, so the forecast must know them too.
_OTHER_USES = (("poll", 10), ("download", 300_000), ("download", 5_000_000), ("upload", 100_000),
               ("upload", 1_000_000), ("copy", 1_000_000), ("talk", 8), ("video", 0),
               ("crashes", 2), ("knock", 10))
# libcurl's, and a post-quantum one. Every program gets either at times, so that the forecast
# cannot know a page's shape by its hellos.
_SHORT_HELLO, _LONG_HELLO = 517, 1990
_OTHER_HELLO = 0.2


@dataclass(frozen=True)
class Kind:
    # A browser replays traces, and lab-web browses or polls.
    activity: str
    station: str
    # With none, it is drawn.
    link: str
    routes: str
    users: int
    # About the median load, and how much of the loss is for that rather than for all loads.
    seconds: float
    for_median: float
    # In the loss, beside a wait that adds about 0.01 for each percent.
    per_megabyte: float
    per_flow: float


# The dearest to model come first.
KINDS = (
    Kind("replay", "surveyed", "poor", "symmetric", 1, 12, 0, 0.06, 0.003),
    Kind("replay", "surveyed", "", "mixed", 2, 2.6, 0, 0.09, 0.016),
    Kind("replay", "surveyed", "good", "symmetric", 4, 2.2, 0.2, 0.06, 0.03),
    Kind("browse", "surveyed", "", "symmetric", 1, 2.7, 0.5, 0.15, 0.008),
    Kind("replay", "five", "poor", "symmetric", 1, 12, 0, 0.06, 0.002),
    Kind("browse", "libcurl", "poor", "symmetric", 1, 9, 0, 0.08, 0.002),
    Kind("replay", "five", "", "mixed", 3, 2.4, 0, 0.12, 0.003),
    Kind("browse", "libcurl", "", "mixed", 2, 3.2, 0.4, 0.16, 0.014),
    Kind("replay", "five", "good", "symmetric", 10, 2, 0.2, 0.11, 0.003),
    Kind("browse", "five", "", "symmetric", 6, 2.7, 0.97, 0.165, 0.012),
    Kind("browse", "libcurl", "", "symmetric", 22, 2.7, 0.97, 0.165, 0.012),
    Kind("poll", "five", "", "symmetric", 2, 1.2, 0, 0.8, 0.01))


def _habits(dice: random.Random) -> Line:
    """Those of a real browser, on machines and sites that differ."""
    habits = dice.choice([*traces.HABITS.values()]) | {
        "lookup_ms": 0, "lag_ms": dice.randint(10, 50), "delayable": dice.choice([10, 1000, 1000])}
    if dice.random() < _OTHER_HELLO:
        habits["hello"] = _SHORT_HELLO
    longer = {"http1_request": dice.randint(400, 1100), "http2_request": dice.randint(40, 250)}
    return habits | longer if dice.random() < 0.3 else habits


class Crowd:
    def __init__(self, seed: int) -> None:
        self._dice = random.Random(seed)
        self._profiles: dict[str, dict[str, Path]] = {
            name: profiles.learned(lab_name(), options) for name, options in _STATIONS.items()}
        self._debians = [site for browser in traces.HABITS
                         for site in traces.read(browser, "tuning") if len(site[0]["http2"]) == 1]

    def _users(self, station: str, count: int, link: str, routes: str) -> list[Line]:
        options = replace(_STATIONS[station], seed=self._dice.randrange(10**6, 10**9),
                          links=(link,) if link else (), routes=routes)
        return [{**user, "scheduler": "forecast",
                 "hello": _LONG_HELLO if self._dice.random() < _OTHER_HELLO else _SHORT_HELLO}
                for user in model.users(options, count, self._profiles[station])]

    def browsing(self, times: int = 1) -> list[tuple[Kind, Line]]:
        """New users, with new pages."""
        dice = self._dice
        sites = [site for _ in range(2 * times) for site in traces.drawn(dice.randrange(10**9))]
        sites += dice.choices(self._debians, k=len(sites) // 5)

        def session() -> Line:
            return {"habits": _habits(dice),
                    "tour": [page for site in dice.sample(sites, PAGES // 2) for page in site]}

        return [(kind, {**user, "activity": kind.activity, "amount": PAGES,
                        "session": session() if kind.activity == "replay" else None})
                for kind in KINDS
                for user in self._users(kind.station, times * kind.users, kind.link, kind.routes)]

    def others(self, times: int) -> list[Line]:
        return [{**user, "activity": activity, "amount": amount, "interval_ms": 3000}
                for station in _STATIONS for activity, amount in _OTHER_USES
                for user in self._users(station, times, "", "symmetric")]
