"""An operator counts a listed site, by its log and by a tap, and users go on through it."""

import json
import gzip
import signal
import subprocess
from dataclasses import dataclass

import pytest

import stored_profiles
from lab import fleet, session, station, traffic
from lab.classifier import newcomers
from lab.classifier.scenarios import proxied
from lab.plan import Options
from lab.runtime import BIN, in_parallel, wait_until

OPTIONS = Options(taps=1, relays=1, clients=1, routes="symmetric", decoys=("news",))


@dataclass(frozen=True)
class Files:
    type: str
    # The profile's 120 visits have asked for few of these.
    rare: list[str]
    tallied: int
    least_per_visit: float
    # A busy machine cuts the objects of a recording in ways that the model of the server lacks.
    profiles: dict | None = None


PAGES = Files("text/html", [f"/story/{rank}.html" for rank in range(150, 200)], 6, 0.6)
OBJECTS = Files("image/png", [f"/assets/{rank}.png" for rank in range(1960, 2000)], 10, 2,
                stored_profiles.news(120))


@pytest.fixture(scope="module", params=[PAGES, OBJECTS], ids=["pages", "objects"])
def files(request):
    return request.param


@pytest.fixture(scope="module")
def lab(files):
    with session.running("counts", OPTIONS, files.profiles) as running:
        yield running


def ctl(lab, *words):
    return lab.run("operator", [BIN / "refractctl", "--fleet", fleet.fleet_file(lab), *words],
                   capture_output=True, text=True)


def listed(lab):
    text = fleet.fleet_file(lab).read_text()
    name = next(line for line in text.splitlines() if line.startswith("profile")).split('"')[1]
    return fleet.fleet_file(lab).parent / name


def paths(lab):
    return set(ctl(lab, "profile", "show", listed(lab), "--paths").stdout.split())


def count(lab, files, tmp_path, public, *source):
    (tmp_path / "public").write_text("\n".join(public))
    assert ctl(lab, "set", "news.example", "learned", 1_700_000_000).returncode == 0
    said = ctl(lab, "decoy", "count", "news.example", *source, "--pause", 0,
               "--public", tmp_path / "public")
    assert said.returncode == 0, said.stderr
    assert f"{files.type}: drawn by their counts" in said.stdout
    assert json.loads(ctl(lab, "status", "--json").stdout)["decoys"][0]["age_days"] > 365


def per_visit(lab, wanted):
    shown = in_parallel(lambda draw: fleet.refractctl(
        lab, "profile", "show", listed(lab), "--draw", draw), range(20), threads=4)
    return sum(f"GET {path}\n" in each for each in shown for path in wanted) / len(shown)


def test_a_log_makes_public_files_popular_and_publishes_no_other(lab, files, tmp_path):
    popular, secret, *_ = sorted(set(files.rare) - paths(lab))
    (tmp_path / "log.gz").write_bytes(gzip.compress("".join(
        f'::1 - - [10/Jan/2027:05:10:35 +0000] "GET {path} HTTP/2.0" 200 6\n'
        for path in [popular, secret] * 2000).encode()))
    count(lab, files, tmp_path, [popular], "--log", tmp_path / "log.gz")
    assert secret not in paths(lab)
    assert per_visit(lab, [popular]) > 0.5

    newcomers.reinstall(lab)
    lab.output("client0", [traffic.LAB_WEB, "download", "--proxy", station.PROXY,
                           "--bytes", 3 * 10**6])
    wait_until(lambda: proxied(lab), "the end of a flow")


def test_a_taps_tally_does_too(lab, files, tmp_path):
    # One alone would not show how long the server's Date is by now.
    popular = sorted(set(files.rare) - paths(lab))[-files.tallied:]
    urls = [word for path in popular for word in ("-o", "/dev/null", f"https://news.example{path}")]
    tap = lab.plan.taps[0]
    argv = lab.command(tap, [BIN / "refract-tap", "--census", 300, "--records", "--name", tap.name,
                             "--pin-dir", station.state_dir(lab, tap)])
    with subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as tally:
        try:
            assert "counting" in tally.stderr.readline()
            in_parallel(lambda _: lab.output("client0", ["curl", "-s", *urls]), range(130),
                        threads=16)
        finally:
            tally.send_signal(signal.SIGINT)
        (tmp_path / "tally").write_text(tally.stdout.read())
    assert lab.plan.clients[0].ipv4 not in (tmp_path / "tally").read_text()
    count(lab, files, tmp_path, popular, "--tally", tmp_path / "tally")
    assert per_visit(lab, popular) > files.least_per_visit


def test_a_file_that_is_no_log_changes_nothing(lab):
    before = listed(lab)
    said = ctl(lab, "decoy", "count", "news.example", "--log", fleet.fleet_file(lab))
    assert said.returncode == 1 and "is no access log" in said.stderr
    assert listed(lab) == before
