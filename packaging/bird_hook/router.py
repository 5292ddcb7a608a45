"""What the hook answers, and when it closes, opens or takes back a link.

The saved state says only what is wanted of a link. Each answer comes from a fresh look at BIRD and
at the kernel, and is `unknown` if either cannot be had.
"""

import logging
import math
import time
from contextlib import suppress
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Callable

from bird_hook import Refusal, include, kernel, settings
from bird_hook.bird import Bird, Rejected, View
from bird_hook.include import ASKING, CLOSED, OPEN, TAKEN_BACK, UNSEEN, Record
from bird_hook.survey import Finding

# A warden answers for a link for so long after it asked and was told `closed`.
PROMISE_SECONDS = 1.0
# An order is answered by then, done or not, so that the promise for another link is renewed.
_ANSWER_SECONDS = 0.4
_STEP_SECONDS = 0.01
_PATIENCE_SECONDS = 5
_LONGEST_CLOSING_SECONDS = 30
# Once sessions begin to come up, all of them and their routes should be there by then.
_START_SECONDS = 10
# A neighbour that is asked for its routes should have begun to send them by then.
_REFRESH_SECONDS = 1
# A warden asks about its links in turn. It does not know one that it has left out so often.
_MISSED_TURNS = 4


@dataclass
class _Link:
    listed: settings.Link
    saved: Record
    changed_at: float
    # It must not open unasked before then.
    promised_until: float = -math.inf
    # It has been seen closed, and the neighbour will have followed by then.
    closed_from: float = math.inf
    needs_filtering: bool = False
    # The families in which it has no routes but those that it shows because it was asked.
    only_shown: set[str] = field(default_factory=set)
    # Every survey since has found it up, and with no hazard.
    harmless_since: float = math.inf
    orders_since_asked: int = 0
    survey_advice: str = ""
    advice: str = ""
    sound_at: float = -math.inf

    @property
    def tap(self) -> str:
        return self.listed.tap

    @property
    def is_closed(self) -> bool:
        """As it is wanted."""
        return self.saved.state == CLOSED


@dataclass
class _Outage:
    """No open link works in an address family. The closed ones are asked for their routes, to see
    whether opening one would help."""

    ask_at: float
    # Routes that come later are those of a neighbour that is starting, and will bring up the rest.
    expected_for: float = _REFRESH_SECONDS
    is_asked: bool = False


