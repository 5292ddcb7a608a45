"""Gives each worker cores of its own, orders the files, and keeps a failed lab's evidence."""

import itertools
import json
import math
import os
import re
import shutil
import tempfile
from collections import Counter
from pathlib import Path

import pytest

# Before the lab is imported, which counts its cores. A lab's programs inherit them.
if worker := os.environ.get("PYTEST_XDIST_WORKER"):
    cores, count = sorted(os.sched_getaffinity(0)), int(os.environ["PYTEST_XDIST_WORKER_COUNT"])
    first = int(worker.removeprefix("gw")) % count * len(cores) // count
    os.sched_setaffinity(0, cores[first:first + max(1, len(cores) // count)])

from lab import evidence  # noqa: E402
from lab.runtime import ROOT, locked  # noqa: E402

SECONDS_FILE = "seconds.json"


def pytest_collection_modifyitems(items):
    """The longest files first, so that no worker ends long after the others. New ones lead."""
    known = json.loads((ROOT / "tests" / SECONDS_FILE).read_text())
    items.sort(key=lambda item: -known.get(file_of(item), math.inf))


def file_of(test):
    return test.nodeid.partition("::")[0]


def pytest_terminal_summary(terminalreporter):
    """Adds each file's time to a table in build/, which may replace the one in tests/."""
    seconds = Counter()
    for report in itertools.chain(*terminalreporter.stats.values()):
        if isinstance(report, pytest.TestReport):
            seconds[file_of(report)] += report.duration
    table = ROOT / "build" / SECONDS_FILE
    with locked(table.with_suffix(".lock")):
        known = json.loads(table.read_text()) if table.exists() else {}
        known |= {name: max(round(each), known.get(name, 0)) for name, each in seconds.items()}
        table.write_text(json.dumps(known, indent=0, sort_keys=True) + "\n")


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
