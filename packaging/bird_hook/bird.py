"""BIRD's control socket: what it shows of a link, and the few commands that change one."""

import os
import re
import socket
import time
from dataclasses import dataclass, field
from ipaddress import ip_network
from typing import Iterator

from bird_hook import Refusal, include
from bird_hook.kernel import Route
from bird_hook.settings import Link

_FAMILIES = ("ipv4", "ipv6")
_STEP_SECONDS = 0.002


class Rejected(Refusal):
    """BIRD has answered, with an error."""


@dataclass
class Channel:
    protocol: str
    family: str
    # Its session is established. Any routes that it has otherwise are stale.
    is_up: bool
    imported: int
    exported: int
    # Since the session began, whether the filter took them or not.
    received: int


@dataclass
class View:
    """A link, as BIRD has just shown it."""

    switches_on: set[str] = field(default_factory=set)
    channels: list[Channel] = field(default_factory=list)
    # Of each established session: the neighbour's address, with its interface if BIRD names one.
    neighbours: dict[str, str] = field(default_factory=dict)
    # Why the hook cannot close or open it.
    fault: str = ""
    has_switches: bool = True
    has_other_filters: bool = False

    @property
    def is_up(self) -> bool:
        return bool(self.neighbours)

    @property
    def families(self) -> set[str]:
        """Those in which the link works: a session is established, and brings routes."""
        return {each.family for each in self.channels
                if each.is_up and each.imported and each.family in _FAMILIES}

    def is_shut(self, only_shown: set[str]) -> bool:
        """What it has imported in those families is known to lead nowhere."""
        return not (self.fault or "open" in self.switches_on or any(
            each.exported or (each.imported and each.family not in only_shown)
            for each in self.channels))

    def has_routes(self, family: str) -> bool:
        return any(each.imported for each in self.channels if each.family == family)

    def received(self, family: str) -> int:
        return sum(each.received for each in self.channels if each.is_up and each.family == family)


def _number(pattern: str, text: str) -> int:
    found = re.search(pattern, text)
    return int(found[1]) if found else 0


