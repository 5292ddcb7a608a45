"""Three real taps: one is confirmed, cut off, left out, and removed."""

import json

from lab import faults, fleet, links, session, station
from lab.plan import Options
from lab.runtime import BIN, wait_until

OPTIONS = Options(taps=3, relays=1, clients=1, routes="split", decoys=("news", "files", "app"))
CURL = ["curl", "-fsS", "--max-time", 5, "-x", station.PROXY, "https://blocked.example/"]


def test_pages_load_beside_a_tap_that_is_cut_off_and_it_catches_up() -> None:
    def ctl(*words: str) -> str:
        return lab.output("operator",
                          [BIN / "refractctl", "--fleet", fleet.fleet_file(lab), *words])

    def rules() -> list[str]:
        nodes = json.loads(ctl("status", "--json"))["nodes"]
        return [node["if_silent"] for node in nodes if node["role"] == "tap"]

    def loads_a_page() -> bool:
        return lab.run("client0", CURL, capture_output=True).returncode == 0

    with session.running("lease", OPTIONS) as lab:
        with links.changing(lab) as conditions:
            conditions.avoided = ["tap2"]
        ctl("set", "tap2", "not_in_series", "false")
        assert rules() == ["left out", "left out", "waited for"]
        assert "relays leave it out" in ctl("tap", "confirm", "tap2", "--not-in-series")

        faults.inject(lab, "cut", "tap2")
        faults.inject(lab, "wipe", "client0")
        wait_until(loads_a_page, "a page beside the silent tap", 30)
        faults.inject(lab, "heal", "tap2")
        wait_until(lambda: station.ready(lab, lab.plan.taps[2]), "the end of its fence", 30)

        ctl("tap", "remove", "tap2")
        assert rules() == ["waited for"] * 2
        assert fleet.fleet_file(lab).read_text().count('lease = "none"') == 2
        wait_until(loads_a_page, "a page through two taps", 30)
