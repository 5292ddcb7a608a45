"""Profiles of decoys that are in service, as an operator would capture them.

A profile holds the load of the machines that were captured. So these come from an earlier lab with
the same users and cores as the one that is judged, and with other links, routes and visits.
"""

import os
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

from lab import session, station, traffic
from lab.capture import Recorder
from lab.classifier import pools, scripts, trial
from lab.network import server_name
from lab.plan import Options
from lab.runtime import Lab, in_parallel, wait_until

_OTHER_SEED = 1_000_003
# The earlier lab's own profiles need only keep its users going.
_FIRST_VISITS = 120
# In seconds. Some browsers are also ready before others, and so end before them.
_TO_START_CAPTURES = 15
_LONGEST_VISIT_AND_LEARNING_SECONDS = 120


def paths(folder: Path, options: Options) -> dict[str, Path]:
    return {decoy: folder / f"{decoy}.profile" for decoy in options.decoys}


def _cores_of_relays(lab: Lab) -> set[int]:
    return os.sched_getaffinity(lab.pid(lab.plan.relays[0], station.JOB) or 0)


def _record(lab: Lab, folder: Path, seconds: float) -> None:
    """Captures at both ends, so that each side's own gaps are free of the links' jitter."""
    plan = lab.plan
    visits = round((trial.WARM_UP_SECONDS + seconds) * trial.VISITS_PER_CLIENT)
    keys = {host: folder / f"{host.name}.keys" for host in plan.clients}
    with ThreadPoolExecutor(len(plan.clients)) as threads:
        visitors = threads.map(lambda host: traffic.record_visits(
            lab, host.name, list(plan.options.decoys), visits, plan.seed,
            keys[host], trial.VISITS_PER_CLIENT), plan.clients)
        wait_until(lambda: all(path.exists() and path.stat().st_size for path in keys.values()),
                   "every visitor's first handshake", trial.BROWSERS_START_SECONDS)
        # A browser that is starting is slower than it will ever be again.
        time.sleep(trial.WARM_UP_SECONDS)
        recorders = in_parallel(lambda host: Recorder(
            lab, host, folder / f"{host.name}.pcap", only="tcp port 443", buffer_mb=32, gentle=True
        ), [*plan.decoys, *plan.clients])
        # The lab that is judged has no such load on its hosts, and these relays' times go nowhere.
        for recorder in recorders:
            os.sched_setaffinity(recorder.pid, _cores_of_relays(lab))
        list(visitors)
    in_parallel(Recorder.stop, recorders, threads=len(recorders))


def learn(folder: Path, options: Options, recordings: int, keep_captures: bool) -> None:
    """Leaves each decoy's listed profile and batches, with at most so many `recordings` in all."""
    sizes = pools.sizes(recordings)
    rate = options.clients * trial.VISITS_PER_CLIENT / len(options.decoys)
    # Visits come by chance.
    seconds = (sum(sizes) + 3 * sum(sizes) ** 0.5) / rate + _TO_START_CAPTURES
    print(f"Recording {seconds:.0f} s of ordinary visits in an earlier lab.", file=sys.stderr)
    folder = folder.absolute()
    captures = folder / "captures"
    shutil.rmtree(folder, ignore_errors=True)
    captures.mkdir(parents=True)
    earlier = replace(options, seed=options.seed + _OTHER_SEED, visits=_FIRST_VISITS)
    with session.running("earlier", earlier) as lab:
        trial.start_users(lab, trial.BROWSERS_START_SECONDS + trial.WARM_UP_SECONDS + seconds
                          + _LONGEST_VISIT_AND_LEARNING_SECONDS)
        _record(lab, captures, seconds)
        keys = captures / "keys"
        keys.write_text("".join(path.read_text() for path in captures.glob("*.keys")))
        # On a client's cores and while the users go on: the learner notes how fast those are.
        in_parallel(lambda decoy: lab.output(lab.plan.clients[0], [
            scripts.PROGRAM, "learn", folder / decoy.name, keys, server_name(decoy),
            "--captures", *(captures / f"{host.name}.pcap" for host in (decoy, *lab.plan.clients)),
            "--sizes", *sizes]), lab.plan.decoys)
    for decoy, listed in paths(folder, options).items():
        (folder / f"{decoy}.0.profile").rename(listed)
    if not keep_captures:
        shutil.rmtree(captures)