class Bird:
    """Each thread needs its own."""

    def __init__(self, control: str, patience_seconds: float) -> None:
        self._control, self._patience_seconds = control, patience_seconds

    def age_seconds(self) -> float:
        try:
            return abs(time.time() - os.stat(self._control).st_mtime)
        except OSError:
            return 0

    def ask(self, command: str) -> str:
        """The reply without its codes. Its last line has a space behind the code, and codes from
        8000 up are errors."""
        try:
            with socket.socket(socket.AF_UNIX) as control:
                control.settimeout(self._patience_seconds)
                control.connect(self._control)
                with control.makefile(encoding="utf-8", errors="replace") as said:
                    said.readline()
                    control.sendall(f"{command}\n".encode())
                    lines = []
                    for line in said:
                        lines.append(line[1:] if line[0] == " " else line[5:])
                        if line[0] in "89":
                            raise Rejected(f"BIRD says to `{command}`: {line[5:].strip()}")
                        if re.match(r"\d{4} ", line):
                            return "".join(lines)
            raise ConnectionError("it hung up")
        except OSError as error:
            raise Refusal(f"BIRD does not answer at {self._control}: {error}") from None

    def _is_on(self, link: Link, switch: str) -> bool:
        return self.ask(f"eval {include.is_on(link, switch)}").strip() == "TRUE"

    def look(self, link: Link) -> View:
        view = View()
        for name in link.protocols:
            try:
                # A protocol's first line is the only one that is not indented.
                for text in re.split(r"\n(?=\S)", self.ask(f'show protocols all "{name}"'))[1:]:
                    self._note_protocol(link, text, view)
            except Rejected:
                view.fault = f"BIRD has no protocol {name}"
        try:
            view.switches_on = {each for each in include.SWITCHES if self._is_on(link, each)}
        except Rejected:
            view.has_switches = False
            view.fault = "BIRD has yet to load what the hook has written; run `birdc configure`"
        return view

    @staticmethod
    def _note_protocol(link: Link, text: str, view: View) -> None:
        name = text.split()[0]
        head, *channels = re.split(r"\n  Channel ", text)
        session = re.search(r"\n  BGP state: +(\S+)\n +Neighbor address: +(\S+)", head)
        if not session:
            view.fault = f"{name} is no BGP session with one neighbour"
        elif session[1] == "Established":
            view.neighbours[name] = session[2]
        for channel in channels:
            for title, way in (("Input", "import"), ("Output", "export")):
                if not re.search(rf"{title} filter: +{link.symbol(way)}\b", channel):
                    view.has_other_filters = True
                    view.fault = f"each channel of {name} needs `{way} filter {link.symbol(way)}`"
            view.channels.append(Channel(
                name, channel.split()[0],
                name in view.neighbours and bool(re.search(r"State: +UP", channel)),
                _number(r"(\d+) imported", channel), _number(r"(\d+) exported", channel),
                _number(r"Import updates: +(\d+)", channel)))

    def set_switch(self, link: Link, switch: str, is_on: bool) -> None:
        """Returns once filters see it. BIRD drops a disabled protocol's routes a moment later."""
        self.ask(f"{'enable' if is_on else 'disable'} {link.symbol(switch)}")
        deadline = time.monotonic() + self._patience_seconds
        while self._is_on(link, switch) != is_on:
            if time.monotonic() > deadline:
                raise Refusal(f"{link.symbol(switch)} does not obey")
            time.sleep(_STEP_SECONDS)

    def restart(self, protocol: str) -> None:
        """That drops stale routes too. BIRD leaves a disabled protocol as it is."""
        self.ask(f'restart "{protocol}"')

    def reload(self, protocol: str, way: str = "") -> bool:
        """Returns whether it could. A session without route refresh can only be restarted."""
        try:
            self.ask(f'reload {way} "{protocol}"')
        except Rejected:
            return False
        return True

    def filter_anew(self, link: Link, may_restart: bool) -> None:
        for name in self.look(link).neighbours:
            if not self.reload(name) and may_restart:
                self.restart(name)

    def other_routes(self, link: Link, view: View) -> Iterator[tuple[str, Route]]:
        """Over the link, in any table, best or not, and from whom. A filter sees only a route's
        first hop, so all routes are fetched that are not BGP's."""
        others = "".join(f' && proto != "{name}"' for name in {c.protocol for c in view.channels})
        shown = self.ask("show route table all where dest = RTD_UNICAST && (source != RTS_BGP"
                         f' || (ifname = "{link.interface}"{others}))')
        network = maker = ""
        for line in shown.splitlines():
            if route := re.match(r"(?:.*?([\da-f.:]+/\d+))?.* unicast \[(\S+)", line):
                network, maker = route[1] or network, route[2]
            elif (hop := re.match(r"\s+(?:dev|(via) \S+ on) (\S+)", line)) and (
                    hop[2] == link.interface):
                yield maker, Route(ip_network(network or "0.0.0.0/0"), bool(hop[1]))

    def watched_neighbours(self, link: Link) -> set[str]:
        """The addresses with which BFD is up."""
        names = re.findall(r"^(\S+) +BFD +\S+ +up ", self.ask("show protocols"), re.MULTILINE)
        rows = (line.split() for name in names
                for line in self.ask(f"show bfd sessions '{name}'").splitlines())
        return {row[0] for row in rows if row[1:3] in ([link.interface, "Up"], ["---", "Up"])}

    def shares_table(self, link: Link) -> bool:
        """A channel that names no table gets the first of its kind, which may be ours."""
        others = " && ".join(f'proto != "{link.symbol(each)}"' for each in include.SWITCHES)
        shown = self.ask(f"show route table {link.symbol('state')} where {others} count")
        return _number(r"(\d+) of \d+ routes", shown) > 0
