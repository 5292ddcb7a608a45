"""Probes a running lab's flows, and sorts the reactions by what each flow really was."""

import json
import os
import shutil
import signal
import sys
import time
from collections import Counter, defaultdict
from dataclasses import dataclass, field, replace
from pathlib import Path

from scipy.stats import fisher_exact

from lab import labels, profiles, session, station, traffic
from lab.pcap import FlowKey
from lab.plan import Options
from lab.probes.catalogue import RECORD_PROBES, SILENCE_PROBES, SILENCE_SECONDS
from lab.probes.handshake import HANDSHAKE_PROBES
from lab.runtime import ROOT, Lab, in_parallel, lab_name, wait_until

# About a hundred reactions are compared, so one run in a hundred raises a false alarm.
_SIGNIFICANCE = 1e-4
_VISITS_PER_CLIENT = 3  # a second
_FLOWS_END_WITHIN_SECONDS = 8
_LONGEST_OVERTIME_SECONDS = 120
# A server notices an altered hello itself if it asks for a second one, or is offered a ticket.
_PROBES_OF_THE_PROGRAM = {*RECORD_PROBES, *SILENCE_PROBES, "altered hello", "altered session id"}


@dataclass
class Reactions:
    ordinary: Counter[str] = field(default_factory=Counter)
    refracted: Counter[str] = field(default_factory=Counter)

    @property
    def samples(self) -> int:
        """Of the class that has fewer."""
        return min(self.ordinary.total(), self.refracted.total())

    def differ(self) -> bool:
        classes = (self.ordinary, self.refracted)
        if self.samples >= 3 and not self.ordinary.keys() & self.refracted.keys():
            return True
        tables = ([[each[reaction], each.total() - each[reaction]] for each in classes]
                  for reaction in self.ordinary | self.refracted)
        return any(fisher_exact(table)[1] < _SIGNIFICANCE for table in tables)


def comparison(probe: str, decoy: str) -> str:
    """The classes favour different decoys, so each server's program is compared with itself."""
    return f"{probe} ({decoy})" if probe in _PROBES_OF_THE_PROGRAM else probe


def _job(client: str) -> str:
    return f"probes-{client}"


def _start_middleboxes(lab: Lab, probes: list[str]) -> None:
    censor = lab.plan.censor
    for client in lab.plan.clients:
        lab.spawn(censor, _job(client.name), [
            sys.executable, "-m", "lab.probes.middlebox", client.name, client.addresses[0],
            *probes], {"PYTHONPATH": str(ROOT)})
    for client in lab.plan.clients:
        lab.wait_for(censor, _job(client.name), lab.log(censor, _job(client.name)).read_text)
    lab.output(censor, ["nft", "-f", "-"], """
        table inet probes {
            chain forward { type filter hook forward priority filter; meta l4proto tcp drop; }
        }
    """)


def probed_profiles(options: Options, folder: Path) -> dict[str, Path]:
    """Copies of the lab's profiles, probed for long enough to find the servers' timers."""
    paths = {name: Path(shutil.copy(path, folder / f"{name}.profile"))
             for name, path in profiles.learned(lab_name(), options).items()}
    with session.running("limits", replace(options, product=False, clients=1)) as lab:
        profiles.probe(lab, paths, SILENCE_SECONDS)
    return paths


def browse(lab: Lab, seconds: float) -> None:
    for user, client in enumerate(lab.plan.clients if lab.plan.options.product else []):
        lab.spawn(client, "browse", [traffic.LAB_WEB, "browse", "--proxy", station.PROXY, "--user",
                                     user, "--seconds", seconds, "--reading", 0, 1])


def _end_middleboxes(lab: Lab) -> None:
    censor, jobs = lab.plan.censor, [_job(client.name) for client in lab.plan.clients]
    for job in jobs:
        lab.check_running(censor, job)
        if pid := lab.pid(censor, job):
            os.kill(pid, signal.SIGUSR1)
    wait_until(lambda: not any(lab.pid(censor, job) for job in jobs), "the probes to end",
               SILENCE_SECONDS + 60)
    lab.output(censor, "nft delete table inet probes".split())


def _await_samples(lab: Lab, probes: int, least: int) -> None:
    def has_enough() -> bool:
        time.sleep(0.5)
        return sum(each.samples >= least for each in _sort(lab).values()) >= probes

    wait_until(has_enough, f"{least} samples of each probe", _LONGEST_OVERTIME_SECONDS)


def run(lab: Lab, probes: list[str], seconds: float, least: int = 0,
        wind_down: float = _FLOWS_END_WITHIN_SECONDS) -> dict[str, Reactions]:
    """Keyed by the probe's name, and by the decoy's too where the server's program reacts.

    Probes are drawn at random, so it goes on until each has met `least` flows of either class.
    """
    _start_middleboxes(lab, probes)
    traffic.start_ordinary(lab, _VISITS_PER_CLIENT * len(lab.plan.clients), lab.plan.seed)
    browse(lab, seconds + _LONGEST_OVERTIME_SECONDS * bool(least))
    time.sleep(seconds)
    if least:
        _await_samples(lab, len(set(probes)), least)
    _end_middleboxes(lab)
    in_parallel(lambda client: lab.stop(client, "browse"), lab.plan.clients)
    traffic.stop_ordinary(lab)
    time.sleep(wind_down)
    return _sort(lab)


def _sort(lab: Lab) -> dict[str, Reactions]:
    """A flow counts only if the visitor or the proxy has owned up to it."""
    outcomes = {flow: ends[-1].outcome for flow, ends in labels.client_flows(lab).items()}
    decoys = {address: decoy.name for decoy in lab.plan.decoys for address in decoy.addresses}
    found: dict[str, Reactions] = defaultdict(Reactions)
    for client in lab.plan.clients:
        ordinary = {visit.get("client_port") for visit in traffic.visits_made(lab, client.name)}
        for line in lab.log(lab.plan.censor, _job(client.name)).read_text().split("\n")[1:-1]:
            result = json.loads(line)
            flow = FlowKey(*result["flow"])
            name = comparison(result["probe"], decoys[flow.decoy_ip])
            # Meddling with a handshake keeps a tagged flow plain, and a visit from being logged.
            early = result["probe"] in HANDSHAKE_PROBES
            # A visitor that is cut off outlasts the run, and a proxy does not.
            silent = result["probe"] in SILENCE_PROBES
            if outcomes.get(flow) == "refracted" or (early and flow in outcomes):
                found[name].refracted[result["reaction"]] += 1
            elif (early or silent or flow.client_port in ordinary) and flow not in outcomes:
                found[name].ordinary[result["reaction"]] += 1
    return dict(sorted(found.items()))
