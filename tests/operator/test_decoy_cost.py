"""`refractctl decoy cost` on profiles that were learned from real servers."""

import re
import subprocess
from pathlib import Path

from lab.runtime import BIN, SEALED


def cost(*hosts):
    """The seconds that a page takes, and the uses for which the mix lacks something."""
    said = subprocess.check_output([*SEALED, BIN / "refractctl", "decoy", "cost", *hosts],
                                   cwd=Path(__file__).parent / "released/0.3.0/station", text=True)
    return float(re.search(r"page.* and (\S+) s", said)[1]), re.findall(r"for (\w+):", said)


def test_it_names_what_a_mix_lacks():
    quick, lacks = cost()
    assert 1 < quick < 5 and "idling" in lacks and "uploads" not in lacks
    slow, lacks = cost("App.example")
    assert slow > quick and "pages" in lacks
