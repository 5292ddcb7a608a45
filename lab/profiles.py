"""Decoy profiles, which refractctl learns from ordinary visits made in a lab of their own.

Recordings are kept until the visitor or the servers change, and profiles until refractctl does.
The decoys' profiles are also probed, with so short a wait that their timers stay the defaults.
"""

import hashlib
import math
import shutil
import sys
import zlib
from dataclasses import replace
from pathlib import Path
from typing import Iterable

from lab import lifecycle, surveyed, traffic
from lab.capture import Recorder
from lab.network import server_name
from lab.plan import Host, Options, Plan
from lab.runtime import CACHE, CORES, PRODUCT, PROGRAMS, ROOT, Argv, Lab, in_parallel, locked, run

# No lab that is measured uses this seed, so none meets the visits or the links that were learned.
SEED = -1
# From each client to each decoy: slow enough that visits seldom queue behind each other.
_VISITS_PER_SECOND = 0.7
# To each decoy in all: as much as the visitors of a measured lab make.
_MOST_VISITS_PER_SECOND = 14
_CATALOGUE_VISITS = 64
_PROBE_SECONDS = 1
_HEAD_SIZE = 21  # of a stored profile
_CLIENTS_PER_CORE = 5
_VISITS_PER_CLIENT, _MOST_CLIENTS, _MOST_BROWSING_CLIENTS = 6, 48, 4
# They end with the lab.
_SPINNER, _SPINNERS_PER_CORE = ["timeout", 900, "sh", "-c", "while :; do :; done"], 4


def visits_for(options: Options) -> int:
    """A censor can tell a small sample from the real thing, but only given many clients' flows."""
    return options.visits or (3000 if options.clients >= 16 else 120)


def _digest(paths: Iterable[Path]) -> str:
    return hashlib.sha256(b"".join(path.read_bytes() for path in sorted(paths))).hexdigest()[:12]


def _record_decoy(lab: Lab, decoy: Host, sites: list[Host], visits: int, folder: Path) -> None:
    """Captures at both ends, so that each side's own gaps are free of the links' jitter."""
    clients = lab.plan.clients
    draft = folder.with_suffix(".draft")
    shutil.rmtree(draft, ignore_errors=True)
    draft.mkdir(parents=True)
    only = " or ".join(f"host {address}" for site in sites for address in site.addresses)
    recorders = in_parallel(lambda host: Recorder(
        lab, host, draft / f"{host.name}.pcap", only=only, buffer_mb=64 if host == decoy else 8,
        gentle=True), [decoy, *clients])
    each = math.ceil(visits * len(sites) / len(clients))
    rate = min(_VISITS_PER_SECOND, _MOST_VISITS_PER_SECOND / len(clients))
    in_parallel(lambda host: traffic.record_visits(
        lab, host.name, [site.name for site in sites], each, SEED, draft / f"{host.name}.keys", rate
    ), clients, threads=len(clients))
    in_parallel(Recorder.stop, recorders, threads=len(recorders))
    draft.rename(folder)


