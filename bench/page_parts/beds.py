"""The catalogues and routes that pages are measured on, and the targets for each."""

from argparse import Namespace
from dataclasses import dataclass

from lab import routes
from lab.plan import Host
from lab.runtime import Lab


@dataclass(frozen=True)
class Bed:
    routes: str
    median_ratio: float = 2
    wire: float = 2
    flows: float | None = None
    catalogue: int = 0
    get_only: bool = False
    surveyed: bool = False


BEDS = {"symmetric": Bed("symmetric"),
        "mixed": Bed("mixed"),
        "catalogue": Bed("mixed", 1.5, 1.8, 8, catalogue=50),
        "get-only": Bed("mixed", 2, 2.2, catalogue=50, get_only=True),
        "surveyed": Bed("symmetric", 1.7, surveyed=True),
        "large": Bed("sparse", catalogue=2000)}


@dataclass(frozen=True)
class Trial:
    """What a part is given."""

    lab: Lab
    bed: Bed
    args: Namespace

    @property
    def clients(self) -> list[Host]:
        return routes.able_to_browse(self.lab.plan)
