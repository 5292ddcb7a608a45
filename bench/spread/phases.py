"""What the crowds got and what it cost, for each phase of a run."""

import math
from collections import Counter
from itertools import pairwise
from pathlib import Path
from statistics import mean
from typing import Sequence

from bench import crowds
from bench.fleet_runs.crowd import JOB as BROWSE
from bench.report import Figure
from bench.spread.breakdown import print_table
from bench.spread.inventory import Inventory
from bench.spread.load import Load
from bench.users import quantile, seconds
from lab.promises.record import Row, rows
from lab.promises.schedule import Fault

# Of each phase. Until then the fleet fills.
_SKIPPED_SHARE = 1 / 3
# Seconds from a crash.
_AROUND_A_CRASH = -20, -5, 0, 5, 10, 20, 30, 45, 60


def _rates(samples: list[Row], since: float, until: float) -> Counter[str]:
    """Of one life of a machine, by the second. A node that has restarted counts from zero."""
    within = [each for each in samples if since - 2.5 <= each["time_ns"] / 1e9 <= until + 2.5]
    if len(within) < 2:
        return Counter()

    def totals(sample: Row) -> Counter[str]:
        return Counter({"busy": sample["busy_seconds"] / sample["cores"],
                        "withheld": sample["states"]["withheld"] / sample["cores"],
                        "node": sample["node_seconds"], "control": sample["control_bytes"],
                        "missed": sum(each["missed"] for each in sample["links"].values())})

    grown = totals(within[-1]) - totals(within[0])
    for node in within[0]["nodes"]:
        for before, after in pairwise(series for each in within if (series := each["nodes"][node])):
            grown.update({name: value - before.get(name, 0) * (value >= before.get(name, 0))
                          for name, value in after.items()})
    length = (within[-1]["time_ns"] - within[0]["time_ns"]) / 1e9
    return Counter({name: value / length for name, value in grown.items()})


def _costs(machines: dict[str, list[list[Row]]], since: float, until: float) -> dict[str, float]:
    """Those of a machine's shards or tap are in cores. A host is the busiest one's busy share."""
    relays, taps, users = ([rates for samples in machines[kind]
                            if (rates := _rates(samples, since, until))] or [Counter()]
                           for kind in ("relay", "tap", "crowd"))
    flows = [(name, rate) for relay in relays for name, rate in relay.items()
             if "_handoffs_total" in name]
    tagged = sum(rate for _, rate in flows)
    won = sum(rate for name, rate in flows if '"won"' in name)
    carried = [relay["refract_relay_cover_bytes_total"] for relay in relays]
    useful = sum(relay["refract_relay_useful_bytes_total"] for relay in relays)
    shards = [relay["node"] for relay in relays]
    return {
        "flows/s": tagged,
        "plain %": 100 - 100 * won / (tagged or math.nan),
        "cover": sum(carried) / (useful or math.nan),
        "control%": 100 * sum(tap["control"] for tap in taps) / (sum(carried) or math.nan),
        "balance": max(carried) / (mean(carried) or math.nan),
        "shards": mean(shards),
        "busiest": max(shards),
        "r. host": max(relay["busy"] for relay in relays),
        "tap": max(tap["node"] for tap in taps),
        "t. host": max(tap["busy"] for tap in taps),
        "c. host": max(crowd["busy"] for crowd in users),
        "withheld": max(each["withheld"] for each in (*relays, *taps, *users)),
        "missed": sum(each["missed"] for each in (*relays, *taps, *users)),
    }


def _has_failed(load: crowds.Load) -> bool:
    return bool(load.error) or load.tries > 1


