"""Which machine has which part of the lab.

Each line of an inventory is a machine's address and its parts: taps, relays, and at most one edge
or crowd. An edge is a share of the clients, with a censor, the decoys and the origin of its own,
and its wire is judged. A crowd has decoys and an origin too, and makes load: see bench/crowds.py.
Relays reach a crowd's origin, unless their line names one of its own. A cell is a crowd and a tap
on one machine, and a relay and an origin on another, so that only the backplane lies between them.
Cell N is in route group N modulo their number. Some of its routes cross another tap of that group.
"""

import re
from dataclasses import dataclass, replace
from ipaddress import IPv4Address
from pathlib import Path
from string import ascii_lowercase

from bench.crowds import MOST_USERS
from lab.errors import LabError
from lab.plan import MAX_GROUPS, Host, Options, Plan
from lab.routes import Conditions, Route, route
from lab.wiring import BACKPLANE, INTERNET

UDP_PORTS = {INTERNET: 7201, BACKPLANE: 7202}
# Every machine must know it, to send each user's frames to the right one.
CROWD_PROCESSES = 6
_PART = r"(tap|relay|edge|crowd|origin)(0|[1-9]\d*)"


@dataclass(frozen=True)
class Inventory:
    addresses: dict[str, str]  # by part
    each_edge: Options  # but for which clients it has
    users: int  # of each crowd
    split: float = 0  # the share of a cell's routes that go one way by another cell's tap

    @property
    def edges(self) -> list[str]:
        return [f"edge{i}" for i in range(_count(self.addresses, "edge"))]

    @property
    def crowds(self) -> list[str]:
        return [f"crowd{i}" for i in range(_count(self.addresses, "crowd"))]

    def group_of(self, part: str) -> int:
        """Of a tap or a crowd."""
        return int(part.lstrip(ascii_lowercase)) % self.each_edge.groups

    def users_of(self, crowd: str) -> list[int]:
        """A crowd lies in one route group, to which the plan deals users four at a time."""
        groups = self.each_edge.groups
        turn, group = divmod(self.crowds.index(crowd), groups)
        of_group = [number for number in range(MOST_USERS)
                    if number // 4 % MAX_GROUPS % groups == group]
        if len(of_group) < (turn + 1) * self.users:
            raise LabError(f"the route group of {crowd} has addresses for {len(of_group)} users")
        return of_group[turn * self.users:(turn + 1) * self.users]

    def route(self, crowd: str, plan: Plan, conditions: Conditions, user: Host,
              decoy: Host) -> Route:
        """A crowd with a tap on its own machine keeps to it, but for the split routes."""
        usable = [tap.name for tap in plan.route_group(user) if tap.name not in conditions.avoided]
        own = [tap for tap in usable if self.addresses[tap] == self.addresses[crowd]]
        if not own:
            return route(plan, conditions, user, decoy)
        draw = plan.random("cell's route", user.name, decoy.name)
        ways = [(draw.choice(own),)] * 2
        if (others := [tap for tap in usable if tap not in own]) and draw.random() < self.split:
            ways[draw.randrange(2)] = (draw.choice(others),)
        return Route(*ways)

    def edge_plan(self, edge: str) -> Plan:
        first = self.edges.index(edge) * self.each_edge.clients
        return Plan(replace(self.each_edge, first_client=first))

    def origin_of(self, relay: str) -> str:
        """The part whose origin the relay reaches."""
        for part in self.parts(self.addresses[relay]):
            if part.startswith("origin"):
                return part
        return self.crowds[int(relay.removeprefix("relay")) % len(self.crowds)]

    def parts(self, address: str) -> list[str]:
        parts = [part for part, there in self.addresses.items() if there == address]
        if not parts:
            raise LabError(f"the inventory has no machine {address}")
        return parts

    def options(self, address: str) -> Options:
        here, options = self.parts(address), self.each_edge
        for edge in set(here) & set(self.edges):
            plan = self.edge_plan(edge)
            options = plan.options
            here += [name for name, host in plan.hosts.items() if not host.backplane]
        plan = Plan(options)
        if any(part.startswith("origin") for part in here):
            here.append(plan.origin.name)
        if set(here) & set(self.crowds):
            here += [host.name for host in (*plan.decoys, plan.origin, plan.abroad)]
        return replace(options, here=tuple(here))


def _count(addresses: dict[str, str], kind: str) -> int:
    return sum(part.startswith(kind) for part in addresses)


def read(path: Path, options: Options, users: int, split: float = 0) -> Inventory:
    addresses: dict[str, str] = {}
    for number, line in enumerate(path.read_text("utf-8-sig").lower().splitlines(), 1):
        if not (words := line.partition("#")[0].split()):
            continue
        try:
            address = str(IPv4Address(words[0]))
        except ValueError as error:
            raise LabError(f"{path}:{number}: {error}") from None
        for part in words[1:]:
            if not re.fullmatch(_PART, part) or part in addresses:
                raise LabError(f"{path}:{number}: '{part}' is not a new tapN, relayN, edgeN, "
                               "crowdN or originN")
            addresses[part] = address
    for kind in ("tap", "relay", "edge", "crowd"):
        for index in range(max(1, _count(addresses, kind))):
            if f"{kind}{index}" not in addresses:
                raise LabError(f"{path} has no {kind}{index}")
    inventory = Inventory(addresses, replace(options, taps=_count(addresses, "tap"),
                                             relays=_count(addresses, "relay")), users, split)
    ends = [part for part in addresses if part.startswith(("edge", "crowd", "origin"))]
    if len({addresses[part] for part in ends}) < len(ends):
        raise LabError(f"{path} puts two edges, crowds or origins on one machine")
    inventory.each_edge.check()
    for crowd in inventory.crowds[-options.groups:]:
        inventory.users_of(crowd)
    return inventory
