"""Sums up the JUnit reports of a run, and names each test that did not show what it is for.

A report is RESULTS/STAGE/ANY.xml, from pytest or GoogleTest.
"""

import re
import sys
import textwrap
from collections import Counter, defaultdict
from pathlib import Path
from xml.etree import ElementTree

PASSED, FAILED, SKIPPED, EXPECTED = "passed", "failed", "skipped", "expected"
# As known_bug.hpp words it. GoogleTest has no outcome of its own for these.
_KNOWN_BUG = re.compile(r"^expected failure, (bug \d+)", re.MULTILINE)


def outcome(case: ElementTree.Element) -> tuple[str, str]:
    """With the reason for a skip, or the bug of an expected failure."""
    if case.find("failure") is not None or case.find("error") is not None:
        return FAILED, ""
    if case.get("status") == "notrun":
        return SKIPPED, "it is disabled"
    if (skipped := case.find("skipped")) is None:
        return PASSED, ""
    message = skipped.get("message", "")
    if skipped.get("type") == "pytest.xfail":
        return EXPECTED, message.partition(":")[0]
    if known := _KNOWN_BUG.search(message):
        return EXPECTED, known[1]
    # GoogleTest begins with a line that says where.
    return SKIPPED, " ".join(re.sub(r"\A\S+:\d+\n", "", message).split())


def summary(results: Path) -> list[str]:
    counts: Counter[str] = Counter()
    bugs = set()
    skips: dict[tuple[str, str], Counter[str]] = defaultdict(Counter)
    for report in sorted(results.glob("*/*.xml")):
        # GoogleTest copies a message's bytes as they are.
        for case in ElementTree.fromstring(report.read_text(errors="replace")).iter("testcase"):
            kind, why = outcome(case)
            counts[kind] += 1
            if kind == EXPECTED:
                bugs.add(why)
            elif kind == SKIPPED:
                without_parameters = re.split(r"[/[]", case.get("name", ""))[0]
                skips[report.parent.name, why][f"{case.get('classname')}.{without_parameters}"] += 1
    numbers = sorted((bug.removeprefix("bug ") for bug in bugs), key=lambda bug: bug.zfill(9))
    lines = [f"Expected failures: {counts[EXPECTED]}",
             *textwrap.wrap(", ".join(numbers), 100, initial_indent="  of bugs ",
                            subsequent_indent="  "),
             f"Skipped: {counts[SKIPPED]}"]
    for (stage, why), names in skips.items():
        lines.append(f"  {stage}: {why}")
        lines += [f"    {name}" + f" ({n} cases)" * (n > 1) for name, n in names.items()]
    return [*lines, f"{counts[PASSED]} passed, {counts[FAILED]} failed"]


if __name__ == "__main__":
    print(*summary(Path(sys.argv[1])), sep="\n")
