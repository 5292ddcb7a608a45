"""`refractctl decoy check` on a stock server, with captures of suitable and unsuitable visitors."""

import subprocess
from pathlib import Path
from typing import Callable

from lab import fleet, session, traffic
from lab.capture import Recorder
from lab.network import server_name
from lab.plan import Options
from lab.runtime import BIN


def test_it_lists_a_decoy_only_if_its_visits_can_carry_an_offer(tmp_path: Path) -> None:
    with session.running("check", Options(relays=1, decoys=("news",))) as lab:
        decoy, keys = lab.plan.decoys[0], tmp_path / "keys"
        name = server_name(decoy)

        def check(visit: Callable[[], object]) -> subprocess.CompletedProcess[str]:
            recorder = Recorder(lab, decoy, tmp_path / "visits.pcap")
            visit()
            recorder.stop()
            return lab.run("client0", [
                BIN / "refractctl", "--fleet", fleet.fleet_file(lab), "decoy", "check", name,
                "--capture", recorder.path, "--keylog", keys,
            ], capture_output=True, text=True)

        browser = check(lambda: traffic.record_visits(lab, "client0", ["news"], 30, 1, keys, 6))
        assert browser.returncode == 0 and "can be listed" in browser.stdout, browser.stdout

        curl = ["env", f"SSLKEYLOGFILE={keys}", "curl", "-s", "--cacert", lab.ca_file,
                f"https://{name}/"]
        bare = check(lambda: [lab.output("client0", curl) for _ in range(8)])
        assert bare.returncode == 1 and "too short for an offer" in bare.stdout, bare
