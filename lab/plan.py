"""The hosts of a lab and their links, as a pure function of its options."""

import os
import random
from dataclasses import dataclass, replace
from functools import cached_property
from ipaddress import ip_network

from lab.errors import LabError
from lab.systems import SYSTEMS, System

STANDARD_DECOYS = ("news", "files", "app", "photos", "feed")
GET_ONLY_DECOYS = ("news", "files", "feed", "docs", "tiles")
SURVEYED_DECOYS = ("python", "postgres", "httpd", "sqlite", "ikiwiki", "gallery", "pictures",
                   "atlas", "relief", "monitor")
LASTING_DECOYS = ("notebook", "chat", "desktop", "dashboard", "radio", "video", "mirror",
                  "dokuwiki", "drop")
ROUTE_MODES = ("symmetric", "split", "mixed", "sparse", "series", "one-way", "untapped")
WARDEN_MODES = ("holds", "drains")
MAX_HOSTS = 250
MAX_CATALOGUE = 5000
# Of each kind, so many further sites have content of their own. The rest repeat theirs.
_CONTENTS_PER_KIND = 9
ACCESS_BUFFER_MS = 100
_MOST_GROUPED_CLIENTS = 1024
MAX_GROUPS = 64
BACKPLANE_PREFIX = "198.19.128.0/17"


