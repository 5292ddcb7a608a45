"""Puts ordinary visitors and the proxy's users on a lab, and captures them at the censor."""

import json
import math
import sys
import time
from collections import Counter
from functools import partial
from pathlib import Path
from typing import Callable

from lab import capture, labels, links, station, traffic
from lab.classifier.scenarios import rows
from lab.plan import Host
from lab.runtime import Lab, cores_of
from lab.traffic import ordinary
from lab.wiring import BACKPLANE, INTERNET

LATENESS_FILE, PAGES_FILE, BUSY_FILE = "lateness.json", "pages.json", "hosts-busy.json"
USER_JOBS = ("browse", "chat", "video", "upload")

# With 48 clients this keeps about ten cores busy. More would overload the lab itself.
_USERS_PER_CLIENT = 2
VISITS_PER_CLIENT = 1.25  # a second
WARM_UP_SECONDS = 15
BROWSERS_START_SECONDS = 180  # at most
_STEP_SECONDS = 5


def start_load(lab: Lab, seconds: float) -> None:
    """The users begin once every visitor is under way, since browsers first open their tabs."""
    traffic.start_ordinary(lab, VISITS_PER_CLIENT * len(lab.plan.clients), lab.plan.seed)
    for client in lab.plan.clients:
        lab.wait_for(client, ordinary.JOB, partial(traffic.visits_made, lab, client.name),
                     BROWSERS_START_SECONDS)
    start_users(lab, seconds)


def start_users(lab: Lab, seconds: float, generation: int = 0) -> None:
    """Every client browses, chats and uploads, and every fourth also watches a video."""
    for index, client in enumerate(lab.plan.clients, lab.plan.options.first_client):
        common = ["--proxy", station.PROXY, "--seed", lab.plan.seed + generation,
                  "--seconds", seconds, "--user", index * _USERS_PER_CLIENT]
        acts: dict[str, list[object]] = {"browse": ["--users", _USERS_PER_CLIENT], "chat": []}
        if index % 4 == index // 4 % 4:
            acts["video"] = []
        for act, more in acts.items():
            lab.spawn(client, act, [traffic.LAB_WEB, act, *common, *more])
        lab.spawn(client, "upload", [
            "timeout", seconds, "sh", "-c", 'sleep "$0"; while true; do "$@"; sleep 30; done',
            index % 30, traffic.LAB_WEB, "upload", "--proxy", station.PROXY, "--bytes", 10**6])


def pages(lab: Lab, client: Host) -> list[tuple[int, float]]:
    """When each of its users' pages began, and the seconds that it took."""
    return [(page["start_ns"], page["seconds"] if page["ok"] else math.inf)
            for page in rows(lab.log(client, "browse"))]


def pairs_so_far(lab: Lab, outcome: str, since_ns: int) -> Counter[str]:
    """For each decoy, the proxy's flows that an ordinary one of the same client can balance."""
    names = {address: decoy.name for decoy in lab.plan.decoys for address in decoy.addresses}
    ordinary = Counter((client.addresses[0], visit["decoy"]) for client in lab.plan.clients
                       for visit in traffic.visits_made(lab, client.name)
                       if visit["start_ns"] > since_ns)
    proxied = Counter((flow.client_ip, names[flow.decoy_ip])
                      for flow, ends in labels.client_flows(lab).items()
                      for end in ends if end.start_ns > since_ns and end.outcome == outcome)
    pairs = Counter(dict.fromkeys(names.values(), 0))
    pairs.update(decoy for _, decoy in (ordinary & proxied).elements())
    return pairs


def core_ticks(stat: str, cores: list[int]) -> Counter[str]:
    """From the text of /proc/stat. Time that a hypervisor withheld is not idle."""
    names = {f"cpu{core}" for core in cores}
    ticks = [list(map(int, row[1:9])) for row in map(str.split, stat.splitlines())
             if row[0] in names]
    return Counter(all=sum(sum(row) for row in ticks),
                   idle=sum(row[3] + row[4] for row in ticks))


def _hosts_ticks() -> Counter[str]:
    return core_ticks(Path("/proc/stat").read_text(), cores_of("client"))


def record(lab: Lab, folder: Path, seconds: float, enough: Callable[[Counter[str]], bool],
           outcome: str = "refracted", wait: Callable[[float], None] = time.sleep,
           keep_capture: bool = False) -> None:
    """Captures until there are enough pairs or the time is up. `wait` passes the time."""
    with (capture.capturing(lab, folder, gentle=True) if keep_capture
          else capture.tabulating(lab, folder)):
        before = {fabric: links.ask(lab, fabric) for fabric in (INTERNET, BACKPLANE)}
        ticks_before = _hosts_ticks()
        since, end = time.time_ns(), time.monotonic() + seconds
        while time.monotonic() < end:
            wait(_STEP_SECONDS)
            pairs = pairs_so_far(lab, outcome, since)
            if sys.stderr.isatty():
                print("pairs of flows:", dict(pairs), end="\r", file=sys.stderr)
            if enough(pairs):
                break
        ticks = _hosts_ticks() - ticks_before
        (folder / BUSY_FILE).write_text(json.dumps(100 - 100 * ticks["idle"] / ticks["all"]))
        (folder / LATENESS_FILE).write_text(json.dumps({
            fabric: {name: links.ask(lab, fabric)[name] - counted[name]
                     for name in ("frames", "overdue", "missed")}
            for fabric, counted in before.items()}))
        (folder / PAGES_FILE).write_text(json.dumps([
            seconds for client in lab.plan.clients
            for start_ns, seconds in pages(lab, client) if start_ns > since]))
