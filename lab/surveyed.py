"""The profiles of the --surveyed sites, which come from `refractctl decoy survey` alone.

The survey's folder is kept. Delete it to see what a change to the survey does.
"""

import shutil
import sys
import tomllib
from pathlib import Path

from lab import lifecycle, network
from lab.errors import LabError
from lab.plan import Options
from lab.runtime import CACHE, PROGRAMS, in_parallel, locked
from lab.traffic import lasting
from lab.traffic.sites import ALL, LASTING

# Only the waits are shorter than the survey's defaults.
_WAITS = ["--pause", 0.1, "--seconds", 1]
# In seconds, as with the survey's default pause.
LONGEST_STAY = 300


def _survey(lab_name: str, options: Options, names: list[str], folder: Path) -> None:
    print(f"Surveying {', '.join(names)}. This happens once.", file=sys.stderr)
    with lifecycle.cleaned_up(lab_name):
        lab = lifecycle.start_network(lab_name, Options(clients=1, seed=-1, decoys=options.decoys,
                                                        surveyed=True, lasting=options.lasting,
                                                        product=False))
        # No name server answers the operator.
        (network.ETC / lab.namespace(lab.plan.operator) / "nsswitch.conf").write_text(
            "passwd: files\nhosts: files\n")

        def ctl(*words: object) -> None:
            lab.run("operator", [PROGRAMS / "refractctl", *words], cwd=folder, stdout=sys.stderr)

        if not folder.exists():
            folder.mkdir()
            ctl("init")
        shutil.copy(lab.ca_file, folder / "ca.pem")
        ctl("set", "station", "roots", "ca.pem")
        visits = ["--visits", options.visits] if options.visits else []
        # Each consent needs a survey of its own.
        surveys = [[ALL[name].server_name, "--stay", LONGEST_STAY,
                    *lasting.consent_of(name)] for name in names if name in LASTING]
        if pages := [ALL[name].server_name for name in names if name not in LASTING]:
            surveys.append([*pages])
        in_parallel(lambda words: ctl("decoy", "survey", *words, *_WAITS, *visits), surveys)


def _listed(folder: Path) -> dict[str, Path]:
    fleet = tomllib.loads((folder / "fleet.toml").read_text()) if folder.exists() else {}
    return {decoy["name"].removesuffix(".example"): folder / decoy["profile"]
            for decoy in fleet.get("decoy", [])}


def profiles(lab_name: str, options: Options) -> dict[str, Path]:
    folder = CACHE / f"surveyed-{options.visits}"
    with locked(folder.with_suffix(".lock")):
        if names := [name for name in options.decoys
                     if name not in _listed(folder) and not ALL[name].embedded
                     and not (folder / f"{name}.surveyed").exists()]:
            _survey(f"{lab_name[:32]}-survey", options, names, folder)
            # One that was refused would be again, in a lab that takes a minute to start.
            for name in LASTING.keys() & names:
                (folder / f"{name}.surveyed").touch()
        listed = _listed(folder)
    # A lasting site that the survey cannot use is up all the same, and the station goes without it.
    if missing := [name for name in options.decoys if name not in {*listed, *LASTING}]:
        raise LabError(f"the survey in {folder} has not listed {', '.join(missing)}")
    return {name: listed[name] for name in options.decoys if name in listed}