@dataclass(frozen=True)
class Options:
    taps: int = 2
    relays: int = 2
    clients: int = 4
    routes: str = "symmetric"
    seed: int = 1
    decoys: tuple[str, ...] = STANDARD_DECOYS
    catalogue: int = 0  # sites in all: the decoys, and more of the same kinds in turn
    # Shows users whose decoys take no uploads: pages took 1.91 times the direct time, against 1.65.
    # Off, since real sites are mixed. Turn it on to work on uploads.
    # See journal/decisions/scheduler.md.
    get_only: bool = False
    # Real sites that `decoy survey` has listed: the station that an operator gets. Off, since the
    # survey takes many minutes. Turn it on to see what users pay.
    # See journal/decisions/surveyed-bed.md.
    surveyed: bool = False
    # Adds sites whose connections last, and sends a photo in 7 s, not 70. Off, since they need 200
    # more packages. Turn it on for chats, calls and bulk. See journal/decisions/lasting-bed.md.
    lasting: bool = False
    narrow: int = 0  # of the clients, the last so many pass a gate on the way to one decoy only
    skewed: bool = False  # each relay's steady clock is up to a month ahead of the taps'
    shards: int = 1
    groups: int = 1  # route groups, among which the taps and the clients are dealt out
    visits: int = 0  # per decoy, to learn profiles from; 0 chooses by the lab's size
    # The profiles are recorded while other programs take every core.
    # That shows whether the learner takes stalls out: it took a drawn visit from 3.1 s to 0.26 s.
    # Off, since it starves all else on the machine. Turn it on after a change to the learner. See
    # journal/decisions/busy-recordings.md.
    busy_profiles: bool = os.environ.get("LAB_BUSY_PROFILES") == "1"
    # The decoys send with BBR, which shows whether relays keep its pace. Off, since the standard
    # lab has CUBIC. Turn it on after a change to the sender. See journal/decisions/bbr.md.
    bbr: bool = os.environ.get("LAB_BBR") == "1"
    persona: str = "libcurl"
    # Ordinary visits start in bursts like a page's, and not each by itself. Off, since P5 is judged
    # without. Turn it on as a second test. See journal/decisions/second-tests.md.
    bursts: bool = False
    systems: tuple[str, ...] = ("linux",)  # whose TCP headers the clients have, in turn
    client_flags: tuple[str, ...] = ()
    relay_settings: tuple[str, ...] = ()  # extra lines for each relay in the fleet file
    # Such a relay has under a third of the capacity, so one machine can overload it. Off, since it
    # is not what ships. Turn it on to study overload. See journal/decisions/load-rig.md.
    slow_relays: bool = False  # from the sanitizer build, which stands for a slower machine
    tap_flows: int = 50_000
    checkers: int = 1  # of each tap
    # Steadies timing; that gain was not measured alone. Off, since the lab then wants the machine
    # to itself. Turn it on for the classifier and for timings. See journal/decisions/tells.md.
    apart: bool = False  # links, relays and the other hosts each get cores of their own
    # Real routers choose among the taps, and notice a lost one by themselves. Off, since the
    # routes are then not the seed's. Turn it on to work on lost taps.
    # See journal/decisions/routed-lab.md.
    routed: bool = False
    # With the routers: a warden that "holds" dead links closed, or also "drains" those of taps that
    # are cut off. Handoffs then resume within 3 s. Off, since it needs `routed`. Turn it on with
    # that. See journal/decisions/warden.md.
    warden: str = ""
    # With the routers: they keep stale routes, each link has a session that brings none, and the
    # carrier has shut a static route by hand. Off, since routes then leave a dead link a second
    # later. Turn it on to test the hook. See journal/decisions/hook-without-configure.md.
    untidy: bool = False
    bfd_ms: int = 100  # a router gives up a link that has been silent for three times as long
    jitter: bool = True
    # What other people's traffic adds on average to a round trip between a tap and a decoy. Off,
    # since the standard links have no such queue. Set it to judge a change on a carrier's paths.
    # See journal/decisions/queued-paths.md.
    queue_ms: float = 0
    sawtooth: bool = False  # their other shape
    # In place of the drawn ones: the backplane's round trip, and the first decoy's distance from
    # the taps. Off, since the standard links are drawn. See journal/decisions/stalls-bed.md.
    backplane_ms: float = 0
    nearest_ms: float = 0
    # The links of each tapped route, onto which each end hashes a connection, and how many of them
    # have no tap. The standard lab has no bundles. Set them likewise.
    bundle: int = 1
    untapped: int = 0
    links: tuple[str, ...] = ()  # the clients' in turn, from NAMED_LINKS; by default they are drawn
    product: bool = True  # without it there are no taps, relays or proxies: only visitors
    first_client: int = 0
    here: tuple[str, ...] = ()  # this machine's hosts, if the lab is spread over several

    def __post_init__(self) -> None:
        if self.get_only and self.decoys == STANDARD_DECOYS:
            object.__setattr__(self, "decoys", GET_ONLY_DECOYS)
        if self.lasting:
            object.__setattr__(self, "surveyed", True)
        if self.surveyed:
            object.__setattr__(self, "persona", "chromium")
        if self.surveyed and self.decoys == STANDARD_DECOYS:
            object.__setattr__(self, "decoys", SURVEYED_DECOYS + LASTING_DECOYS * self.lasting)

    def check(self) -> None:
        if self.catalogue and not len(self.decoys) <= self.catalogue <= MAX_CATALOGUE:
            raise LabError(f"--catalogue must be between {len(self.decoys)} and {MAX_CATALOGUE}")
        if self.get_only and not set(self.decoys) <= set(GET_ONLY_DECOYS):
            raise LabError(f"--get-only has only {', '.join(GET_ONLY_DECOYS)}")
        if set(self.decoys) & set(LASTING_DECOYS) and not self.lasting:
            raise LabError(f"{', '.join(LASTING_DECOYS)} go with --lasting")
        if any((name in SURVEYED_DECOYS + LASTING_DECOYS) != self.surveyed for name in self.decoys):
            raise LabError(f"{', '.join(SURVEYED_DECOYS)} go with --surveyed, and no others do")
        if self.surveyed and self.bursts:
            raise LabError("--surveyed has no --bursts: its visitors load real pages")
        if self.surveyed and self.catalogue:
            raise LabError("--surveyed has no --catalogue")
        if not 0 <= self.untapped < self.bundle:
            raise LabError("--untapped must be less than --bundle")
        if not set(self.systems) <= set(SYSTEMS):
            raise LabError(f"--systems has only {', '.join(SYSTEMS)}")
        for kind in ("taps", "relays", "clients", "shards"):
            if not 1 <= getattr(self, kind) <= MAX_HOSTS:
                raise LabError(f"--{kind} must be between 1 and {MAX_HOSTS}")
        if self.groups > 1 and self.first_client + self.clients > _MOST_GROUPED_CLIENTS:
            raise LabError(f"route groups have room for {_MOST_GROUPED_CLIENTS} clients")
        if self.routed and (self.routes != "symmetric" or self.groups > 1 or self.narrow
                            or self.here or not self.product):
            raise LabError("--routed needs the product, and one route group on one machine. Its"
                           " routers choose the routes, so it has no --routes")
        if self.warden and (self.warden not in WARDEN_MODES or not self.routed or self.taps < 2):
            raise LabError(f"--warden is {' or '.join(WARDEN_MODES)}, and needs --routed and two"
                           " taps")
        if not 1 <= self.groups <= min(self.taps, MAX_GROUPS):
            raise LabError(f"--groups must be between 1 and {min(self.taps, MAX_GROUPS)}")
        if self.product and self.taps < 2 * self.groups and self.routes in ("split", "mixed",
                                                                            "sparse", "series"):
            raise LabError(f"--routes {self.routes} needs at least two taps in each group")


