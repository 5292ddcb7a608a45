"""Real visits to the decoys, recorded once and decrypted, to judge scripts against with no lab.

A folder has DECOY.jsonl, and the captures and keys that it came from.
"""

import json
import math
import random
import subprocess
from contextlib import contextmanager
from pathlib import Path
from typing import Iterator

from lab import lifecycle, traffic
from lab.capture import Recorder
from lab.classifier import scripts
from lab.plan import Options
from lab.runtime import BIN, Lab, in_parallel, lab_name, run

_CLIENTS = {"libcurl": 16, "chromium": 6}


@contextmanager
def _capturing(stems: dict[str, Path], seed: int, persona: str) -> Iterator[Lab]:
    """Captures at each decoy. Clients log their secrets in the lab's folder, as *.keys."""
    name = f"{lab_name()}-corpus"
    with lifecycle.cleaned_up(name):
        lab = lifecycle.start_network(name, Options(
            clients=_CLIENTS[persona], seed=seed, decoys=tuple(stems), persona=persona,
            product=False))
        recorders = [Recorder(lab, decoy, stem.with_suffix(".pcap"), only="tcp port 443",
                              buffer_mb=256, gentle=True) for decoy, stem in stems.items()]
        yield lab
        in_parallel(Recorder.stop, recorders)
        keys = "".join(path.read_text() for path in lab.dir.glob("*.keys"))
    for decoy, stem in stems.items():
        stem.with_suffix(".keys").write_text(keys)
        # The connections that it could not read are counted on stderr.
        stem.with_suffix(".jsonl").write_bytes(subprocess.check_output([
            scripts.PROGRAM, "real", stem.with_suffix(".pcap"), stem.with_suffix(".keys"),
            f"{decoy}.example"]))


def record(folder: Path, decoys: list[str], visits: int, rate: float, seed: int,
           persona: str) -> None:
    """About `visits` to each decoy, at `rate` a second to each."""
    # The learner misreads a client from afar, so each has a capture of its own too.
    near = folder / f"clients-{'-'.join(decoys)}"
    near.mkdir(parents=True, exist_ok=True)
    with _capturing({decoy: folder / decoy for decoy in decoys}, seed, persona) as lab:
        each = len(decoys) / len(lab.plan.clients)
        recorders = in_parallel(lambda host: Recorder(
            lab, host, near / f"{host.name}.pcap", gentle=True), lab.plan.clients)
        in_parallel(lambda host: traffic.record_visits(
            lab, host.name, decoys, math.ceil(visits * each), seed,
            lab.dir / f"{host.name}.keys", rate * each), lab.plan.clients)
        in_parallel(Recorder.stop, recorders)


def visits_to(folder: Path, decoy: str) -> list[str]:
    """In a fixed random order, each a line as `lab-scripts real` prints it."""
    lines = (folder / f"{decoy}.jsonl").read_text().splitlines()
    random.Random(0).shuffle(lines)
    return lines


def profile_of(folder: Path, decoy: str, visits: list[str], batch: int = 0) -> Path:
    """The product's own profile of just these visits, since it gets no other's keys.

    It is kept until the capture or refractctl changes, and for good if the capture is deleted.
    Profiles of one size need a `batch` number each.
    """
    profile = folder / f"{decoy}-{len(visits)}{f'-{batch}' if batch else ''}.profile"
    capture, learner = folder / f"{decoy}.pcap", BIN / "refractctl"
    if not profile.exists() or (capture.exists() and profile.stat().st_mtime < max(
            each.stat().st_mtime for each in (capture, learner))):
        wanted = {json.loads(line)["random"] for line in visits}
        keys = profile.with_suffix(".keys")
        with capture.with_suffix(".keys").open() as every:
            keys.write_text("".join(line for line in every if line.split()[1] in wanted))
        run([learner, "profile", "learn", "--keylog", keys, "--host", f"{decoy}.example",
             "--out", profile, "--capture", capture, *folder.glob(f"clients*-{decoy}*/*.pcap")])
    return profile
