"""The client that REFRACT_CLIENT names loads checked pages on each family. run.sh runs this."""

import os
import shutil
from pathlib import Path

import pytest

from lab import censor, fleet, session, station
from lab.plan import Options
from lab.runtime import ROOT, run

FETCH = "curl -fsS -m 100 {} https://blocked.example/bytes/3000000/a | sha256sum"


@pytest.fixture(scope="module")
def lab():
    with session.running("package", Options(taps=1, relays=1, clients=4)) as running:
        yield running


@pytest.mark.skipif(fleet.CLIENT.name == "under-wine", reason="Windows has no such mode")
def test_it_has_all_that_the_whole_device_needs():
    folder = Path(os.environ["DEVICE_PROGRAM"]).parent
    assert os.access(folder / "refract-device", os.X_OK)
    for name in ("refract-device.service", "refract-device-block.service",
                 "docs/use/whole-device.md"):
        assert (folder / name).exists(), name


@pytest.mark.skipif(fleet.CLIENT.name != "under-qemu", reason="once is enough")
def test_the_client_for_x86_64_needs_no_library_of_its_system(lab, tmp_path):
    """It runs in an empty root. It has the code of arm64's, and so no stage of its own."""
    archive = Path(os.environ["DEVICE_PROGRAM"]).parent.name.replace("arm64", "x86-64")
    run(["tar", "-xf", ROOT / "dist" / f"{archive}.tar.gz", "-C", tmp_path, "--strip-components=1"])
    shutil.copy(fleet.bundle_file(lab), tmp_path / "bundle.txt")
    lab.spawn("client0", "static", ["chroot", tmp_path, "/refract-client", "/bundle.txt",
                                    *fleet.client(lab)[2:], "--state=/state", "--listen=[::1]:99"])
    lab.wait_for("client0", "static", lambda: lab.listening("client0", 99))
    wanted = lab.output("abroad", ["bash", "-o", "pipefail", "-c", FETCH.format("")])
    assert lab.output("client0", ["sh", "-c", FETCH.format("-x socks5h://[::1]:99")]) == wanted


@pytest.mark.parametrize("proxy", [station.PROXY, f"http://127.0.0.1:{station.PROXY_PORT}"])
@pytest.mark.parametrize("family", ["ipv4", "ipv6"])
def test_a_page_arrives_whole_and_nothing_leaks(lab, family, proxy):
    host = next(host for host in lab.plan.clients
                if list(host.addresses) == [getattr(host, family)])
    wanted = lab.output("abroad", ["bash", "-o", "pipefail", "-c", FETCH.format("")])
    assert lab.output(host, ["sh", "-c", FETCH.format(f"-x {proxy}")]) == wanted
    assert censor.blocked_packets(lab) == 0
