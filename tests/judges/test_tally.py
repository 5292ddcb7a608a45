"""The last lines of a run, from reports that the real pytest and GoogleTest's format give."""

import subprocess
import sys

from tests import tally

CASES = """
import pytest
def test_passes(): pass
def test_fails(): assert False
def test_lacks_a_fixture(missing): pass
def test_skips(): pytest.skip("this kernel is too old")
@pytest.mark.xfail(strict=True, reason="bug 152: it is slow")
def test_shows_its_bug(): assert False
@pytest.mark.xfail(strict=True, reason="bug 7")
def test_no_longer_does(): pass
"""
UNITS = b"""<?xml version="1.0" encoding="UTF-8"?><testsuites><testsuite name="A">
<testcase name="Passes" classname="A" status="run" />
<testcase name="Fails" classname="A" status="run"><failure message="\xff" /></testcase>
<testcase name="DISABLED_B" classname="A" status="notrun" />
<testcase name="Skips" classname="A" status="run">
  <skipped message="../a.cpp:4&#x0A;no such processor&#x0A;" /></testcase>
<testcase name="Known" classname="A" status="run">
  <skipped message="../known_bug.hpp:32&#x0A;expected failure, bug 21: 1 vs 0" /></testcase>
</testsuite></testsuites>"""


def test_skips_are_named_apart_from_expected_failures(tmp_path):
    (tmp_path / "test_a.py").write_text(CASES)
    subprocess.run([sys.executable, "-m", "pytest", "--junitxml=programs/pytest.xml"], cwd=tmp_path,
                   capture_output=True)
    (tmp_path / "units").mkdir()
    (tmp_path / "units/a.xml").write_bytes(UNITS)
    assert tally.summary(tmp_path) == [
        "Expected failures: 2", "  of bugs 21, 152", "Skipped: 3",
        "  programs: this kernel is too old", "    test_a.test_skips",
        "  units: it is disabled", "    A.DISABLED_B", "  units: no such processor", "    A.Skips",
        "2 passed, 4 failed"]
