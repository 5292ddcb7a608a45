"""The tables of the two link simulators: the internet's and the backplane's."""

from dataclasses import asdict, replace
from typing import Any, Iterable

from lab.plan import CENSOR_TO_TAP, TAP_TO_TAP, TO_ORIGIN, Host, Link, Plan
from lab.routes import Conditions, Route, bypasses_routers, route

INTERNET = "internet"
BACKPLANE = "backplane"
_MEMBER_STEP_MS = 1
# To the internet's simulator, the routers and all between them are one tap of this name.
ROUTERS = "routers"
_SLOW_MS = 125


def censor_port(client: Host) -> str:
    """The simulator's end of the censor's interface toward one client."""
    return f"{client.name}-c"


def west_port(tap: str) -> str:
    """The simulator's end of a tap's interface toward the censor."""
    return f"{tap}-w"


def east_port(tap: str) -> str:
    return f"{tap}-e"


class Wiring:
    """A port is named after its host unless the host has several."""

    def __init__(self, plan: Plan) -> None:
        self._plan = plan
        self._links: dict[str, dict[str, float]] = {}
        self._routes: list[dict[str, Any]] = []

    def add(self, start: str, end: str, links: Iterable[Link], source: str = "",
            destination: str = "", member: int = 0) -> None:
        """All routes from one port, or one site, to another share their links."""
        names = []
        for hop, link in enumerate(links):
            names.append(f"{start}>{end}/{hop}" + f"#{member}" * bool(member))
            jitter = link.jitter_ms if self._plan.options.jitter else 0
            self._links[names[-1]] = asdict(replace(link, jitter_ms=jitter))
        self._routes.append(
            {"from": Host(start).machine, "to": Host(end).machine, "links": names,
             "source": source, "destination": destination, "member": member}
        )

    def reach(self, start: str, host: Host, links: list[Link]) -> None:
        for address in host.addresses:
            self.add(start, host.name, links, destination=address)

    def config(self) -> dict[str, Any]:
        return {"seed": self._plan.seed, "links": self._links, "routes": self._routes}


def _distance(plan: Plan, conditions: Conditions, decoy: Host) -> Link:
    link = plan.tap_to_decoy(decoy)
    link = replace(link, loss=0.003, reordering=0.01, hold_ms=1) if conditions.rough else link
    return replace(link, delay_ms=conditions.decoy_delay_ms.get(decoy.name, link.delay_ms))


def _facing(server: Host, client: Host) -> str:
    return server.ipv4 if client.ipv4 else server.ipv6


def _add_route(wiring: Wiring, plan: Plan, conditions: Conditions, client: Host,
               decoy: Host) -> None:
    """Steers one pair as far as its last tap, from where packets follow that tap's defaults."""
    taps = route(plan, conditions, client, decoy)
    if plan.routers and not bypasses_routers(plan, conditions):
        taps = Route((ROUTERS,), (ROUTERS,))
    far = _distance(plan, conditions, decoy)
    near_end = client.addresses[0]
    far_end = _facing(decoy, client)
    port, link = plan.censor.name, CENSOR_TO_TAP
    for tap in taps.up:
        wiring.add(port, west_port(tap), [link], near_end, far_end)
        port, link = east_port(tap), TAP_TO_TAP
    port, link = decoy.name, far
    for tap in reversed(taps.down):
        wiring.add(port, east_port(tap), [link], far_end, near_end)
        port, link = west_port(tap), TAP_TO_TAP
    if taps.down:
        _add_further_members(wiring, plan, taps, far, client, decoy)


