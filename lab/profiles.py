"""Decoy profiles, which refractctl learns from ordinary visits made in a lab of their own.

Recordings are kept until the visitor or the servers change, and profiles until refractctl does.
"""

import hashlib
import math
import shutil
import sys
from pathlib import Path
from typing import Iterable

from lab import lifecycle, traffic
from lab.capture import Recorder
from lab.network import server_name
from lab.plan import Host, Options, Plan
from lab.runtime import BIN, CACHE, CORES, ROOT, Lab, in_parallel, locked, run

# No lab that is measured uses this seed, so none meets the visits or the links that were learned.
SEED = -1
# From each client to each decoy: slow enough that visits seldom queue behind each other.
_VISITS_PER_SECOND = 0.7
# To each decoy in all: as much as the visitors of a measured lab make.
_MOST_VISITS_PER_SECOND = 14
_CLIENTS_PER_CORE = 5
_VISITS_PER_CLIENT, _MOST_CLIENTS, _MOST_BROWSING_CLIENTS = 6, 48, 4
# They end with the lab.
_SPINNER, _SPINNERS_PER_CORE = ["timeout", 900, "sh", "-c", "while :; do :; done"], 4


def visits_for(options: Options) -> int:
    """A censor can tell a small sample from the real thing, but only given many clients' flows."""
    return options.visits or (3000 if options.clients >= 16 else 120)


def _digest(paths: Iterable[Path]) -> str:
    return hashlib.sha256(b"".join(path.read_bytes() for path in sorted(paths))).hexdigest()[:12]


def _record_decoy(lab: Lab, decoy: Host, visits: int, folder: Path) -> None:
    """Captures at both ends, so that each side's own gaps are free of the links' jitter."""
    clients = lab.plan.clients
    draft = folder.with_suffix(".draft")
    shutil.rmtree(draft, ignore_errors=True)
    draft.mkdir(parents=True)
    only = " or ".join(f"host {address}" for address in decoy.addresses)
    recorders = in_parallel(lambda host: Recorder(
        lab, host, draft / f"{host.name}.pcap", only=only, buffer_mb=64 if host == decoy else 8,
        gentle=True), [decoy, *clients])
    each = math.ceil(visits / len(clients))
    rate = min(_VISITS_PER_SECOND, _MOST_VISITS_PER_SECOND / len(clients))
    in_parallel(lambda host: traffic.record_visits(
        lab, host.name, decoy.name, each, SEED, draft / f"{host.name}.keys", rate
    ), clients, threads=len(clients))
    in_parallel(Recorder.stop, recorders, threads=len(recorders))
    draft.rename(folder)


def _record(name: str, persona: str, decoys: list[str], visits: int, folder: Path,
            busy: bool) -> None:
    print(f"Recording {visits} ordinary visits to each of {', '.join(decoys)}, to learn their"
          " profiles. This happens once.", file=sys.stderr)
    most = _MOST_BROWSING_CLIENTS if persona == "chromium" else _MOST_CLIENTS
    # An overloaded machine would put its own delays into the visits.
    clients = min(most, _CLIENTS_PER_CORE * CORES, math.ceil(visits / _VISITS_PER_CLIENT))
    options = Options(clients=clients, seed=SEED, decoys=tuple(decoys), product=False,
                      persona=persona, apart=clients >= 16)
    with lifecycle.cleaned_up(name):
        lab = lifecycle.start_network(name, options)
        for index in range(_SPINNERS_PER_CORE * CORES * busy):
            lab.spawn(lab.plan.abroad, f"spinner{index}", _SPINNER)
        in_parallel(lambda decoy: _record_decoy(lab, decoy, visits, folder / decoy.name),
                    lab.plan.decoys)


def _learn(decoy: Host, recording: Path, version: str) -> Path:
    profile = recording / f"{version}.profile"
    if not profile.exists():
        command: list[object] = [BIN / "refractctl", "profile", "learn"]
        for flag, pattern in (("--capture", "*.pcap"), ("--keylog", "*.keys")):
            command += [word for path in sorted(recording.glob(pattern)) for word in (flag, path)]
        draft = recording / "draft"
        run([*command, "--host", server_name(decoy), "--out", draft])
        for stale in recording.glob("*.profile"):
            stale.unlink()
        draft.rename(profile)
    return profile


def learned(lab_name: str, options: Options) -> dict[str, Path]:
    """Each decoy's profile file."""
    sources = [*ROOT.glob("lab/web/*pp"), *ROOT.glob("lab/traffic/templates/*")]
    visits, traffic_version = visits_for(options), _digest(sources)
    kind = "chromium-visits" if options.persona == "chromium" else "visits"
    kind = f"busy-{kind}" if options.busy_profiles else kind
    folder = CACHE / kind / f"{visits}-{traffic_version}"
    with locked(folder.with_name(f"{visits}.lock")):
        for stale in set(folder.parent.glob(f"{visits}-*")) - {folder}:
            shutil.rmtree(stale)
        if missing := [name for name in options.decoys if not (folder / name).exists()]:
            _record(f"{lab_name[:32]}-learn", options.persona, missing, visits, folder,
                    options.busy_profiles)
        version = _digest([BIN / "refractctl"])
        paths = in_parallel(lambda decoy: _learn(decoy, folder / decoy.name, version),
                            Plan(options).decoys)
    return dict(zip(options.decoys, paths))
