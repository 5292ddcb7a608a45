"""One machine's share of the link simulators' tables. A link is simulated where it starts."""

from dataclasses import replace
from functools import partial
from typing import Any

from bench import crowds
from bench.crowds import Table
from lab import links, wiring
from lab.plan import CENSOR_TO_TAP, TO_ORIGIN, Plan
from lab.routes import Conditions
from bench.spread.inventory import CROWD_PROCESSES, UDP_PORTS, Inventory
from lab.runtime import Lab, locked
from lab.wiring import BACKPLANE, INTERNET, Wiring, east_port, west_port


class Tables:
    def __init__(self, inventory: Inventory, address: str, plan: Plan) -> None:
        self._inventory, self._address, self._plan = inventory, address, plan
        self._nodes = {node.name for node in plan.nodes}
        self._from_nodes = self._routes_from_nodes()
        self._backplane = self._keep(wiring.backplane(plan, Conditions()), BACKPLANE, self._nodes)

    def load(self, lab: Lab, **changes: Any) -> None:
        """Changes those fields of the machine's conditions."""
        with locked(lab.dir / "conditions.lock"):
            conditions = replace(links.conditions(lab), **changes)
            links.load(lab, conditions, self.both(conditions))

    def both(self, conditions: Conditions) -> tuple[Table, Table]:
        plan, tables = self._plan, [self._from_nodes]
        hosts = set(plan.hosts) - self._nodes
        if plan.censor.name in hosts:
            tables.append(self._keep(wiring.internet(plan, conditions), INTERNET, hosts))
        else:
            from_origin = Wiring(plan)
            for relay in plan.relays:
                from_origin.reach(plan.origin.name, relay, [TO_ORIGIN])
            tables.append(self._keep(from_origin.config(), INTERNET, hosts))
        for crowd in set(self._inventory.parts(self._address)) & set(self._inventory.crowds):
            tables.append(self._keep(self._of_crowd(crowd, conditions), INTERNET, hosts))

        def powered(table: Table) -> Table:
            return {**table, "routes": [route for route in table["routes"]
                                        if route["from"] not in conditions.unplugged]}

        return powered(crowds.joined(*tables)), powered(self._backplane)

    def _of_crowd(self, crowd: str, conditions: Conditions) -> Table:
        return crowds.table(self._plan, conditions, self._inventory.users_of(crowd),
                            CROWD_PROCESSES, partial(self._inventory.route, crowd))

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
        used = {name: table["links"][name] for route in routes for name in route["links"]}
        return {**table, "links": used, "routes": routes}

    def _routes_from_nodes(self) -> Table:
        """A packet that leaves a tap goes to its client's edge, whichever way it is bound."""
        plan, tables = self._plan, []
        taps = [tap.name for tap in plan.taps if tap.name in plan.hosts]
        distances = {decoy: plan.tap_to_decoy(decoy) for decoy in plan.decoys}
        for edge in self._inventory.edges:
            table = Wiring(plan)
            for client in self._inventory.edge_plan(edge).clients:
                near = client.addresses[0]
                for tap in taps:
                    table.add(west_port(tap), plan.censor.name, [CENSOR_TO_TAP], destination=near)
                    for decoy, link in distances.items():
                        table.add(east_port(tap), decoy.name, [link], near,
                                  decoy.ipv4 if client.ipv4 else decoy.ipv6)
            tables.append(self._leading_to(edge, table.config()))
        for crowd in self._inventory.crowds:
            if self._inventory.group_of(crowd) in map(self._inventory.group_of, taps):
                own = self._keep(self._of_crowd(crowd, Conditions()), INTERNET, set(taps))
                tables.append(self._leading_to(crowd, own))
        for relay in (relay.name for relay in plan.relays if relay.name in plan.hosts):
            table = Wiring(plan)
            table.add(relay, plan.origin.name, [TO_ORIGIN])
            tables.append(self._leading_to(self._inventory.origin_of(relay), table.config()))
        return crowds.joined(*tables)

    def _leading_to(self, part: str, table: Table) -> Table:
        return {**table, "routes": [{**route, "to": self._port(route["to"], part)}
                                    for route in table["routes"]]}
