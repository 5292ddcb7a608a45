"""A whole lab, the product included: for good, or for the length of a test or a benchmark."""

from contextlib import contextmanager
from pathlib import Path
from typing import Iterator

from lab import fleet, lifecycle, profiles, station
from lab.plan import Options
from lab.runtime import Lab, lab_name


def _start(name: str, options: Options, given: dict[str, Path] | None = None) -> Lab:
    lifecycle.check(options)
    if not options.product:
        return lifecycle.start_network(name, options)
    learned = given or profiles.learned(name, options)
    lab = lifecycle.start_network(name, options)
    fleet.create(lab, learned)
    station.start(lab)
    return lab


def up(name: str, options: Options) -> Lab:
    """The lab stays until `lifecycle.down`. If it does not come up, nothing is left."""
    lifecycle.check(options)
    with lifecycle.cleaned_up(name) as janitor:
        lab = _start(name, options)
        janitor.kill()
    return lab


@contextmanager
def running(purpose: str, options: Options = Options(),
            given: dict[str, Path] | None = None) -> Iterator[Lab]:
    """A lab for the length of the block, named after $LAB and its purpose.

    It learns its decoys' profiles unless they are `given`.
    """
    name = f"{lab_name()}-{purpose}"
    with lifecycle.cleaned_up(name):
        yield _start(name, options, given)