class Router:
    def __init__(self, file: Path) -> None:
        self._file = file
        self.settings = settings.read(file)
        self._include = Path(self.settings.include)
        self._bird = Bird(self.settings.control, _PATIENCE_SECONDS)
        self._kernel = kernel.Watch()
        self._memory = include.memory_in(include.read(self._include), self.settings.links)
        now = time.monotonic()
        self._links = {each.tap: _Link(each, self._memory.links[each.tap], now, sound_at=now)
                       for each in self.settings.links}
        for link in self._links.values():
            # An earlier run may have promised that.
            link.promised_until = now + PROMISE_SECONDS * (link.saved.state != OPEN)
        self._unfiltered = set(self._links)
        self._outages: dict[str, _Outage] = {}
        self._save_trouble = ""
        self.hang_up: Callable[[], None] = lambda: None

    def _complaint(self) -> str:
        """What a BIRD that runs has against its configuration on disk."""
        try:
            self._bird.ask("configure check")
        except Refusal as refusal:
            return str(refusal) * isinstance(refusal, Rejected)
        return ""

    def install(self) -> None:
        """Writes the file for today's settings, unless BIRD could then not start."""
        old, new = include.read(self._include), include.text_of(self.settings.links, self._memory)
        if new != old:
            complaint_before = self._complaint()
            include.write(self._include, new)
            if old and not complaint_before and (complaint := self._complaint()):
                include.write(self._include, old)
                raise Refusal(f"{self._file} is not used, since {complaint}")

    def _save(self) -> None:
        links = self.settings.links
        try:
            if include.memory_in(include.read(self._include), links) != self._memory:
                include.write(self._include, include.text_of(links, self._memory))
            self._save_trouble = ""
        except Refusal as refusal:
            self._save_trouble = str(refusal)
            raise

    def _set(self, link: _Link, state: str, is_by_hand: bool = False) -> None:
        """A link closes only once that is saved. It opens even if the disk is full."""
        before = replace(link.saved)
        link.saved.state, link.saved.is_by_hand = state, is_by_hand
        try:
            self._save()
        except Refusal:
            if state == CLOSED:
                link.saved.state, link.saved.is_by_hand = before.state, before.is_by_hand
                raise
        link.changed_at, link.closed_from, link.needs_filtering = time.monotonic(), math.inf, True
        self._outages.clear()
        logging.info("%s %s", link.tap, state)

    def _steer(self, link: _Link) -> View:
        """Brings BIRD in line with what is wanted, and says how the link then stands."""
        view = self._bird.look(link.listed)
        if not view.has_switches or (not link.is_closed and time.monotonic() < link.promised_until):
            return view
        wanted = set() if link.is_closed else {"open"}
        stale = {each.protocol for each in view.channels
                 if link.is_closed and each.imported and not each.is_up}
        misplaced = (view.switches_on ^ wanted) - set(ASKING.values())
        if misplaced:
            link.needs_filtering = True
            self._doubt(link)
        if not (link.needs_filtering or stale or link.tap in self._unfiltered):
            return self._steer_asking(link, view)
        if link.needs_filtering:
            link.only_shown.clear()
        for switch in sorted(misplaced, reverse=True):
            self._bird.set_switch(link.listed, switch, switch in wanted)
        # An earlier run may have ended between a switch and this.
        self._bird.filter_anew(link.listed, may_restart=link.needs_filtering)
        link.needs_filtering = False
        self._unfiltered.discard(link.tap)
        for protocol in stale:
            self._bird.restart(protocol)
        return self._steer_asking(link, self._bird.look(link.listed))

    def _steer_asking(self, link: _Link, view: View) -> View:
        """A closed link shows its routes of a family only while an outage asks for them."""
        for family, switch in ASKING.items():
            outage = self._outages.get(family) if link.is_closed else None
            is_wanted = outage is not None and outage.is_asked
            if not view.has_routes(family):
                link.only_shown = (link.only_shown | {family} if is_wanted
                                   else link.only_shown - {family})
            if is_wanted == (switch in view.switches_on):
                continue
            self._bird.set_switch(link.listed, switch, is_wanted)
            for each in self._bird.look(link.listed).channels:
                if (link.is_closed and each.is_up and each.family == family
                        and (each.received if is_wanted else each.imported)
                        and not self._bird.reload(each.protocol, "in")):
                    self._bird.restart(each.protocol)
                    if outage:
                        outage.expected_for = _LONGEST_CLOSING_SECONDS
            view = self._bird.look(link.listed)
        return view

    def _doubt(self, link: _Link) -> None:
        """A warden takes a run of `closed` on one connection to mean closed all the while."""
        if link.closed_from < math.inf:
            link.closed_from = math.inf
            self.hang_up()

    def _set_hazard(self, link: _Link, hazard: str) -> None:
        link.harmless_since = math.inf
        if link.saved.hazard in ("", UNSEEN):
            logging.warning("%s cannot be kept closed: %s", link.tap, hazard)
            link.saved.hazard = hazard
            with suppress(Refusal):  # The guard tries again.
                self._save()
        self._doubt(link)

    def _is_seen_closed(self, link: _Link, view: View) -> bool:
        interface, now = link.listed.interface, time.monotonic()
        is_due = link.closed_from < math.inf or now > link.changed_at + _LONGEST_CLOSING_SECONDS
        is_shut = view.is_shut(link.only_shown)
        if link.saved.hazard or not (is_shut or is_due):
            return False
        route = self._kernel.crossing(interface)
        if route and is_due:
            self._set_hazard(link, f"a route to {route.network} has crossed {interface}"
                                   " while it was to be closed")
        elif route or not is_shut:
            self._doubt(link)
        else:
            settle_seconds = view.is_up * self.settings.settle_ms / 1000
            link.closed_from = min(link.closed_from, now + settle_seconds)
        return link.closed_from <= now

    def _lack_of_spare(self, link: _Link, views: dict[str, View]) -> str:
        spare = set[str]().union(*(views[tap].families for tap, other in self._links.items()
                                   if other is not link and not other.is_closed))
        if not spare:
            return "no other link works"
        lacking = views[link.tap].families - spare
        return f"no other link brings {min(lacking)} routes" if lacking else ""

    def _close(self, link: _Link, is_drain: bool) -> None:
        views = {tap: self._bird.look(each.listed) for tap, each in self._links.items()}
        view = views[link.tap]
        kernel.index_of(link.listed.interface)
        if obstacle := view.fault or link.saved.hazard:
            raise Refusal(obstacle)
        if view.is_up and not (is_drain and settings.read(self._file).may_drain):
            raise Refusal("the link works, and the carrier has not agreed to drains")
        if view.is_up and link.saved.is_by_hand:
            raise Refusal("the carrier has taken the link back by hand")
        if view.is_up and any(other.is_closed and views[tap].is_up
                              for tap, other in self._links.items()):
            raise Refusal("another link is drained")
        if obstacle := self._lack_of_spare(link, views):
            raise Refusal(obstacle)
        self._memory.families.update(*(each.families for each in views.values()))
        if view.is_up:
            self._bird.set_switch(link.listed, "drain", True)
            self._bird.filter_anew(link.listed, may_restart=False)
            time.sleep(self.settings.settle_ms / 1000)
        self._set(link, CLOSED)

    def _remark(self, link: _Link) -> str:
        """Why a later order could not be obeyed."""
        for other in self._links.values():
            if other.is_closed and other.orders_since_asked > _MISSED_TURNS * len(self._links):
                return (f"the link of {other.tap} is still closed, and this warden does not list"
                        " it; list it again, or have the carrier take it out of its settings")
        advice = link.advice * (time.monotonic() > link.sound_at + _START_SECONDS)
        return "; ".join(filter(None, (link.saved.hazard, self._save_trouble or advice)))

    def _status(self, link: _Link, refusal: str) -> str:
        deadline = time.monotonic() + _ANSWER_SECONDS
        while not (view := self._steer(link)).fault:
            if not link.is_closed:
                kernel.index_of(link.listed.interface)
                state = link.saved.state
            elif self._is_seen_closed(link, view):
                self._save()
                state, link.promised_until = CLOSED, time.monotonic() + PROMISE_SECONDS
            elif link.saved.hazard:
                # Its own routes stay away, since they could only expose more flows.
                state = TAKEN_BACK
            elif time.monotonic() < deadline:
                time.sleep(_STEP_SECONDS)
                continue
            else:
                raise Refusal(f"routes have yet to leave {link.listed.interface}")
            return f"{state} {'up' if view.is_up else 'down'} {refusal or self._remark(link)}"
        raise Refusal(view.fault)

    def obey(self, verb: str, tap: str) -> str:
        for each in self._links.values():
            each.orders_since_asked = 0 if each.tap == tap else each.orders_since_asked + 1
        link, refusal = self._links.get(tap), ""
        if link is None:
            return "unknown down the file of the hook does not list it"
        try:
            if verb == "open" and link.saved.state != OPEN:
                link.promised_until = -math.inf
                self._set(link, OPEN)
            elif verb in ("hold", "drain") and not link.is_closed:
                self._close(link, verb == "drain")
        except Refusal as why:
            refusal = str(why)
        try:
            return self._status(link, refusal).strip()
        except Refusal as why:
            return f"unknown down {why}"

    def note_new_warden(self) -> None:
        """An order on a new connection shows that the warden relies on no earlier answer."""
        for link in self._links.values():
            if not link.saved.is_by_hand:
                link.promised_until = -math.inf

    def note(self, finding: Finding) -> None:
        link = self._links[finding.tap]
        link.survey_advice = finding.advice
        if finding.hazard:
            self._set_hazard(link, finding.hazard)
        elif not finding.was_up:
            link.harmless_since = math.inf
        else:
            link.harmless_since = min(link.harmless_since, now := time.monotonic())
            # Another protocol may take a while to bring its routes back.
            if link.saved.hazard == UNSEEN or now > link.harmless_since + _START_SECONDS:
                link.saved.hazard = ""

    def _take_back(self, link: _Link, is_by_hand: bool = False) -> None:
        self.hang_up()
        self._set(link, TAKEN_BACK, is_by_hand)

    def take_all_back(self) -> None:
        """There is no hurry, so the handoffs that are under way get time to stop."""
        for link in self._links.values():
            if link.is_closed:
                link.promised_until = time.monotonic() + PROMISE_SECONDS
                self._take_back(link, is_by_hand=True)

    def _end_outage(self, family: str, views: dict[str, View]) -> None:
        now = time.monotonic()
        outage = self._outages.setdefault(
            family, _Outage(now + max(0, _START_SECONDS - self._bird.age_seconds())))
        closed = [link for link in self._links.values() if link.is_closed]
        if now < outage.ask_at:
            return
        if not outage.is_asked:
            outage.ask_at, outage.is_asked = now, True
            outage.expected_for *= any(views[link.tap].received(family) for link in closed)
            for link in closed:
                if views[link.tap].has_switches:
                    self._steer_asking(link, views[link.tap])
        elif helper := next((link for link in closed if family in views[link.tap].families), None):
            if now > outage.ask_at + outage.expected_for:
                self._outages[family] = _Outage(now + _START_SECONDS, _LONGEST_CLOSING_SECONDS)
            else:
                self._take_back(helper)

    def _is_opening(self, link: _Link, view: View) -> bool:
        """Its routes have yet to come."""
        return (not link.is_closed and view.is_up and time.monotonic()
                < max(link.changed_at, link.promised_until) + _REFRESH_SECONDS)

    def guard(self) -> bool:
        """Returns whether any link needs a close watch."""
        views = {tap: self._steer(link) for tap, link in self._links.items()}
        is_calm = all(link.saved.state == OPEN and views[tap].is_up
                      for tap, link in self._links.items())
        for tap, link in self._links.items():
            link.advice = link.survey_advice or self._lack_of_spare(link, views) * is_calm
            link.sound_at = link.sound_at if link.advice else time.monotonic()
            if link.is_closed and views[tap].has_other_filters:
                self._take_back(link)
            elif link.is_closed:
                with suppress(Refusal):  # Its status meets that too.
                    self._is_seen_closed(link, views[tap])
        working = set[str]().union(*(views[tap].families for tap, link in self._links.items()
                                     if not link.is_closed))
        self._memory.families |= working
        lacking = self._memory.families - working
        self._outages = {family: self._outages[family] for family in lacking & self._outages.keys()}
        for family in sorted(lacking):
            if not any(self._is_opening(link, views[tap]) for tap, link in self._links.items()):
                self._end_outage(family, views)
        self._save()
        return any(link.saved.state != OPEN for link in self._links.values())
