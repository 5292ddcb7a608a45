"""Brings the lab's network and servers up, and takes a lab down however its owner ends."""

import json
import os
import shutil
import subprocess
import sys
from contextlib import contextmanager
from dataclasses import asdict
from typing import Iterator

from lab import censor, evidence, links, network, route_log, routers, traffic
from lab.errors import LabError
from lab.plan import Options
from lab.runtime import LABS, ROOT, Lab, in_parallel, lab_dir, locked, run


def start_sites(lab: Lab) -> None:
    origin = lab.plan.origin
    answers = [f"--address=/{network.BLOCKED_NAME}/{address}" for address in origin.addresses]
    lab.spawn(origin, "dns", [
        "dnsmasq", "--keep-in-foreground", "--conf-file=/dev/null", "--pid-file", "--no-resolv",
        "--log-facility=-", "--local=/#/", "--local-ttl=300", *answers,
    ])
    traffic.start_origin(lab)
    decoys = [decoy for decoy in lab.plan.decoys if decoy.name in lab.plan.hosts]
    for decoy in decoys:
        traffic.start_decoy(lab, decoy.name)
    lab.wait_for(origin, "dns", lambda: lab.listening(origin, 53))
    in_parallel(lambda host: lab.wait_for(host, "server", lambda: lab.listening(host, 443)),
                [origin, *decoys])


def check(options: Options) -> None:
    options.check()
    known = traffic.ALL
    for decoy in options.decoys:
        if decoy not in known:
            raise LabError(f"there is no decoy '{decoy}'; there are {', '.join(known)}")
    if os.geteuid() != 0:
        raise LabError("the lab makes network namespaces, so it must run as root")


def make_folder(name: str, options: Options) -> Lab:
    """It replaces any lab of that name, or what is left of one."""
    check(options)
    down(name)
    folder = lab_dir(name)
    for part in ("log", "pid"):
        (folder / part).mkdir(parents=True)
    (folder / "options.json").write_text(json.dumps(asdict(options)))
    lab = Lab(name)
    shutil.copy(traffic.ca_file(), lab.ca_file)
    evidence.begin(lab)
    return lab


def start_network(name: str, options: Options) -> Lab:
    """Everything but the product."""
    lab = make_folder(name, options)
    network.create(lab)
    routers.start(lab)
    links.start(lab)
    if options.routed:
        route_log.start(lab)
    evidence.capture(lab)
    censor.start(lab)
    start_sites(lab)
    return lab


def down(name: str) -> None:
    folder = lab_dir(name)
    try:
        evidence.keep(name)
    finally:
        with locked(LABS / ".lock"):
            network.destroy(name)
            for state in folder.glob("state/*"):
                if state.is_mount():
                    run(["umount", "--lazy", state])
            if folder.exists():
                shutil.rmtree(folder)


@contextmanager
def cleaned_up(name: str) -> Iterator[subprocess.Popen[bytes]]:
    """Takes the lab down after the block, even if this process is killed outright.

    The janitor that it yields does so when its input closes. Killing it keeps the lab.
    """
    lab_dir(name)
    program = "import sys; from lab.lifecycle import down; sys.stdin.read(); down(sys.argv[1])"
    with subprocess.Popen([sys.executable, "-c", program, name], stdin=subprocess.PIPE, cwd=ROOT,
                          start_new_session=True) as janitor:
        try:
            yield janitor
        finally:
            assert janitor.stdin
            janitor.stdin.close()
            janitor.wait()
