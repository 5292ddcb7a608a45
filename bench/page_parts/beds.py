"""The catalogues and routes that pages are measured on, and the targets for each."""

from argparse import Namespace
from dataclasses import dataclass

from lab import routes
from lab.plan import Host
from lab.runtime import Lab

# The other kinds have a few KB a visit for answers.
_CARRIERS = ("news", "files", "app", "docs", "tiles")


@dataclass(frozen=True)
class Bed:
    routes: str
    median_ratio: float = 2
    wire: float = 2
    flows: float | None = None
    catalogue: int = 0
    get_only: bool = False


BEDS = {"symmetric": Bed("symmetric"),
        "mixed": Bed("mixed"),
        "catalogue": Bed("mixed", 1.5, 1.8, 8, catalogue=50),
        "get-only": Bed("mixed", 2, 2.2, catalogue=50, get_only=True),
        "large": Bed("sparse", catalogue=2000)}


@dataclass(frozen=True)
class Trial:
    """What a part is given."""

    lab: Lab
    bed: Bed
    args: Namespace

    @property
    def clients(self) -> list[Host]:
        """Those with a route past a gate to some decoy that could carry a page."""
        plan = self.lab.plan
        return [client for client in plan.clients
                if any(routes.route(plan, routes.Conditions(), client, site).down
                       for site in plan.sites if site.name.endswith(_CARRIERS))]
