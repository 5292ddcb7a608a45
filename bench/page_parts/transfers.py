"""Large transfers, with and without a window of their own, and video."""

import math
import os
import shutil
import statistics
import time
from pathlib import Path
from typing import Callable

from bench import users
from bench.page_parts.beds import Trial
from bench.report import Figure
from bench.users import Run, lines, overhead, seconds
from lab import censor
from lab.plan import Host
from lab.runtime import Argv, Lab, in_parallel, run

SSH_PORT, COPIED_BYTES = 8022, 20_000_000


def _load(runs: list[Run]) -> float:
    """The percentage of a core for 20 Mbit/s of useful bytes."""
    seconds_at_20 = sum(run.useful_bytes for run in runs) * 8 / 20e6
    return 100 * sum(run.cpu_seconds for run in runs) / seconds_at_20 if seconds_at_20 else math.inf


def _rates(runs: list[Run]) -> list[float]:
    return [(line["bytes_down"] + line["bytes_up"]) * 8e-6 / seconds(line) for line in lines(runs)]


def _rate(name: str, ours: list[Run], direct: list[Run]) -> Figure:
    return Figure(name, statistics.median(_rates(ours)), "Mbit/s",
                  statistics.median(_rates(direct)), ratio_at_least=0.7)


def _lossless(trial: Trial) -> list[Host]:
    return [client for client in trial.clients if not trial.lab.plan.access(client)[0].loss]


def bulk(trial: Trial) -> list[Figure]:
    lab, clean, figures = trial.lab, _lossless(trial), []
    lossy = [client for client in trial.clients if client not in clean]
    # In GET requests alone, 10 MB would take many minutes.
    upload = 500_000 if trial.bed.get_only else 1_000_000 if trial.bed.surveyed else 10_000_000
    for kind, size, wire in (("download", 50_000_000, 1.3), ("upload", upload, 1.6)):
        activity: Argv = [kind, "--bytes", size, "--timeout", 300]
        # One connection on a lossy link would take minutes, and reaches its rate long before.
        direct = (users.direct(lab, clean, activity)
                  + users.direct(lab, lossy, [kind, "--bytes", size // 5, "--timeout", 300]))
        ours = users.through_proxy(lab, clean + lossy, activity)
        figures += [
            _rate(f"{kind}, median", ours, direct),
            _rate(f"{kind}, median with no loss", ours[:len(clean)], direct[:len(clean)]),
            Figure(f"{kind}, wire per useful byte", overhead(ours), "", overhead(direct),
                   at_most=wire),
        ]
        if kind == "download":
            figures.append(Figure("client at 20 Mbit/s", _load(ours), "% of a core", _load(direct),
                                  at_most=10))
    mine_mb, theirs_mb = (max(run.peak_megabytes for run in runs) for runs in (ours, direct))
    return [*figures, Figure("client's peak memory", mine_mb, "MB", theirs_mb, at_most=50)]


def serve_ssh(lab: Lab, folder: Path) -> str:
    """A repository with one large file, behind a key that is made for this lab.

    Returns ssh's settings for it.
    """
    (folder / "repository").mkdir(parents=True)
    (folder / "repository/file").write_bytes(os.urandom(COPIED_BYTES))
    for words in ("init", "add file", "commit -m file", "repack -ad"):
        run(["git", "-C", folder / "repository", "-c", "user.name=lab", "-c", "user.email=lab",
             *words.split()])
    run(["ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", folder / "key"])
    Path("/run/sshd").mkdir(exist_ok=True)
    origin = lab.plan.origin
    lab.spawn(origin, "sshd", [
        "/usr/sbin/sshd", "-De", "-f", os.devnull, "-p", SSH_PORT, "-h", folder / "key",
        "-o", f"AuthorizedKeysFile={folder}/key.pub", "-o", "StrictModes=no",
        "-o", "AuthenticationMethods=publickey", "-o", "Subsystem=sftp internal-sftp"])
    lab.wait_for(origin, "sshd", lambda: lab.listening(origin, SSH_PORT))
    return (f"Port {SSH_PORT}\nIdentityFile {folder}/key\nStrictHostKeyChecking no\n"
            f"UserKnownHostsFile {os.devnull}\nLogLevel ERROR\n")


def ssh(trial: Trial) -> list[Figure]:
    """Both programs let only 2 MB be under way. Links that lose packets are left out, since those
    and not the window would set the direct rate."""
    lab, folder = trial.lab, trial.lab.dir / "ssh"
    settings = serve_ssh(lab, folder)
    (folder / "direct").write_text(settings)
    (folder / "proxied").write_text(
        settings + "ProxyCommand nc.openbsd -X 5 -x 127.0.0.1:1080 %h %p\n")
    source = f"blocked.example:{folder}/repository"
    programs: dict[str, Callable[[Path, Path], Argv]] = {
        "scp": lambda way, into: ["scp", "-F", way, f"{source}/file", into / "file"],
        "git clone": lambda way, into: ["git", "-c", f"core.sshCommand=ssh -F {way}", "clone", "-q",
                                        source, into]}

    def fetch(program: str, way: str, client: Host) -> Run:
        into = folder / client.name
        into.mkdir()
        wire, began = users.wire_bytes(lab, client), time.monotonic()
        done = lab.run(client, ["timeout", 300, *programs[program](folder / way, into)])
        taken = time.monotonic() - began
        ok = done.returncode == 0 and (
            (into / "file").read_bytes() == (folder / "repository/file").read_bytes())
        shutil.rmtree(into, ignore_errors=True)
        users.wait_for_rest(lab, client)
        return Run([{"ok": ok, "seconds": taken, "bytes_down": COPIED_BYTES, "bytes_up": 0}],
                   users.wire_bytes(lab, client) - wire)

    figures = []
    for program in programs:
        with censor.lifted(lab):
            direct = in_parallel(lambda client: fetch(program, "direct", client), _lossless(trial))
        ours = in_parallel(lambda client: fetch(program, "proxied", client), _lossless(trial))
        figures += [_rate(f"{program}, median with no loss", ours, direct),
                    Figure(f"{program}, wire per useful byte", overhead(ours), "", overhead(direct),
                           at_most=1.3)]
    return figures


def video(trial: Trial) -> list[Figure]:
    lab, clients = trial.lab, trial.clients
    activity: Argv = ["video", "--seconds", 40, "--bitrate", 1_500_000]
    direct = users.direct(lab, clients, activity, at_once=len(clients))
    ours = users.through_proxy(lab, clients, activity)

    def each(runs: list[Run], field: str) -> list[float]:
        return [line[field] if line["ok"] else math.inf for line in lines(runs)]

    mine, theirs = (statistics.median(each(runs, "startup_seconds")) for runs in (ours, direct))
    return [Figure("video, stalls", sum(each(ours, "stalls")), f"in {len(ours)}",
                   sum(each(direct, "stalls")), at_most=0),
            Figure("video, start", mine, "s", theirs),
            Figure("video, wire per useful byte", overhead(ours), "", overhead(direct))]
