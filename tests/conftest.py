"""Gives each worker cores of its own, and keeps the evidence of the labs of a test that fails."""

import os
import re
import shutil
import tempfile
from pathlib import Path

import pytest

# Before the lab is imported, which counts its cores. A lab's programs inherit them.
if worker := os.environ.get("PYTEST_XDIST_WORKER"):
    cores, count = sorted(os.sched_getaffinity(0)), int(os.environ["PYTEST_XDIST_WORKER_COUNT"])
    first = int(worker.removeprefix("gw")) % count * len(cores) // count
    os.sched_setaffinity(0, cores[first:first + max(1, len(cores) // count)])

from lab import evidence  # noqa: E402
from lab.runtime import ROOT  # noqa: E402


def pytest_collection_modifyitems(items):
    """The longest files first, so that no worker ends long after the others."""
    items.sort(key=lambda item: not item.get_closest_marker("long"))


@pytest.fixture(scope="module", autouse=True)
def evidence_of_labs():
    with tempfile.TemporaryDirectory(prefix="lab-evidence-") as folder:
        os.environ[evidence.VARIABLE] = folder
        yield
        del os.environ[evidence.VARIABLE]


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    report = (yield).get_result()
    if not report.failed or evidence.VARIABLE not in os.environ:
        return
    folder = Path(os.environ[evidence.VARIABLE])
    for lab in evidence.running(folder):
        evidence.keep(lab.name)
    kept = ROOT / "build" / "failed" / re.sub(r"\W+", "-", item.nodeid)[:200]
    for summary in sorted(folder.glob(f"*/{evidence.SUMMARY}"), key=os.path.getmtime)[-2:]:
        copy = shutil.copytree(summary.parent, kept / summary.parent.name, dirs_exist_ok=True)
        report.sections.append((f"lab, kept in {copy}", summary.read_text()))
