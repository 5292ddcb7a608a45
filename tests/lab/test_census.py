"""A carrier finds its decoys, on taps that only observe and on a mirror port."""

import re
import signal
import subprocess
from contextlib import ExitStack

from lab import fleet, session, station
from lab.network import UPLINK
from lab.plan import Options
from lab.runtime import BIN, in_parallel, wait_until

OPTIONS = Options(relays=1, clients=1, routes="split", decoys=("news", "files"))


def test_censuses_name_the_sites_that_cross_both_ways(tmp_path) -> None:
    with session.running("census", OPTIONS) as lab, ExitStack() as running:
        def start(host, *flags):
            argv = lab.command(host, [BIN / "refract-tap", "--census", 120, *flags])
            with open(tmp_path / host.name, "w") as file:
                census = running.enter_context(
                    subprocess.Popen(argv, stdout=file, stderr=subprocess.PIPE, text=True))
            running.callback(census.kill)
            assert "counting" in census.stderr.readline()
            return census

        def ctl(*words):
            return lab.run("operator", [BIN / "refractctl", *words], cwd=tmp_path,
                           capture_output=True, text=True)

        listing = fleet.fleet_file(lab)
        listing.write_text(listing.read_text().replace("[[tap]]", "[[tap]]\nobserve_only = true"))
        censuses = [start(tap, "--name", tap.name, "--pin-dir", station.state_dir(lab, tap))
                    for tap in lab.plan.taps]
        censuses.append(start(lab.plan.censor, "--mirror", UPLINK, "--clients", "198.18.0.0/16"))
        in_parallel(lambda site: lab.output("client0", ["curl", "-sI", f"https://{site}.example/"]),
                    ["news", "files"] * 6)
        for census in censuses:
            census.send_signal(signal.SIGINT)
            assert census.wait() == 0, census.stderr.read()

        for files, clocks in [(["tap0", "tap1"], " by two clocks"), (["censor"], "")]:
            said = ctl("decoy", "candidates", *files)
            found = re.findall(rf"^(\w+)\.example +# .* ms{clocks}, at (.*)$", said.stdout, re.M)
            assert dict(found) == {site.name: site.ipv4 for site in lab.plan.decoys}, said
            assert all("198.18." not in (tmp_path / name).read_text() for name in files)

        alone = [ctl("decoy", "candidates", tap.name) for tap in lab.plan.taps]
        assert [said.returncode for said in alone] == [1, 1]
        assert sum(said.stdout.count("too few cross both ways") for said in alone) == 2

        listed = ctl("--fleet", listing, "decoy", "candidates", "censor")
        assert listed.stdout.count("listed already") == 2

        tap = lab.plan.taps[0]
        start(tap, "--name", tap.name, "--pin-dir", station.state_dir(lab, tap)).kill()
        wait_until(lambda: "a census was killed" in lab.log(tap, station.JOB).read_text(),
                   "the end of a killed census")