def _add_further_members(wiring: Wiring, plan: Plan, taps: Route, far: Link, client: Host,
                         decoy: Host) -> None:
    """Of a bundle. Each one's way back is longer than the one before."""
    censor, out = plan.censor.name, (client.addresses[0], _facing(decoy, client))
    back = out[1], out[0]
    for member in range(1, plan.options.bundle):
        longer = replace(far, delay_ms=far.delay_ms + member * _MEMBER_STEP_MS)
        if member < plan.options.bundle - plan.options.untapped:
            wiring.add(censor, west_port(taps.up[0]), [CENSOR_TO_TAP], *out, member)
            wiring.add(decoy.name, east_port(taps.down[-1]), [longer], *back, member)
        else:
            wiring.add(censor, decoy.name, [CENSOR_TO_TAP, far], *out, member)
            wiring.add(decoy.name, censor, [longer, CENSOR_TO_TAP], *back, member)


def _add_abroad(wiring: Wiring, plan: Plan, host: Host, far: Link) -> None:
    up, down = plan.access(plan.clients[0])
    wiring.reach(plan.abroad.name, host, [up, CENSOR_TO_TAP, far])
    wiring.reach(host.name, plan.abroad, [far, CENSOR_TO_TAP, down])


def _add_untapped(wiring: Wiring, host: Host, server: Host, far: Link) -> None:
    wiring.reach(host.name, server, [far])
    for own, theirs in zip(host.addresses, server.addresses):
        wiring.add(server.name, host.name, [far], theirs, own)


def internet(plan: Plan, conditions: Conditions) -> dict[str, Any]:
    wiring = Wiring(plan)
    censor = plan.censor.name
    servers = {decoy: _distance(plan, conditions, decoy) for decoy in plan.sites}
    for server, far in {**servers, plan.origin: TO_ORIGIN}.items():
        wiring.reach(censor, server, [CENSOR_TO_TAP, far])
        for client in plan.clients:
            source = "" if server.machine == server.name else _facing(server, client)
            wiring.add(server.name, censor, [far, CENSOR_TO_TAP], source, client.addresses[0])
        if server.machine == server.name:
            _add_abroad(wiring, plan, server, far)
        # The operator stands next to the taps.
        _add_untapped(wiring, plan.operator, server, far)
    for tap in [ROUTERS] if plan.routers else [each.name for each in plan.taps]:
        wiring.add(west_port(tap), censor, [CENSOR_TO_TAP])
        for decoy, far in servers.items():
            wiring.reach(east_port(tap), decoy, [far])
    for client in plan.clients:
        up, down = plan.access(client)
        if client.name not in conditions.offline:
            wiring.add(client.name, censor_port(client), [up])
            wiring.add(censor_port(client), client.name, [down])
        for decoy in plan.sites:
            _add_route(wiring, plan, conditions, client, decoy)
    for relay in plan.relays:
        if relay.name not in conditions.unplugged:
            wiring.reach(relay.name, plan.origin, [TO_ORIGIN])
            wiring.reach(plan.origin.name, relay, [TO_ORIGIN])
            for decoy in plan.sites:
                _add_untapped(wiring, relay, decoy, servers[decoy])
    return wiring.config()


def backplane_peers(plan: Plan, host: Host) -> list[Host]:
    """Relays never talk to each other, which spares a large lab most of its pairs."""
    relays = [] if host in plan.relays else plan.relays
    peers = [*plan.taps, *plan.wardens, plan.operator, *relays]
    return [peer for peer in peers if peer != host]


def backplane(plan: Plan, conditions: Conditions) -> dict[str, Any]:
    wiring = Wiring(plan)
    away = {*conditions.cut, *({relay.name for relay in plan.relays} & {*conditions.unplugged})}
    for host in (*plan.nodes, plan.operator):
        for peer in backplane_peers(plan, host):
            pair = {host.name, peer.name}
            if not pair & away and pair != {*conditions.parted}:
                link = replace(plan.backplane(host, peer), loss=conditions.backplane_loss,
                               mbit_s=conditions.backplane_mbit_s,
                               priority=conditions.backplane_priority)
                link = replace(link, delay_ms=_SLOW_MS) if pair & {*conditions.slow} else link
                wiring.add(host.name, peer.name, [link], destination=peer.backplane)
    return wiring.config()