def _record(name: str, wanted: Options, visits: int, folder: Path) -> None:
    """The decoys; or, if there is a catalogue, the further sites on each."""
    what = f"{wanted.catalogue} sites" if wanted.catalogue else ", ".join(wanted.decoys)
    print(f"Recording {visits} ordinary visits to each of {what}, to learn their profiles."
          " This happens once.", file=sys.stderr)
    most = _MOST_BROWSING_CLIENTS if wanted.persona == "chromium" else _MOST_CLIENTS
    in_all = visits * max(1, wanted.catalogue // len(wanted.decoys) - 1)
    # An overloaded machine would put its own delays into the visits.
    clients = min(most, _CLIENTS_PER_CORE * CORES, math.ceil(in_all / _VISITS_PER_CLIENT))
    options = Options(clients=clients, seed=SEED, decoys=wanted.decoys, product=False,
                      catalogue=wanted.catalogue, get_only=wanted.get_only, bbr=wanted.bbr,
                      persona=wanted.persona, apart=clients >= 16 and not wanted.busy_profiles)
    with lifecycle.cleaned_up(f"{name[:32]}-learn"):
        lab = lifecycle.start_network(f"{name[:32]}-learn", options)
        for index in range(_SPINNERS_PER_CORE * CORES * wanted.busy_profiles):
            lab.spawn(lab.plan.abroad, f"spinner{index}", _SPINNER)
        sites = {decoy: lab.plan.sites_on(decoy) if options.catalogue else [decoy]
                 for decoy in lab.plan.decoys}
        in_parallel(lambda host: _record_decoy(lab, host, sites[host], visits, folder / host.name),
                    [decoy for decoy in sites if sites[decoy]])


def learning(site: Host, captures: Iterable[Path], key_logs: Iterable[Path], profile: Path) -> Argv:
    command: list[object] = [PROGRAMS / "refractctl", "profile", "learn"]
    for flag, paths in (("--capture", captures), ("--keylog", key_logs)):
        command += [word for path in sorted(paths) for word in (flag, path)]
    return [*command, "--host", server_name(site), "--out", profile]


def _kept(site: Host, recording: Path, version: str) -> Path:
    """The profile that this version of refractctl learns from the recording."""
    # Another checkout's lab may run at the same time, so neither takes the other's for stale.
    name = site.name if PRODUCT == ROOT else f"other.{site.name}"
    profile = recording / f"{name}-{version}.profile"
    if not profile.exists():
        draft = profile.with_suffix(".draft")
        run(["unshare", "--net",
             *learning(site, recording.glob("*.pcap"), recording.glob("*.keys"), draft)])
        for stale in recording.glob(f"{name}-*.profile"):
            stale.unlink()
        draft.rename(profile)
    return profile


def probe(lab: Lab, profiles: dict[str, Path], seconds: int) -> None:
    """Adds to each decoy's profile what the lab's server does with odd records and silence."""
    def probe_one(decoy: Host) -> None:
        # The lab's visitors draw their paths by lot, and no page names them.
        public, profile = lab.dir / f"{decoy.name}.paths", profiles[decoy.name]
        public.write_text(run([PROGRAMS / "refractctl", "profile", "show", profile, "--paths"]))
        lab.output("client0", [PROGRAMS / "refractctl", "profile", "probe", profile, "--public",
                               public, "--address", decoy.ipv4, "--seconds", seconds])

    in_parallel(probe_one, lab.plan.decoys)


def _probed(lab_name: str, options: Options, unprobed: dict[str, Path]) -> dict[str, Path]:
    paths = {name: path.with_suffix(".probed.profile") for name, path in unprobed.items()}
    if drafts := {name: Path(shutil.copy(unprobed[name], path.with_suffix(".draft")))
                  for name, path in paths.items() if not path.exists()}:
        with lifecycle.cleaned_up(f"{lab_name[:32]}-probe"):
            probe(lifecycle.start_network(f"{lab_name[:32]}-probe", Options(
                clients=1, seed=SEED, decoys=tuple(drafts), get_only=options.get_only,
                bbr=options.bbr, product=False)), drafts, _PROBE_SECONDS)
    for name, draft in drafts.items():
        draft.rename(paths[name])
    return paths


def _renamed(profile: Path, twin: Host, site: Host) -> Path:
    """A site's profile, from that of its twin, whose name is as long."""
    copy = profile.with_name(profile.name.replace(twin.name, site.name))
    if not copy.exists():
        head, packed = profile.read_bytes()[:_HEAD_SIZE], profile.read_bytes()[_HEAD_SIZE:]
        body = zlib.decompress(packed).replace(twin.name.encode(), site.name.encode())
        copy.write_bytes(head + zlib.compress(body))
    return copy


def _of_catalogue(lab_name: str, plan: Plan, cache: Path, version: str) -> dict[str, Path]:
    further = plan.sites[len(plan.decoys):]
    twins = list(dict.fromkeys(map(plan.twin, further)))
    options = replace(plan.options, catalogue=len(plan.decoys) + len(twins))
    folder = cache / "-".join((*options.decoys, str(options.catalogue)))
    if not all((folder / twin.machine).exists() for twin in twins):
        shutil.rmtree(folder, ignore_errors=True)
        _record(lab_name, options, min(visits_for(options), _CATALOGUE_VISITS), folder)
    paths = dict(zip(twins, in_parallel(lambda twin: _kept(twin, folder / twin.machine, version),
                                        twins, threads=CORES)))
    return {site.name: _renamed(paths[plan.twin(site)], plan.twin(site), site) for site in further}


def learned(lab_name: str, options: Options) -> dict[str, Path]:
    """Each site's profile file."""
    # An operator records on Linux, whatever its users have.
    options = replace(options, systems=Options.systems)
    if options.surveyed:
        return surveyed.profiles(lab_name, options)
    sources = [*ROOT.glob("lab/web/*pp"), *ROOT.glob("lab/traffic/templates/*"),
               ROOT / "lab/traffic/assets.py"]
    visits, traffic_version = visits_for(options), _digest(sources)
    kind = "chromium-visits" if options.persona == "chromium" else "visits"
    kind = f"busy-{kind}" if options.busy_profiles else kind
    kind = f"get-only-{kind}" if options.get_only else kind
    kind = f"bbr-{kind}" if options.bbr else kind
    folder = CACHE / kind / f"{visits}-{traffic_version}"
    plan = Plan(options)
    with locked(folder.with_name(f"{visits}.lock")):
        for stale in set(folder.parent.glob(f"{visits}-*")) - {folder}:
            shutil.rmtree(stale)
        if missing := tuple(name for name in options.decoys if not (folder / name).exists()):
            _record(lab_name, replace(options, decoys=missing, catalogue=0), visits, folder)
        version = _digest([PROGRAMS / "refractctl"])
        paths = in_parallel(lambda decoy: _kept(decoy, folder / decoy.name, version), plan.decoys)
        probed = _probed(lab_name, options, dict(zip(options.decoys, paths)))
        return probed | _of_catalogue(lab_name, plan, folder, version)
