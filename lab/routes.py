"""Which taps lie between each client and each decoy, in each direction."""

from dataclasses import dataclass, field

from lab.plan import Host, Plan

MIXED = {"symmetric": 30, "split": 50, "one-way": 10, "untapped": 10}
SPARSE = {"symmetric": 3, "split": 7, "untapped": 90}


@dataclass
class Conditions:
    """What has been done to a lab's network since it came up."""

    reroutes: int = 0
    avoided: list[str] = field(default_factory=list)  # taps that routes go around
    cut: list[str] = field(default_factory=list)  # hosts with no backplane
    parted: list[str] = field(default_factory=list)  # a tap and a relay with no way between them
    unplugged: list[str] = field(default_factory=list)  # relays without power: they reach nobody
    routes: str = ""  # replaces the lab's own kind of routes
    decoy_delay_ms: dict[str, float] = field(default_factory=dict)  # replaces the drawn distance
    rough: bool = False  # between taps and decoys 0.3% are lost, and 1% are overtaken
    backplane_mbit_s: float = 0  # for each pair of nodes, each way; 0 is no limit
    backplane_priority: bool = True  # at that limit, urgent messages go first
    backplane_loss: float = 0  # the share of datagrams, each way
    offline: list[str] = field(default_factory=list)  # clients whose own link carries nothing
    slow: list[str] = field(default_factory=list)  # hosts whose backplane takes 125 ms each way
    # In a routed lab, by pair_name: the taps that the routers have chosen, up and then down.
    chosen: dict[str, list[str]] = field(default_factory=dict)
    # By then they held on the wire. Until then the earlier ones may have.
    settled_ns: int = field(default=0, compare=False)


@dataclass(frozen=True)
class Route:
    """Both lists run from the censor's side to the decoy's."""

    up: tuple[str, ...] = ()
    down: tuple[str, ...] = ()

    @property
    def kind(self) -> str:
        if not self.down:
            return "one-way" if self.up else "untapped"
        if len(self.up) > 1:
            return "series"
        return "symmetric" if self.up == self.down else "split"


def pair_name(client: Host, decoy: Host) -> str:
    return f"{client.name} {decoy.name}"


def bypasses_routers(plan: Plan, conditions: Conditions) -> bool:
    return conditions.routes == "untapped" or len(conditions.avoided) == len(plan.taps)


def route(plan: Plan, conditions: Conditions, client: Host, decoy: Host) -> Route:
    """A reroute keeps a route's kind and moves each direction to the next tap."""
    if plan.routers:
        chosen = conditions.chosen.get(pair_name(client, decoy), [])
        return Route() if bypasses_routers(plan, conditions) else Route(
            *((tap,) if tap else () for tap in chosen))
    draw = plan.random("route", client.name, decoy.name)
    mode = conditions.routes or plan.options.routes
    shares = SPARSE if mode == "sparse" else MIXED
    drawn = draw.choices(list(shares), list(shares.values()))[0]
    group = plan.route_group(client)
    order = [tap.name for tap in draw.sample(group, len(group))]
    turned = [order[(i + conditions.reroutes) % len(order)] for i in range(len(order))]
    usable = [name for name in turned if name not in conditions.avoided]
    if not usable:
        return Route()
    if client.name in (each.name for each in plan.clients[::-1][:plan.options.narrow]):
        if decoy != plan.random("narrow", client.name).choice(plan.decoys):
            return Route()
        drawn = "split"
    first, second = (name if name in usable else usable[-1] for name in (turned * 2)[:2])
    both = tuple(dict.fromkeys((first, second)))
    return {
        "symmetric": Route((first,), (first,)),
        "split": Route((first,), (second,)),
        "series": Route(both, both),
        "one-way": Route((first,)),
        "untapped": Route(),
    }[drawn if mode in ("mixed", "sparse") else mode]


def _has_gate(plan: Plan, client: Host, decoy: Host) -> bool:
    return bool(plan.routers or route(plan, Conditions(), client, decoy).down)


def _reaches(plan: Plan, client: Host, kinds: tuple[str, ...]) -> bool:
    return any(_has_gate(plan, client, site)
               for site in plan.sites if site.name.endswith(kinds))


def with_a_station(plan: Plan) -> list[Host]:
    """The clients with a route past a gate to any decoy."""
    return [client for client in plan.clients if _reaches(plan, client, ("",))]


def with_every_gate(plan: Plan) -> list[Host]:
    """The clients with such a route to each decoy."""
    return [client for client in plan.clients
            if all(_has_gate(plan, client, decoy) for decoy in plan.decoys)]


def able_to_browse(plan: Plan) -> list[Host]:
    """The clients with such a route to some decoy that could carry a page."""
    # The other kinds have a few KB a visit for answers.
    carriers = ("news", "files", "app", "docs", "tiles",
                "python", "httpd", "pictures", "atlas", "relief", "monitor")
    return [client for client in plan.clients if _reaches(plan, client, carriers)]
