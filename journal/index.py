"""Writes the journal's two indexes from its entries. With --check, fails if they are out of date.

An entry opens with its title. A decision or a run then has a line `Subject: ...`.
"""

import re
import sys
from collections import defaultdict
from pathlib import Path

JOURNAL = Path(__file__).resolve().parent
FRONT = """# The journal

An entry is true of the time when it was written. The [manual](../README.md#documentation) \
describes the product as it is.

| Folder | One file for each |
|---|---|
| `decisions/` | Design decision: the problem, the options tried with their numbers, why one won |
| `runs/` | Past measurement, check or trial |
| `prototypes/` | Design that lost and was never merged, as a patch that a decision describes |
| [`bugs/`](bugs/README.md) | Bug, in `open/` or `fixed/`, under the number that it has in tests |

`python3 journal/index.py` writes this page and the list of bugs.
"""


def line(entry: Path, index: Path) -> str:
    title = entry.read_text().partition("\n")[0].removeprefix("# ")
    return f"- [{title}]({entry.relative_to(index)})\n"


def subject(entry: Path) -> str:
    found = re.search(r"^Subject: (.+)$", entry.read_text(), re.MULTILINE)
    if not found:
        sys.exit(f"{entry} has no line 'Subject: ...'")
    return found[1]


def front_page() -> str:
    page = FRONT
    for folder in ("decisions", "runs"):
        lines = defaultdict(list)
        for entry in sorted(JOURNAL.glob(f"{folder}/*.md")):
            lines[subject(entry)].append(line(entry, JOURNAL))
        page += f"\n## {folder.title()}\n"
        page += "".join(f"\n### {name}\n\n{''.join(lines[name])}" for name in sorted(lines))
    return page


def bugs_page() -> str:
    bugs = JOURNAL / "bugs"
    page = "# Bugs\n\nThe [known issues](../../docs/known-issues.md) group open ones by cause.\n"
    for folder in ("open", "fixed"):
        page += f"\n## {folder.title()}\n\n"
        page += "".join(line(entry, bugs) for entry in sorted(bugs.glob(f"{folder}/*.md")))
    return page


if __name__ == "__main__":
    for path, text in (("README.md", front_page()), ("bugs/README.md", bugs_page())):
        if sys.argv[1:] != ["--check"]:
            (JOURNAL / path).write_text(text)
        elif (JOURNAL / path).read_text() != text:
            sys.exit(f"journal/{path} is out of date: run python3 journal/index.py")