class Phases:
    """Pages are the regulars'. One that was loaded again has failed, and its wait covers all tries.
    """

    def __init__(self, inventory: Inventory, results: Path, faults: list[Fault]) -> None:
        def samples(kind: str) -> list[list[Row]]:
            addresses = {at for part, at in inventory.addresses.items() if part.startswith(kind)}
            return [rows(path) for address in addresses
                    for path in results.rglob(f"{address}-*/samples.jsonl")]

        self._cells, self._load = len(inventory.crowds), Load.read(results)
        self._machines = {kind: samples(kind) for kind in ("relay", "tap", "crowd")}
        loads = crowds.read_loads(results.rglob("abroad.crowd*.log"))
        self._direct = {load.page: load.seconds for load in loads if load.kind == "direct"}
        pages = [load for load in loads if load.kind == "page"]
        self._pages = [load for load in pages if load.page in self._direct]
        self._newcomers = [load for load in pages if load.page not in self._direct]
        self._of_edges = [row for path in results.rglob(f"client*.{BROWSE}.log")
                          for row in rows(path)]
        self._end = self._load.start + self._load.seconds
        self._fault_at = min((fault.start_ns / 1e9 for fault in faults), default=None)

    def _begun(self, since: float, until: float) -> list[crowds.Load]:
        return [load for load in self._pages if since <= load.start < until]

    def _ratio(self, loads: list[crowds.Load], share: float) -> float:
        return (quantile([load.wait for load in loads], share)
                / quantile([self._direct[load.page] for load in loads], share))

    def _row(self, since: float, until: float) -> dict[str, float]:
        length, begun = until - since, self._begun(since, until)
        new = [load for load in self._newcomers if since <= load.start < until]
        ended = [load for load in self._pages if since <= load.end < until and not load.error]
        row = {"from s": since - self._load.start, "offered": len(begun) / length,
               "pages/s": len(ended) / length,
               "Gbit/s": sum(load.bytes for load in ended) * 8e-9 / length,
               "failed": sum(map(_has_failed, begun)),
               "new/s": len(new) / length, "served": sum(not load.error for load in new) / length}
        for name, share in (("median", 0.5), ("p99", 0.99)):
            row[name] = quantile([load.wait for load in begun], share)
            row[f"{name} x"] = self._ratio(begun, share)
        return row | _costs(self._machines, since, until)

    def _outcome(self, since: float, until: float) -> list[str]:
        row, begun = self._row(since, until), self._begun(since, until)
        return [f"{row['offered']:,.1f}", f"{row['pages/s']:,.1f}",
                *(f"{row[name]:.1f}; {row[f'{name} x']:.2f}" for name in ("median", "p99")),
                f"{row['failed'] / max(1, len(begun)):.2%}",
                str(sum(bool(load.error) for load in begun))]

    def _by_kind(self, since: float, until: float) -> list[str]:
        """Each page against its own direct load, since the kinds do not load the same pages."""
        def column(ratios: Sequence[float], waits: Sequence[float]) -> str:
            found = [quantile(waits, 0.5), *(quantile(ratios, at) for at in (0.5, 0.9) if ratios)]
            return "; ".join([str(len(waits)), *(f"{each:.2f}" for each in found)])

        kinds = ([load for load in self._begun(since, until) if crowds.has_linux(load.page) == has]
                 for has in (False, True))
        return [*(column([load.wait / self._direct[load.page] for load in loads],
                         [load.wait for load in loads]) for loads in kinds),
                column([], [seconds(row) for row in self._of_edges
                            if since <= row["start_ns"] / 1e9 < until])]

    def _plain_flows(self) -> dict[str, float]:
        reasons = Counter[str]()
        for samples in self._machines["relay"]:
            for name, rate in _rates(samples, self._load.start, self._end).items():
                if "_handoffs_total" in name:
                    reasons.update({name.split('"')[3]: rate})
        return {reason: round(rate, 2) for reason, rate in reasons.most_common() if reason and rate}

    def print_tables(self) -> None:
        start, count = self._load.start, len(self._load.rates)
        phases = [(start + self._load.seconds * (index + _SKIPPED_SHARE) / count,
                   start + self._load.seconds * (index + 1) / count) for index in range(count)]
        table = [self._row(*phase) for phase in phases]
        print("".join(f"{title:>9}" for title in table[0]))
        for row in table:
            print("".join(f"{value:9.{0 if value >= 100 else 2}f}" for value in row.values()))
        print(f"failures: {dict(Counter(load.error for load in self._pages if load.error))}")
        print(f"plain flows a second: {self._plain_flows()}\n")
        head = ["Offered", "Carried", "Median, s; against direct", "Slowest 1%", "Failed",
                "Never loaded"]
        print_table(["Cells", *head], ([str(self._cells), *self._outcome(*at)] for at in phases))
        print_table(["From second", "Simulated TCP: pages; median, s; against direct, median; 90%",
                     "Linux's TCP", "Edges' clients"],
                    ([f"{at[0] - start:.0f}", *self._by_kind(*at)] for at in phases))
        if fault := self._fault_at:
            print_table(["Seconds from the first fault", *head], (
                [f"{since} to {until}", *self._outcome(fault + since, fault + until)]
                for since, until in pairwise(_AROUND_A_CRASH)
                if start <= fault + since and fault + until < self._end + 1))

    def figures(self) -> list[Figure]:
        """Of the time before the first fault."""
        since, until = self._load.start, min(self._end, self._fault_at or self._end)
        calm = self._row(since, until)
        phase = self._load.seconds / len(self._load.rates)
        ordered = self._cells * sum(round(rate * phase) for rate in self._load.rates)
        return [
            Figure("page loads", calm["pages/s"], "/s"),
            Figure("page loads with no record", ordered - len(self._begun(since, self._end)),
                   at_most=0),
            Figure("failed page loads", sum(_has_failed(load) for load in self._begun(since, until)
                                            if load.end < until or not self._fault_at), at_most=0),
            Figure("page load, median", calm["median x"], "x direct", at_most=2),
            Figure("page load, p99", calm["p99 x"], "x direct", at_most=3),
            Figure("busiest relay's bytes", calm["balance"], "x the mean", at_most=1.3),
            Figure("control traffic", calm["control%"], "%", at_most=5),
        ]
