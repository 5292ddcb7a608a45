"""A new user of the lab, who has only an invitation."""

import shutil
from pathlib import Path

from lab import fleet, station
from lab.plan import Host
from lab.runtime import Lab, run


def scanned(lab: Lab, name: str, *flags: object) -> str:
    """A new link, as a phone's camera would read it."""
    fleet.refractctl(lab, "invite", "--out", lab.dir / name, *flags)
    return run(["zbarimg", "--quiet", "--raw", "--nodbus", lab.dir / f"{name}.png"]).strip()


def uninstall(lab: Lab, client: Host) -> Path:
    """Returns the state folder, which is gone."""
    lab.stop(client, station.JOB)
    station.flow_log(lab, client).unlink(missing_ok=True)
    shutil.rmtree(station.state_dir(lab, client), ignore_errors=True)
    return station.state_dir(lab, client)


def start(lab: Lab, client: Host, *words: object) -> None:
    lab.spawn(client, station.JOB, [fleet.CLIENT, *words, "--state", station.state_dir(lab, client),
                                    "--flow-log", station.flow_log(lab, client)])
    station.wait_ready(lab, client)


def has_bundle(lab: Lab, client: Host) -> bool:
    return (station.state_dir(lab, client) / "refreshed.bundle").exists()