@dataclass(frozen=True)
class Link:
    """One direction of a link. The fields are the link simulator's."""

    delay_ms: float
    jitter_ms: float
    loss: float = 0
    mbit_s: float = 0
    buffer_ms: float = ACCESS_BUFFER_MS
    reordering: float = 0
    hold_ms: float = 0
    queue_ms: float = 0
    sawtooth: bool = False
    priority: bool = True


@dataclass(frozen=True)
class Host:
    """A namespace. An address that the host does not have is empty."""

    name: str
    ipv4: str = ""
    ipv6: str = ""
    backplane: str = ""

    @property
    def addresses(self) -> list[str]:
        return [address for address in (self.ipv4, self.ipv6) if address]

    @property
    def machine(self) -> str:
        """A catalogue's site, named as s0051-1.news, is an address on the decoy of its kind."""
        return self.name.rpartition(".")[2]


CENSOR_TO_TAP = Link(5, 0.5)
TAP_TO_TAP = Link(0.5, 0.05)
TO_ORIGIN = Link(10, 0.1)
# Up, then down. The round trips to the origin are 82 and 160 ms.
NAMED_LINKS = {"good": (Link(26, 1, 0, 10), Link(26, 1, 0, 50)),
               "poor": (Link(65, 1, 0.02, 1), Link(65, 1, 0.02, 3))}
WEST, EAST = Host("west"), Host("east")
WARDEN = Host("warden0", backplane="198.19.131.1")


def _server(name: str, network: int, number: int, backplane: str = "") -> Host:
    return Host(name, f"198.19.{network}.{number}", f"2001:db8:2:{network}::{number}", backplane)


