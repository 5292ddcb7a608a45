"""The client that REFRACT_CLIENT names loads checked pages on each family. run.sh runs this."""

import os
from pathlib import Path

import pytest

from lab import censor, fleet, session, station
from lab.plan import Options

FETCH = "curl -fsS -m 100 {} https://blocked.example/bytes/3000000/a | sha256sum"


@pytest.fixture(scope="module")
def lab():
    with session.running("package", Options(taps=1, relays=1, clients=4)) as running:
        yield running


@pytest.mark.skipif(fleet.CLIENT.name == "under-wine", reason="Windows has no such mode")
def test_it_has_all_that_the_whole_device_needs():
    folder = Path(os.environ["DEVICE_PROGRAM"]).parent
    assert os.access(folder / "refract-device", os.X_OK)
    for name in ("refract-device.service", "refract-device-block.service", "docs/whole-device.md"):
        assert (folder / name).exists(), name


@pytest.mark.parametrize("proxy", [station.PROXY, f"http://127.0.0.1:{station.PROXY_PORT}"])
@pytest.mark.parametrize("family", ["ipv4", "ipv6"])
def test_a_page_arrives_whole_and_nothing_leaks(lab, family, proxy):
    host = next(host for host in lab.plan.clients
                if list(host.addresses) == [getattr(host, family)])
    wanted = lab.output("abroad", ["bash", "-o", "pipefail", "-c", FETCH.format("")])
    assert lab.output(host, ["sh", "-c", FETCH.format(f"-x {proxy}")]) == wanted
    assert censor.blocked_packets(lab) == 0
