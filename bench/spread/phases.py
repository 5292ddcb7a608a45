"""What the crowds got and what it cost, for each phase of a run."""

from collections import Counter
from pathlib import Path
from statistics import mean

from bench import crowds
from bench.spread.inventory import Inventory
from bench.users import quantile
from lab.promises.record import Row, rows

_COLUMNS = ("from s", "offered", "pages/s", "Gbit/s", "retried", "failed", "new/s", "served",
            "median", "x direct", "p99", "x direct", "flows/s", "plain %", "cover", "control",
            "balance", "shard", "busiest", "its host", "tap", "its host", "crowd", "missed")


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


def _costs(machines: dict[str, list[list[Row]]], since: float, until: float) -> list[float]:
    relays, taps, users = ([rates for samples in machines[kind]
                            if (rates := _rates(samples, since, until))] or [Counter()]
                           for kind in ("relay", "tap", "crowd"))
    flows = [(name, rate) for relay in relays for name, rate in relay.items()
             if "_handoffs_total" in name]
    tagged = sum(rate for _, rate in flows)
    won = sum(rate for name, rate in flows if '"won"' in name)
    carried = [relay["refract_relay_cover_bytes_total"] for relay in relays]
    shards = [relay["node"] for relay in relays]
    useful = sum(relay["refract_relay_useful_bytes_total"] for relay in relays)
    return [tagged, 100 - 100 * won / (tagged or 1), sum(carried) / (useful or 1),
            100 * sum(tap["control"] for tap in taps) / (sum(carried) or 1),
            max(carried) / (mean(carried) or 1), mean(shards), max(shards),
            max(relay["busy"] for relay in relays), max(tap["node"] for tap in taps),
            *(max(each["busy"] for each in kind) for kind in (taps, users)),
            sum(each["missed"] for each in (*relays, *taps, *users))]


def print_table(inventory: Inventory, results: Path, phases: int) -> None:
    """Pages are the regulars'. Nodes are in cores, and machines in the busiest one's share."""
    machines = {kind: [rows(path) for part, address in inventory.addresses.items()
                       if part.startswith(kind)
                       for path in results.rglob(f"{address}-*/samples.jsonl")]
                for kind in ("relay", "tap", "crowd")}
    loads = crowds.read_loads(results.rglob("abroad.crowd*.log"))
    direct = {load.page: load.seconds for load in loads if load.kind == "direct"}
    pages = [load for load in loads if load.kind == "page" and load.page in direct]
    newcomers = [load for load in loads if load.kind == "page" and load.page not in direct]
    retried = [load.start for load in loads if load.kind == "retried"]
    first = min(load.start for load in pages)
    length = (max(load.start for load in pages) - first) / phases
    print("".join(f"{title:>9}" for title in _COLUMNS))
    for since in (first + phase * length for phase in range(phases)):
        begun = [load for load in pages if since <= load.start < since + length]
        ended = [load for load in pages if since <= load.end < since + length and not load.error]
        new = [not load.error for load in newcomers if since <= load.start < since + length]
        row = [since - first, len(begun) / length, len(ended) / length,
               sum(load.bytes for load in ended) * 8e-9 / length,
               sum(since <= start < since + length for start in retried),
               sum(bool(load.error) for load in begun), len(new) / length, sum(new) / length]
        for share in (0.5, 0.99):
            wait = quantile([load.wait for load in begun], share)
            row += [wait, wait / quantile([direct[load.page] for load in begun], share)]
        print("".join(f"{value:9.{0 if value >= 100 else 2}f}"
                      for value in row + _costs(machines, since, since + length)))
    print(f"failures: {dict(Counter(load.error for load in pages if load.error))}\n")