def _site(kinds: tuple[str, ...], index: int) -> Host:
    turn, kind = divmod(index, len(kinds))
    name = f"s{index:04}-{turn % _CONTENTS_PER_KIND}.{kinds[kind]}"
    return _server(name, 16 + index // MAX_HOSTS, 1 + index % MAX_HOSTS)


def client_host(index: int) -> Host:
    if index % 4 == 3:
        return Host(f"client{index}", ipv6=f"2001:db8:1:{index}::10")
    return Host(f"client{index}", ipv4=f"198.18.{index % 256}.{10 + index // 256}")


def _index(client: Host) -> int:
    return int(client.name.removeprefix("client"))


class Plan:
    """Every draw is keyed by the seed and a name, so a host is the same in labs of any size."""

    def __init__(self, options: Options) -> None:
        self.options = options
        self.seed = options.seed
        taps, relays = (options.taps, options.relays) if options.product else (0, 0)
        names = list(dict.fromkeys(STANDARD_DECOYS + options.decoys))
        # The link simulator gives each frame to the thread of its lower address, so the hosts that
        # there are many of come first.
        self.clients = [client_host(options.first_client + i) for i in range(options.clients)]
        self.relays = [_server(f"relay{i}", 1, i + 1, f"198.19.128.{i + 1}") for i in range(relays)]
        self.taps = [Host(f"tap{i}", backplane=f"198.19.129.{i + 1}") for i in range(taps)]
        self.wardens = [WARDEN] if options.warden else []
        self.routers = [WEST, EAST] if options.routed else []
        self.operator = _server("operator", 6, 10, "198.19.130.1")
        self.abroad = _server("abroad", 2, 10)
        self.censor = _server("censor", 3, 1)
        self.decoys = [_server(name, 4, 10 + names.index(name)) for name in options.decoys]
        more = range(options.catalogue - len(self.decoys))
        self.sites = self.decoys + [_site(options.decoys, index) for index in more]
        self.origin = _server("origin", 5, 10)

    @property
    def nodes(self) -> list[Host]:
        """The station's machines, in the order of their ids in the fleet file."""
        return [*self.taps, *self.relays, *self.wardens]

    @cached_property
    def hosts(self) -> dict[str, Host]:
        hosts = [*self.clients, self.censor, *self.routers, *self.nodes, self.operator]
        here = self.options.here
        return {host.name: host for host in [*hosts, *self.decoys, self.origin, self.abroad]
                if not here or host.name in here}

    @cached_property
    def by_address(self) -> dict[str, Host]:
        """With the catalogue's sites."""
        return {address: host for host in (*self.hosts.values(), *self.sites)
                for address in host.addresses}

    def sites_on(self, host: Host) -> list[Host]:
        """Those of the catalogue, without the decoy's own."""
        return [site for site in self.sites[len(self.decoys):] if site.machine == host.name]

    def twin(self, site: Host) -> Host:
        """The first site with the same content."""
        kinds = len(self.decoys)
        if site in self.decoys:
            return site
        return self.sites[kinds + int(site.name[1:5]) % (kinds * _CONTENTS_PER_KIND)]

    def host(self, name: str) -> Host:
        if name not in self.hosts:
            raise LabError(f"there is no host '{name}'; there are {', '.join(self.hosts)}")
        return self.hosts[name]

    def random(self, *key: object) -> random.Random:
        return random.Random(repr((self.seed, *key)))

    def access(self, client: Host) -> tuple[Link, Link]:
        """A client's link to the censor: up, then down."""
        if names := self.options.links:
            return NAMED_LINKS[names[_index(client) % len(names)]]
        draw = self.random("access", client.name)
        index = _index(client)
        lossy = (index + index // 4) % 2 == 1  # half of the clients of each address family
        link = Link(draw.uniform(10, 40), 1, draw.uniform(0.001, 0.01) * lossy)
        up, down = draw.uniform(5, 20), draw.uniform(20, 100)
        return replace(link, mbit_s=up), replace(link, mbit_s=down)

    def system(self, host: Host) -> System:
        names = self.options.systems
        return SYSTEMS[names[_index(host) % len(names)] if host in self.clients else "linux"]

    def route_group(self, client: Host) -> list[Host]:
        """Clients are dealt out four at a time, so that each group has both address families."""
        return self.taps[_index(client) % 256 // 4 % self.options.groups::self.options.groups]

    def prefixes(self, tap: Host) -> list[str]:
        """Of the tap's clients, those on other machines included. Empty if it can carry all."""
        if self.options.groups == 1:
            return []
        clients = [each for each in map(client_host, range(_MOST_GROUPED_CLIENTS))
                   if tap in self.route_group(each)]
        return sorted({str(ip_network((client.addresses[0], 22 if client.ipv4 else 64), False))
                       for client in clients})

    def tap_to_decoy(self, decoy: Host) -> Link:
        drawn = self.random("distance", decoy.name).uniform(2, 20)
        return Link(decoy == self.decoys[0] and self.options.nearest_ms or drawn, 0.3,
                    queue_ms=self.options.queue_ms / 2, sawtooth=self.options.sawtooth)

    def backplane(self, a: Host, b: Host) -> Link:
        halves = (self.random("backplane", host.name).uniform(0.05, 0.25) for host in (a, b))
        return Link(self.options.backplane_ms / 2 or sum(halves), 0.05)
