"""One machine's share of the link simulators' tables. A link is simulated where it starts."""

from functools import partial

from bench import crowds
from bench.crowds import Table
from lab import wiring
from lab.plan import CENSOR_TO_TAP, TO_ORIGIN, Plan
from lab.routes import Conditions
from bench.spread.inventory import UDP_PORTS, Inventory
from lab.wiring import BACKPLANE, INTERNET, Wiring, east_port, west_port


class Tables:
    def __init__(self, inventory: Inventory, address: str, plan: Plan) -> None:
        self._inventory, self._address, self._plan = inventory, address, plan
        self._nodes = {node.name for node in plan.nodes}
        self._from_nodes = self._routes_from_nodes()
        self._backplane = self._keep(wiring.backplane(plan, Conditions()), BACKPLANE, self._nodes)

    def both(self, conditions: Conditions) -> tuple[Table, Table]:
        plan, tables = self._plan, [self._from_nodes]
        hosts = set(plan.hosts) - self._nodes
        if plan.censor.name in hosts:
            tables.append(self._keep(wiring.internet(plan, conditions), INTERNET, hosts))
        for crowd in set(self._inventory.parts(self._address)) & set(self._inventory.crowds):
            from_origin = Wiring(plan)
            for relay in plan.relays:
                from_origin.reach(plan.origin.name, relay, [TO_ORIGIN])
            users = crowds.table(plan, conditions, self._inventory.users_of(crowd))
            tables.append(self._keep(crowds.joined(users, from_origin.config()), INTERNET, hosts))
        return crowds.joined(*tables), self._backplane

    def _port(self, port: str, part: str, fabric: str = INTERNET) -> str:
        there = self._inventory.addresses.get(part, self._address)
        return port if there == self._address else f"{port}@{there}:{UDP_PORTS[fabric]}"

    def _keep(self, table: Table, fabric: str, hosts: set[str]) -> Table:
        """The routes that start at those of `hosts` that are here."""
        def host(port: str) -> str:
            return port.partition("-")[0]

        routes = [{**route, "to": self._port(route["to"], host(route["to"]), fabric)}
                  for route in table["routes"]
                  if host(route["from"]) in hosts and host(route["from"]) in self._plan.hosts
                  and route["to"] != self._plan.operator.name]
        links = {name: table["links"][name] for route in routes for name in route["links"]}
        return {**table, "links": links, "routes": routes}

    def _routes_from_nodes(self) -> Table:
        """A packet that leaves a tap goes to its client's edge, whichever way it is bound."""
        plan, table = self._plan, Wiring(self._plan)
        taps = [tap.name for tap in plan.taps if tap.name in plan.hosts]
        distances = {decoy: plan.tap_to_decoy(decoy) for decoy in plan.decoys}
        for edge in self._inventory.edges:
            for client in self._inventory.edge_plan(edge).clients:
                near = client.addresses[0]
                for tap in taps:
                    table.add(west_port(tap), self._port(plan.censor.name, edge), [CENSOR_TO_TAP],
                              destination=near)
                    for decoy, link in distances.items():
                        table.add(east_port(tap), self._port(decoy.name, edge), [link], near,
                                  decoy.ipv4 if client.ipv4 else decoy.ipv6)
        for relay in (relay.name for relay in plan.relays if relay.name in plan.hosts):
            origin = self._port(plan.origin.name, self._inventory.origin_of(relay))
            table.add(relay, origin, [TO_ORIGIN])
        return crowds.joined(table.config(), *(
            self._keep(crowds.table(plan, Conditions(), self._inventory.users_of(crowd),
                                    partial(self._port, part=crowd)), INTERNET, set(taps))
            for crowd in self._inventory.crowds if taps))
