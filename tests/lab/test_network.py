"""The lab itself, without the product: its links, its censor, its labels and its cleanup."""

import csv
import json
import os
import subprocess
import sys
from pathlib import Path
from typing import Iterator

import pytest

from lab import capture, censor, labels, session, status
from lab.pcap import ACK, SYN, segments
from lab.plan import CENSOR_TO_TAP, Options
from lab.runtime import (
    LABS, NAMESPACES, ROOT, Lab, lab_name, namespace_prefix, process_fields, wait_until,
)

OPTIONS = Options(product=False, decoys=("news",))


@pytest.fixture(scope="module")
def lab() -> Iterator[Lab]:
    with session.running("network", OPTIONS) as running:
        yield running


def fetch(lab: Lab, host: str, site: str) -> int:
    command = ["curl", "-sf", "--max-time", "30", f"https://{site}/"]
    return lab.run(host, command, capture_output=True).returncode


def cli(name: str, *words: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run([sys.executable, "-m", "lab", *words], env={**os.environ, "LAB": name},
                          cwd=ROOT, capture_output=True, text=True)


def remains(name: str) -> list[Path]:
    return [*NAMESPACES.glob(namespace_prefix(name) + "*"), *LABS.glob(name)]


@pytest.mark.parametrize("client", ["client0", "client3"])
def test_the_censor_blocks_only_the_origin(lab: Lab, client: str) -> None:
    before = censor.blocked_packets(lab)
    assert fetch(lab, client, "news.example") == 0
    assert censor.blocked_packets(lab) == before
    assert fetch(lab, client, "blocked.example") != 0
    assert fetch(lab, client, "cdn.blocked.example") != 0
    assert censor.blocked_packets(lab) >= before + 2
    assert fetch(lab, "abroad", "cdn.blocked.example") == 0


@pytest.mark.parametrize("name", [
    "ipv4only.arpa", "blocked.example", "ipv4only.arpa.blocked.example"])
@pytest.mark.parametrize("client, family", [("client0", "ipv4"), ("client3", "ipv6")])
def test_every_lookup_is_a_leak_but_the_search_for_a_nat64(lab, client, family, name):
    counted = (family, name) != ("ipv6", "ipv4only.arpa")
    before = censor.blocked_packets(lab)
    ask = f"dig +tries=1 +time=1 @{getattr(lab.plan.origin, family)} {name} AAAA || true"
    assert "ANSWER SECTION" not in lab.output(client, ["sh", "-c", ask])
    assert censor.blocked_packets(lab) == before + counted


def test_a_capture_has_wire_sized_frames_real_delay_and_labels(lab: Lab, tmp_path: Path) -> None:
    with capture.capturing(lab, tmp_path):
        assert [fetch(lab, client, "news.example") for client in ("client0", "client3")] == [0, 0]
        wait_until(lambda: all(
            not lab.output(client, ["ss", "-Ht", "state", "fin-wait-1"])
            for client in ("client0", "client3")
        ), "the connections to close")
    with (tmp_path / "wire.pcap").open("rb") as stream:
        wire = list(segments(stream))
    syn, syn_ack = (next(s for s in wire if s.flags == flags) for flags in (SYN, SYN | ACK))
    one_way_ms = CENSOR_TO_TAP.delay_ms + lab.plan.tap_to_decoy(lab.plan.decoys[0]).delay_ms
    assert syn_ack.time_ns - syn.time_ns >= 2 * one_way_ms * 1e6
    assert max(segment.length for segment in wire) == 1448
    with (tmp_path / "labels.csv").open() as file:
        header, *rows = csv.reader(file)
    assert tuple(header) == labels.HEADER
    assert [(row[0], *row[5:]) for row in rows] == [
        (lab.plan.clients[index].addresses[0], "ordinary", "untapped") for index in (0, 3)
    ]


def test_exec_passes_on_output_and_status(lab: Lab) -> None:
    done = cli(lab.name, "exec", "news", "--", "sh", "-c", "ip route; exit 3")
    assert done.returncode == 3
    assert "congctl cubic" in done.stdout


def test_status_lists_every_host(lab: Lab) -> None:
    found = json.loads(cli(lab.name, "status", "--json").stdout)
    assert found["hosts"].keys() == lab.plan.hosts.keys()
    assert found["hosts"]["news"]["pid"] == lab.pid("news", "server")
    assert "198.18.0.10" in status.as_text(found)


@pytest.mark.parametrize("words, message", [
    ("exec nobody -- true", "there is no host 'nobody'"),
    ("fault kill news", "news has no daemon"),
    ("up --taps 0", "--taps must be between"),
    ("up --taps 1 --routes split", "needs at least two taps"),
    ("up --decoys nowhere", "there is no decoy 'nowhere'"),
])
def test_a_bad_command_names_its_cause_and_leaves_the_lab(lab: Lab, words: str,
                                                          message: str) -> None:
    done = cli(lab.name, *words.split())
    assert (done.returncode, message in done.stderr) == (1, True)
    assert lab.pid("news", "server")


def test_a_second_lab_comes_and_goes_beside_the_first(lab: Lab) -> None:
    name = f"{lab.name}2"
    try:
        assert cli(name, "up", "--no-product", "--decoys", "news").returncode == 0
        server = Lab(name).pid("news", "server")
        assert fetch(Lab(name), "client0", "news.example") == 0
    finally:
        assert cli(name, "down").returncode == 0
    assert server and not process_fields(server) and not remains(name)
    assert "is not up" in cli(name, "status").stderr
    assert fetch(lab, "client0", "news.example") == 0


def test_a_lab_goes_when_its_owner_is_killed() -> None:
    program = f"""
import sys
from lab import session
from lab.plan import Options
with session.running("orphan", {OPTIONS!r}):
    print(flush=True)
    sys.stdin.read()
"""
    with subprocess.Popen([sys.executable, "-c", program], cwd=ROOT, stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as owner:
        assert owner.stdout and owner.stdout.readline()
        assert remains(f"{lab_name()}-orphan")
        owner.kill()
    wait_until(lambda: not remains(f"{lab_name()}-orphan"), "the lab to go")
