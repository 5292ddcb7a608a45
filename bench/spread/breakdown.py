"""Where the time went: in a page, on the machines, and in the slowest pages."""

from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path
from statistics import mean, median
from string import digits
from typing import Callable, Iterable

from bench import crowds
from bench.crowds import Load
from bench.spread.inventory import Inventory
from bench.users import quantile
from lab.plan import Plan
from lab.promises.record import rows

PHASES: dict[str, Callable[[Load], float]] = {
    "First connection": lambda load: load.marks[0],
    "Document": lambda load: load.marks[1] - load.marks[0],
    "All that it names": lambda load: load.seconds - load.marks[1],
    "Whole page": lambda load: load.seconds,
}
_STATES = "programs", "kernel", "disk", "withheld", "idle"
_SHARES = 0.5, 0.9, 0.99, 1


@dataclass(frozen=True)
class Machine:
    kind: str
    states: dict[str, float]  # shares of its cores
    programs: dict[str, float]  # in cores
    loads: list[Load]


def _machine(folder: Path, kind: str, loads: list[Load], since: float, until: float) -> Machine:
    """By the samples around that stretch, since a starved machine may have taken none in it."""
    samples = rows(folder / "samples.jsonl")
    times = [each["time_ns"] / 1e9 for each in samples]
    first = samples[max(bisect_right(times, since) - 1, 0)]
    last = samples[min(bisect_left(times, until), len(samples) - 1)]
    states, programs = ({name: total - first[part].get(name, 0)
                         for name, total in last[part].items()} for part in ("states", "programs"))
    seconds = (last["time_ns"] - first["time_ns"]) / 1e9
    return Machine(kind, {name: each / sum(states.values()) for name, each in states.items()},
                   {name: each / seconds for name, each in programs.items()},
                   [load for load in loads if load.kind == "page" and since <= load.start < until])


def print_table(head: Iterable[str], lines: Iterable[Iterable[str]]) -> None:
    head = list(head)
    print(*("| " + " | ".join(line) + " |" for line in (head, ["---"] * len(head), *lines)), "",
          sep="\n")


def _spread(values: list[float], places: int, shares: Iterable[float] = _SHARES) -> str:
    return "; ".join(f"{quantile(values, share):.{places}f}" for share in shares)


def _print_slowest(plan: Plan, machines: list[Machine], direct: dict[int, Load]) -> None:
    pages = sorted(((load, machine) for machine in machines for load in machine.loads
                    if load.page in direct), key=lambda pair: -pair[0].wait)

    def describe(some: list[tuple[Load, Machine]]) -> list[str]:
        links = [plan.access(crowds.user(load.page))[1] for load, _ in some]
        return [str(len(some)), f"{median(load.wait for load, _ in some):.1f}",
                f"{median(direct[load.page].seconds for load, _ in some):.1f}",
                f"{median(direct[load.page].bytes for load, _ in some) / 1e6:.1f}",
                f"{mean(link.loss > 0 for link in links):.0%}",
                f"{mean(machine.states['withheld'] for _, machine in some):.0%}",
                f"{max(Counter(id(machine) for _, machine in some).values()) / len(some):.0%}"]

    print_table(["Pages", "Count", "Seconds", "The same directly", "MB", "On a lossy link",
                 "Withheld from their machine", "On one machine"],
                [["All", *describe(pages)],
                 ["Slowest 1%", *describe(pages[:len(pages) // 100 + 1])]])


def report(inventory: Inventory, results: Path, since: float, until: float) -> None:
    """Of a stretch with no faults, between two calendar times."""
    folders = {min(results.rglob(f"{address}-*")): address
               for address in {*inventory.addresses.values()}}
    loads = {folder: crowds.read_loads(folder.glob("abroad.crowd*.log")) for folder in folders}
    every = [load for own in loads.values() for load in own]
    direct = {load.page: load for load in every if load.kind == "direct" and not load.error}
    machines = [_machine(folder, ", ".join(part.rstrip(digits) for part in inventory.parts(there)),
                         loads[folder], since, until)
                for folder, there in folders.items()]
    whole = [load for machine in machines for load in machine.loads
             if not load.error and load.page in direct]
    print_table(["Seconds: median; 90%; 99%; last", "Directly", "Through the station"],
                [[name, _spread([phase(direct[load.page]) for load in whole], 2),
                  _spread([phase(load) for load in whole], 2)] for name, phase in PHASES.items()])

    kinds = defaultdict(list)
    for machine in machines:
        kinds[machine.kind].append(machine)
    print_table(["% of a machine: median; 90%; most", *_STATES],
                [[f"{len(some)} of {kind}",
                  *(_spread([100 * each.states[state] for each in some], 0, (0.5, 0.9, 1))
                    for state in _STATES)] for kind, some in kinds.items()])
    for kind, some in kinds.items():
        cores = Counter[str]()
        for machine in some:
            cores.update(machine.programs)
        print(f"ms a page on {kind}:", ", ".join(
            f"{name} {1e3 * busy * (until - since) / len(whole):.0f}"
            for name, busy in cores.most_common(8)), end="\n\n")
    _print_slowest(Plan(inventory.each_edge), machines, direct)
