"""Looks for whatever in the router's set-up would keep a link from being closed.

That reads whole routing tables, so it has a thread of its own, and takes a tenth of the time at
most. No answer `closed` rests on it.
"""

import queue
import threading
import time
from dataclasses import dataclass
from ipaddress import ip_address
from pathlib import Path
from typing import Iterator

from bird_hook import Refusal, include, kernel
from bird_hook.bird import Bird, View
from bird_hook.settings import Link, Settings

_PAUSE_SECONDS = 0.25
_PATIENCE_SECONDS = 120
# An interface that goes down loses its subnets at once. BIRD's protocols have followed by then.
_LINGER_SECONDS = 30
_DISK_TRIAL_SECONDS = 5


@dataclass
class Finding:
    tap: str
    # Throughout. A link that is down shows no hazard, though it may have one.
    was_up: bool
    # Why closing it would not be safe.
    hazard: str
    # What else the carrier should mend.
    advice: str


def _hazards(bird: Bird, link: Link, view: View, routes: kernel.Routes,
             subnets: set[kernel.Network]) -> Iterator[str]:
    for name, neighbour in view.neighbours.items():
        address, _, interface = neighbour.partition("%")
        if interface != link.interface and (interface or not any(
                ip_address(address) in subnet for subnet in subnets)):
            yield f"the neighbour of {name}, {neighbour}, is not on {link.interface}"
    for route in routes.crossing():
        if not route.is_birds and kernel.leads_beyond(route, subnets):
            yield f"a route to {route.network} that is not from BIRD crosses {link.interface}"
    for maker, route in bird.other_routes(link, view):
        if kernel.leads_beyond(route, subnets):
            yield (f"the route of {maker} to {route.network} crosses {link.interface},"
                   " and the hook cannot withdraw it")


def _advice(bird: Bird, link: Link, view: View) -> Iterator[str]:
    if bird.shares_table(link):
        yield (f"other ROAs have gone into {link.symbol('state')};"
               " the `include` must come after the other ROA tables")
    watched = bird.watched_neighbours(link)
    for name, neighbour in view.neighbours.items():
        if neighbour.partition("%")[0] not in watched:
            yield f"{name} has no BFD, so the link would seem to work for minutes after its death"


class Survey:
    def __init__(self, settings: Settings) -> None:
        self._links, self._bird = settings.links, Bird(settings.control, _PATIENCE_SECONDS)
        self._include = Path(settings.include)
        self._disk_trouble, self._disk_trial_at = "", 0.0
        # By tap, when each subnet was last seen on its interface.
        self._subnets: dict[str, dict[kernel.Network, float]] = {}
        self._findings: queue.SimpleQueue[Finding] = queue.SimpleQueue()
        self._thread = threading.Thread(target=self._run, daemon=True)
        self._thread.start()

    def news(self) -> Iterator[Finding]:
        if not self._thread.is_alive():
            raise RuntimeError("the survey has ended")
        while not self._findings.empty():
            yield self._findings.get()

    def _recent_subnets(self, link: Link, routes: kernel.Routes) -> set[kernel.Network]:
        now = time.monotonic()
        seen = self._subnets.get(link.tap, {}) | dict.fromkeys(routes.subnets, now)
        self._subnets[link.tap] = {subnet: when for subnet, when in seen.items()
                                   if when > now - _LINGER_SECONDS}
        return set(seen)

    def _examine(self, link: Link) -> None:
        view = self._bird.look(link)
        if not view.fault:
            routes = kernel.Routes(link.interface)
            subnets = self._recent_subnets(link, routes)
            hazard = next(_hazards(self._bird, link, view, routes, subnets), "")
            advice = self._disk_trouble or next(_advice(self._bird, link, view), "")
            if self._bird.look(link).neighbours == view.neighbours:
                self._findings.put(Finding(link.tap, view.is_up, hazard, advice))

    def _run(self) -> None:
        while True:
            began = time.monotonic()
            if began >= self._disk_trial_at:
                self._disk_trial_at = began + _DISK_TRIAL_SECONDS
                self._disk_trouble = include.obstacle_to_writing(self._include)
            for link in self._links:
                try:
                    self._examine(link)
                except Refusal as refusal:
                    self._findings.put(Finding(link.tap, False, "", str(refusal)))
            time.sleep(max(_PAUSE_SECONDS, 9 * (time.monotonic() - began)))
