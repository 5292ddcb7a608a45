"""What the crowds got and what it cost, for each phase of a run."""

from collections import Counter
from pathlib import Path
from statistics import mean

from bench import crowds
from bench.report import Figure
from bench.spread.inventory import Inventory
from bench.users import quantile
from lab.promises.record import Row, rows
from lab.promises.schedule import Fault


def _rates(samples: list[Row], since: float, until: float) -> Counter[str]:
    """Of one life of a machine, by the second."""
    within = [each for each in samples if since - 2.5 <= each["time_ns"] / 1e9 <= until + 2.5]
    if len(within) < 2:
        return Counter()

    def totals(sample: Row) -> Counter[str]:
        found = Counter({"busy": sample["busy_seconds"] / sample["cores"],
                         "node": sample["node_seconds"], "control": sample["control_bytes"],
                         "missed": sum(each["missed"] for each in sample["links"].values())})
        for series in sample["nodes"].values():
            found.update(series)
        return found

    seconds = (within[-1]["time_ns"] - within[0]["time_ns"]) / 1e9
    grown = totals(within[-1])
    grown.subtract(totals(within[0]))
    return Counter({name: value / seconds for name, value in grown.items()})


def _costs(machines: dict[str, list[list[Row]]], since: float, until: float) -> dict[str, float]:
    """Shards and the tap are in cores. A host is the busiest one's share of its cores."""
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
        "plain %": 100 - 100 * won / (tagged or 1),
        "cover": sum(carried) / (useful or 1),
        "control%": 100 * sum(tap["control"] for tap in taps) / (sum(carried) or 1),
        "balance": max(carried) / (mean(carried) or 1),
        "shard": mean(shards),
        "busiest": max(shards),
        "r. host": max(relay["busy"] for relay in relays),
        "tap": max(tap["node"] for tap in taps),
        "t. host": max(tap["busy"] for tap in taps),
        "c. host": max(crowd["busy"] for crowd in users),
        "missed": sum(each["missed"] for each in (*relays, *taps, *users)),
    }


class Phases:
    """Pages are the regulars'. A second try counts only once a relay has crashed."""

    def __init__(self, inventory: Inventory, results: Path, faults: list[Fault]) -> None:
        self._machines = {kind: [rows(path) for part, address in inventory.addresses.items()
                                 if part.startswith(kind)
                                 for path in results.rglob(f"{address}-*/samples.jsonl")]
                          for kind in ("relay", "tap", "crowd")}
        loads = crowds.read_loads(results.rglob("abroad.crowd*.log"))
        self._direct = {load.page: load.seconds for load in loads if load.kind == "direct"}
        pages = [load for load in loads if load.kind == "page"]
        self._pages = [load for load in pages if load.page in self._direct]
        self._newcomers = [load for load in pages if load.page not in self._direct]
        self._first = min(load.start for load in self._pages)
        self._last = max(load.start for load in self._pages)
        self._calm_until = min([self._last, *(fault.start_ns / 1e9 for fault in faults)])

    def _row(self, since: float, until: float) -> dict[str, float]:
        length = until - since
        begun, new = ([load for load in loads if since <= load.start < until]
                      for loads in (self._pages, self._newcomers))
        ended = [load for load in self._pages if since <= load.end < until and not load.error]
        row = {"from s": since - self._first, "offered": len(begun) / length,
               "pages/s": len(ended) / length,
               "Gbit/s": sum(load.bytes for load in ended) * 8e-9 / length,
               "failed": sum(bool(load.error) for load in begun),
               "new/s": len(new) / length, "served": sum(not load.error for load in new) / length}
        for name, share in (("median", 0.5), ("p99", 0.99)):
            row[name] = quantile([load.wait for load in begun], share)
            row[f"{name} x"] = row[name] / quantile([self._direct[load.page] for load in begun],
                                                    share)
        return row | _costs(self._machines, since, until)

    def print_table(self, phases: int) -> None:
        length = (self._last - self._first) / phases
        table = [self._row(self._first + phase * length, self._first + (phase + 1) * length)
                 for phase in range(phases)]
        print("".join(f"{title:>9}" for title in table[0]))
        for row in table:
            print("".join(f"{value:9.{0 if value >= 100 else 2}f}" for value in row.values()))
        print(f"failures: {dict(Counter(load.error for load in self._pages if load.error))}\n")

    def figures(self) -> list[Figure]:
        """Of the time before the first fault."""
        calm = self._row(self._first, self._calm_until)
        return [
            Figure("page loads", calm["pages/s"], "/s"),
            Figure("failed page loads", calm["failed"], at_most=0),
            Figure("page load, median", calm["median x"], "x direct", at_most=2),
            Figure("page load, p99", calm["p99 x"], "x direct", at_most=3),
            Figure("busiest relay's bytes", calm["balance"], "x the mean", at_most=1.3),
            Figure("control traffic", calm["control%"], "%", at_most=5),
        ]
