"""Counts for the decoys' profiles, from visits that are never scored.

The log is of visits that the lab's visitor plans with a seed of its own. None of them is made, so
it stands for a busy site's access log without the hours that it would take to fill one.
"""

import json
import random
import shutil
import sys
import zlib
from pathlib import Path

from lab import lifecycle
from lab.classifier import scripts
from lab.errors import LabError
from lab.network import server_name
from lab.plan import Host, Options
from lab.runtime import PROGRAMS, Lab, in_parallel, lab_name, run
from lab.traffic import readers
from lab.traffic.assets import LAB_WEB, document_root
from lab.traffic.sites import ALL, SURVEYED

# A day of a site that has a visitor each second.
VISITS = 100_000


def _requests(decoy: str, visits: int, seed: int) -> list[str]:
    """Of a surveyed site only the pages, since no plan knows what a browser loads for them."""
    if readers.has_readers(decoy):
        dice = random.Random(seed)
        return [page for _ in range(visits) for page in readers.draw_pages(decoy, dice)]
    plans = run([LAB_WEB, "plan", "--decoy", decoy, "--visits", visits, "--rate", visits,
                 "--seed", seed])
    return [request["path"] for plan in plans.splitlines()
            for stage in json.loads(plan)["stages"] for request in stage["requests"]]


def write_log(path: Path, decoy: str, visits: int, seed: int) -> None:
    """In the combined format. The sizes are left out, since the product measures them."""
    with path.open("w") as log:
        log.writelines(f'192.0.2.1 - - [01/Jan/2027:00:00:00 +0000] "GET {target} HTTP/2.0" 200 -'
                       ' "-" "Mozilla/5.0"\n'
                       for target in _requests(decoy, visits, zlib.crc32(f"{seed} log".encode())))


def _has_log(decoy: str) -> bool:
    return ALL[decoy].static and not ALL[decoy].embedded


def write_public(path: Path, decoy: str, types: str = "*") -> None:
    """The lab's visitors draw their paths by lot, and no page names them."""
    root = document_root(ALL[decoy]).resolve()
    path.write_text("".join(f"/{file.relative_to(root)}\n" for file in root.rglob(types)
                            if file.is_file() and " " not in str(file)))


def count(lab: Lab, decoy: Host, profile: Path, source: list[object]) -> str:
    """`source` names a log or a tally. Returns what refractctl said."""
    public = lab.dir / f"{decoy.name}.public"
    public.touch()
    if not lab.plan.options.surveyed:
        write_public(public, decoy.name, "*.html" if decoy.name == "docs" else "*")
    return lab.output(lab.plan.operator, [
        PROGRAMS / "refractctl", "profile", "count", profile.absolute(), *source, "--pause", 0,
        "--public", public, "--address", *decoy.addresses])


def count_from_logs(profiles: dict[str, Path], visits: int, seed: int) -> None:
    """Changes the profiles of those decoys that are sites of files, in a lab of its own."""
    def count_one(decoy: Host) -> None:
        log = lab.dir / f"{decoy.name}.access.log"
        write_log(log, decoy.name, visits, seed)
        try:
            said = count(lab, decoy, profiles[decoy.name], ["--log", log])
        except LabError as error:
            if "would gain" not in str(error):
                raise
            said = "No visit would gain, so it is remixed as before.\n"
        print(f"Counted {visits} visits to {server_name(decoy)}.\n{said}", file=sys.stderr)

    name = f"{lab_name()[:32]}-count"
    if decoys := tuple(decoy for decoy in profiles if _has_log(decoy) and visits):
        with lifecycle.cleaned_up(name):
            lab = lifecycle.start_network(name, Options(
                clients=1, seed=seed, decoys=decoys, surveyed=decoys[0] in SURVEYED, product=False))
            in_parallel(count_one, lab.plan.decoys)


def copies(folder: Path, listed: dict[str, Path], batches: dict[str, list[Path]], visits: int,
           seed: int) -> tuple[dict[str, Path], dict[str, list[Path]]]:
    """Named as the censor needs them, and with the counts of so many visits, if any."""
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    folder = folder.absolute()
    listed = {decoy: Path(shutil.copy(path, folder / f"{decoy}.profile"))
              for decoy, path in listed.items()}
    batches = {decoy: [Path(shutil.copy(path, folder)) for path in paths]
               for decoy, paths in batches.items()}
    count_from_logs(listed, visits, seed)
    in_parallel(run, [[scripts.PROGRAM, "vouch", path, "--counted", listed[decoy]]
                      for decoy in listed if _has_log(decoy) for path in batches[decoy]])
    return listed, batches
