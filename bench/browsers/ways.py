"""The ways to the corpus. Each has a lab of its own, in which all tours are made side by side."""

import sys
import time
from contextlib import nullcontext
from dataclasses import replace
from pathlib import Path
from typing import Sequence

from bench import shadowsocks, users
from bench.browsers import origin
from bench.browsers.tour import Tour, ticks, walk
from bench.users import Line
from lab import censor, links, session
from lab.plan import Host, Options
from lab.runtime import CORES, Lab, in_parallel
from lab.wiring import INTERNET

_BARE = Options(product=False, decoys=("news",))
STATIONS = {"five": Options(persona="chromium", visits=120), "surveyed": Options(surveyed=True)}
OURS = {**STATIONS, "lasting": Options(lasting=True)}
WAYS = {**OURS, "direct": _BARE, "shadowsocks": _BARE}
_USERS_PER_CORE = 2
_SECONDS_BETWEEN_STARTS = 1.5


def _settle(lab: Lab, client: Host) -> None:
    """A new client first fetches its decoys' profiles, once for good."""
    users.act(lab, client, ["download", "--bytes", 300_000])
    users.wait_for_rest(lab, client)


def options(way: str, seed: int, tours: Sequence[Tour], client_flags: Sequence[str]) -> Options:
    return replace(WAYS[way], seed=seed, clients=len(tours), client_flags=tuple(client_flags),
                   links=tuple(tour.link for tour in tours))


def measure(way: str, wanted: Options, folder: Path, tours: Sequence[Tour]) -> Line:
    """The loads, and how busy the cores were meanwhile. `folder` has the corpus's files."""
    at_once = _USERS_PER_CORE * CORES
    with session.running(way, wanted) as lab:
        def one(number: int) -> list[Line]:
            client = lab.plan.clients[number]
            time.sleep(_SECONDS_BETWEEN_STARTS * number * (number < at_once))
            return walk(lab, client, folder, tours[number], proxied=way != "direct")

        origin.serve(lab, folder, list({site.name: site for tour in tours
                                        for site in tour.sites}.values()))
        with nullcontext() if way in OURS else censor.lifted(lab):
            if way in OURS:
                in_parallel(lambda client: _settle(lab, client), lab.plan.clients)
            elif way == "shadowsocks":
                shadowsocks.start(lab, lab.plan.clients)
            began, before = time.monotonic(), ticks()
            walks = in_parallel(one, range(len(tours)), threads=at_once)
        total, idle, stolen = (after - earlier for after, earlier in zip(ticks(), before))
        late = links.counters(lab, INTERNET)["late_us_p99"]
    loads = [line for lines in walks for line in lines]
    print(f"browsers, {way}: {len(loads)} loads in {time.monotonic() - began:.0f} s on {CORES}"
          f" cores, links late by under {late} us at p99",
          *(f"\n  {line['browser']}, {line['link']} link, {line['page']}: {line['error']}"
            for line in loads if not line["ok"]), file=sys.stderr)
    return {"loads": loads, "busy": 1 - idle / total, "stolen": stolen / total}
