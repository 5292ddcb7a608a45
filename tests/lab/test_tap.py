"""The real refract-tap on a link of its own, under replayed traces."""

import json
import os
import signal
import struct
import subprocess
from pathlib import Path
from typing import Callable, Iterator

import pytest

from bench import tap_rig
from bench.tap_rig import Result, Rig
from lab import fleet, station
from lab.runtime import BIN, wait_until

pytestmark = pytest.mark.alone

LIGHT = dict(seconds=0.5, rate=20_000, hellos=500, flows=5_000, tagged=0.2)


@pytest.fixture(scope="module")
def rig() -> Iterator[Rig]:
    with tap_rig.running(lanes=min(2, len(os.sched_getaffinity(0))), max_flows=1000) as running:
        yield running


def assert_unharmed(result: Result) -> None:
    assert result["intact"] == result["sent"] > 0
    assert result["unexpected"] == result["false_tags"] == 0


def tap_command(rig: Rig, *flags: object, under=(),
                pins=None) -> subprocess.CompletedProcess[str]:
    argv = [BIN / "refract-tap", "--fleet", fleet.fleet_file(rig.lab), "--name", rig.tap.name,
            "--pin-dir", pins or station.state_dir(rig.lab, rig.tap), *flags]
    return rig.lab.run(rig.tap, [*under, *argv], capture_output=True, text=True, timeout=30)


def has_carrier(rig: Rig, side: str) -> bool:
    """As the router on that side sees it."""
    port = rig.port("tap", side, "o")
    return "LOWER_UP" in rig.lab.output(rig.outside, ["ip", "link", "show", port])


def shown(rig: Rig, port: str) -> dict:
    return json.loads(rig.lab.output(rig.tap, ["ip", "-j", "link", "show", port]))[0]


def await_ports(rig: Rig) -> None:
    def works(port: str) -> bool:
        state = shown(rig, port)
        return state["operstate"] == "UP" and "xdp" in state

    ports = [rig.port("tap", "west"), rig.port("tap", "east"), "backplane"]
    wait_until(lambda: all(map(works, ports)) and station.ready(rig.lab, rig.tap), "the ports")


def test_every_hello_is_counted_and_every_frame_arrives(rig: Rig) -> None:
    before = rig.metric("refract_tap_hellos_total")
    result = rig.play("tap", **LIGHT)
    assert_unharmed(result)
    assert rig.metric("refract_tap_hellos_total") - before == result["hellos"]
    assert result["tags_found"] > 0 and result["tokens_found"] > 0


def test_each_queues_frames_are_counted_on_its_processor(rig: Rig) -> None:
    before = rig.metrics()
    result = rig.play("tap", **LIGHT)
    names = (f'refract_tap_processor_packets_total{{processor="{cpu}",from="link"}}'
             for cpu in rig.cpus)
    gains = [rig.metric(name) - before.get(name, 0) for name in names]
    assert sum(gains) == result["sent"] and all(gains)


def test_the_rig_notices_a_link_that_loses_frames(rig: Rig) -> None:
    result = rig.play("bare", **LIGHT)
    assert result["missing"] == result["sent"] > 0


def test_a_capture_is_multiplied_into_many_flows(rig: Rig, tmp_path: Path) -> None:
    def packet(protocol: int, body: bytes) -> bytes:
        ip = struct.pack("!BBHIBBH", 0x45, 0, 20 + len(body), 0, 64, protocol, 0)
        return ip + bytes([198, 18, 0, 1, 198, 18, 0, 2]) + body

    def segment(seq: int, flags: int, payload: bytes = b"") -> bytes:
        return packet(6, struct.pack("!HHIIBB6x", 40000, 443, seq, 0, 0x50, flags) + payload)

    hello = bytes([22, 3, 1, 0, 95, 1]) + bytes(37) + bytes([32]) + bytes(56)
    packets = [segment(0, 2), segment(1, 16, hello), segment(101, 16, b"more"), packet(17, hello)]
    capture = tmp_path / "small.pcap"
    capture.write_bytes(struct.pack("<IHH8xII", 0xA1B2C3D4, 2, 4, 65535, 101) + b"".join(
        struct.pack("<8xII", len(each), len(each)) + each for each in packets))
    result = rig.play("tap", trace=capture, **LIGHT)
    assert_unharmed(result)
    assert result["flows"] > 100 and result["tags_found"] > 0


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGTERM])
def test_the_link_and_its_entries_outlive_the_daemon(rig: Rig, how: int) -> None:
    def replace() -> None:
        rig.stop_daemon(how)
        rig.start_daemon()

    assert rig.fill(300) == 300
    assert_unharmed(rig.play("tap", 0, replace, **{**LIGHT, "seconds": 2}))
    wait_until(lambda: rig.metric("refract_tap_owned_flows") == 300, "the new daemon's census")


@pytest.mark.parametrize("flags", [[], ["--detach"]])
def test_a_running_tap_is_left_alone(rig: Rig, flags: list[str]) -> None:
    second = tap_command(rig, *flags)
    assert second.returncode == 1 and "running already" in second.stderr
    assert_unharmed(rig.play("tap", **LIGHT))


@pytest.mark.parametrize("flag", ["--check", "--detach"])
def test_a_wrong_pin_folder_is_named(rig: Rig, flag: str) -> None:
    wrong = station.state_dir(rig.lab, rig.tap).with_name("wrong")
    done = tap_command(rig, flag, pins=wrong)
    assert done.returncode == 1 and f"not pinned in {wrong}" in done.stderr


def test_the_check_names_all_that_the_host_lacks(rig: Rig) -> None:
    assert tap_command(rig, "--check").returncode == 0
    argv = [BIN / "refract-tap", "--fleet", fleet.fleet_file(rig.lab), "--name", rig.tap.name,
            "--pin-dir", rig.lab.dir, "--check"]
    said = rig.lab.run(rig.outside, ["setpriv", "--bounding-set=-bpf", *argv],
                       capture_output=True, text=True).stderr
    for fault in ("lacks CAP_BPF", "not on a BPF file system", "no interface has the address",
                  f"there is no interface {rig.port('tap', 'west')}"):
        assert fault in said


def test_the_check_fails_if_the_kernel_refuses_a_program(rig: Rig) -> None:
    strace = ["strace", "--trace=bpf"]
    calls = [line for line in tap_command(rig, "--check", under=strace).stderr.splitlines()
             if line.startswith("bpf(")]
    load, = (n for n, call in enumerate(calls, 1) if 'prog_name="tap_backplane"' in call)
    check = tap_command(rig, "--check", under=[*strace, f"--inject=bpf:error=E2BIG:when={load}+"])
    assert check.returncode == 1 and "the kernel refused the XDP program" in check.stderr


def test_a_running_daemon_puts_its_record_back(rig: Rig) -> None:
    record = fleet.fleet_file(rig.lab).with_name(f"{rig.tap.name}.record")
    text = record.read_text()
    record.unlink()
    wait_until(record.exists, "the record")
    assert record.read_text() == text


def test_the_check_refuses_a_damaged_record(rig: Rig) -> None:
    record = fleet.fleet_file(rig.lab).with_name(f"{rig.tap.name}.record")
    rig.stop_daemon(signal.SIGTERM)
    text = record.read_text()
    record.write_text("")
    check = tap_command(rig, "--check")
    record.write_text(text)
    rig.start_daemon()
    assert check.returncode == 1 and record.name in check.stderr


@pytest.mark.parametrize("side", ["west", "east"])
def test_a_link_port_leaves_vlan_tags_in_the_frame(rig: Rig, side: str) -> None:
    offloads = rig.lab.output(rig.tap, ["ethtool", "-k", rig.port("tap", side)])
    assert "rx-vlan-offload: off" in offloads


def test_a_full_packet_passes_under_four_labels_on_ports_of_mtu_1500(rig: Rig) -> None:
    script = """import socket, sys
out, back = (socket.socket(socket.AF_PACKET, socket.SOCK_RAW) for _ in "ab")
out.bind((sys.argv[1], 0))
back.bind((sys.argv[2], 0x8847))
back.settimeout(10)
frame = bytes.fromhex("020000000002 020000000001 8847" + "00001040" * 3 + "00001140") + bytes(1500)
for each in (frame + bytes(1600), frame):
    try:
        out.send(each)
    except OSError:
        pass
assert back.recv(2000) == frame
"""

    def restart_with(mtu: int) -> None:
        rig.stop_daemon(signal.SIGTERM)
        for side in ("west", "east"):
            rig.lab.output(rig.tap, ["ip", "link", "set", rig.port("tap", side), "mtu", mtu])
        rig.start_daemon()

    def dropped() -> float:
        return rig.metric('refract_tap_link_drops_total{reason="card"}')

    restart_with(1500)
    rig.lab.output(rig.outside, ["ip", "link", "set", rig.port("tap", "west", "o"), "mtu", 3400])
    before = dropped()
    rig.lab.output(rig.outside, ["python3", "-c", script, rig.port("tap", "west", "o"),
                                 rig.port("tap", "east", "o")])
    assert dropped() == before + 1, "a frame that is longer still is counted"


def test_either_link_port_follows_the_other(rig: Rig) -> None:
    for failed, other in (("west", "east"), ("east", "west")):
        for state in ("down", "up"):
            rig.lab.output(rig.outside, ["ip", "link", "set", rig.port("tap", failed, "o"), state])
            wait_until(lambda: has_carrier(rig, other) == (state == "up"),
                       f"{other} to go {state}")
        # A cable that is pulled before the tap has seen its carrier takes 30 s, which is bug 1383.
        await_ports(rig)


def test_settings_that_the_host_undoes_are_put_back(rig: Rig) -> None:
    west, east = rig.port("tap", "west"), rig.port("tap", "east")

    def settings() -> list[object]:
        return [[shown(rig, port)["mtu"] for port in (west, east, "backplane")],
                "PROMISC" in shown(rig, west)["flags"],
                "rx-vlan-offload: off" in rig.lab.output(rig.tap, ["ethtool", "-k", east])]

    before = settings()
    for port in (west, east, "backplane"):
        rig.lab.output(rig.tap, f"ip link set {port} mtu 1500 promisc off".split())
    rig.lab.output(rig.tap, f"ethtool -K {east} rxvlan on".split())
    wait_until(lambda: settings() == before, "the old settings")


@pytest.mark.parametrize("side, other", [("west", "east"), ("east", "west")])
def test_a_link_port_that_is_made_anew_is_like_a_pulled_cable(rig: Rig, side: str,
                                                              other: str) -> None:
    port, far_end = rig.port("tap", side), rig.port("tap", side, "o")
    assert rig.fill(300) == 300
    rig.lab.output(rig.tap, ["ip", "link", "delete", port])
    wait_until(lambda: not has_carrier(rig, other) and not station.ready(rig.lab, rig.tap),
               "the other port to go down, and an alarm")
    rig.lab.output(rig.tap, ["ip", "link", "set", rig.port("tap", other), "up"])
    wait_until(lambda: not has_carrier(rig, other), "it to go down again")

    rig.lay_cable((rig.outside, far_end), (rig.tap, port), mtu=1500)
    rig.lab.output(rig.outside, f"ip link set {far_end} mtu 3000".split())
    await_ports(rig)
    assert shown(rig, port)["mtu"] == 3000
    assert_unharmed(rig.play("tap", **LIGHT))
    wait_until(lambda: rig.metric("refract_tap_owned_flows") == 300, "a census of the old flows")


@pytest.mark.parametrize("swapped", [False, True])
def test_a_port_that_is_renamed_is_still_the_port(rig: Rig, swapped: bool) -> None:
    west, east = rig.port("tap", "west"), rig.port("tap", "east")
    steps = [(west, "other"), *([(east, west), ("other", east)] if swapped else [])]
    name, log = steps[-1][1], rig.lab.log(rig.tap, station.JOB)
    mtu, logged = shown(rig, west)["mtu"], len(log.read_text())
    for old, new in steps:
        rig.lab.output(rig.tap, ["ip", "link", "set", old, "name", new])
    try:
        rig.lab.output(rig.tap, ["ip", "link", "set", name, "mtu", "1500"])
        wait_until(lambda: shown(rig, name)["mtu"] == mtu and station.ready(rig.lab, rig.tap),
                   "the port to be kept under its new name")
        assert has_carrier(rig, "west") and has_carrier(rig, "east")
        said = log.read_text()[logged:]
        assert f"{west} is called {name} now" in said
        assert "goes down" not in said and "data path" not in said
    finally:
        for old, new in reversed(steps):
            rig.lab.output(rig.tap, ["ip", "link", "set", new, "name", old])
    await_ports(rig)
    assert_unharmed(rig.play("tap", **LIGHT))


def swap_names(rig: Rig) -> None:
    west, east = rig.port("tap", "west"), rig.port("tap", "east")
    for old, new in [(west, "other"), (east, west), ("other", east)]:
        rig.lab.output(rig.tap, ["ip", "link", "set", old, "name", new])


def test_no_daemon_starts_with_the_sides_of_a_running_link_reversed(rig: Rig) -> None:
    west, east = rig.port("tap", "west"), rig.port("tap", "east")
    rig.stop_daemon(signal.SIGKILL)
    swap_names(rig)
    try:
        for flags in (["--check"], []):
            done = tap_command(rig, *flags)
            assert done.returncode == 1
            assert f"has {east} where the fleet file has {west}" in done.stderr
        assert "xdp" in shown(rig, west) and "xdp" in shown(rig, east)
    finally:
        swap_names(rig)
        rig.start_daemon()
    await_ports(rig)
    assert_unharmed(rig.play("tap", **LIGHT))


def test_nor_after_a_reboot_that_has_swapped_their_names(rig: Rig) -> None:
    west, east, file = rig.port("tap", "west"), rig.port("tap", "east"), fleet.fleet_file(rig.lab)
    settings = file.read_text()
    rig.stop_daemon(signal.SIGKILL)
    assert tap_command(rig, "--detach").returncode == 0
    swap_names(rig)
    try:
        for flags in (["--check"], []):
            done = tap_command(rig, *flags)
            assert done.returncode == 1 and "was the other link port" in done.stderr
        file.write_text(settings.replace(west, "@").replace(east, west).replace("@", east))
        assert tap_command(rig, "--check").returncode == 0
    finally:
        file.write_text(settings)
        swap_names(rig)
        rig.start_empty()


def exchange_ports_in_the_file(rig: Rig) -> None:
    west, east, file = rig.port("tap", "west"), rig.port("tap", "east"), fleet.fleet_file(rig.lab)
    log = rig.lab.log(rig.tap, station.JOB)
    logged = len(log.read_text())
    file.write_text(file.read_text().replace(west, "@").replace(east, west).replace("@", east))
    os.kill(rig.daemon, signal.SIGHUP)
    wait_until(lambda: "applied" in log.read_text()[logged:], "a reload")


@pytest.mark.parametrize("steps, starts", [
    ([exchange_ports_in_the_file], True),
    ([swap_names, exchange_ports_in_the_file], False),
    ([exchange_ports_in_the_file, swap_names], False),
], ids=["to move them", "after a swap of names", "before a swap of names"])
def test_link_ports_exchanged_in_the_file_may_change_cards_only_if_that_was_meant(
        rig: Rig, steps: list[Callable[[Rig], None]], starts: bool) -> None:
    file = fleet.fleet_file(rig.lab)
    settings = file.read_text()
    try:
        for step in steps:
            step(rig)
        rig.stop_daemon(signal.SIGTERM)
        assert tap_command(rig, "--detach").returncode == 0
        if swap_names in steps:
            swap_names(rig)  # as a reboot may
        done = tap_command(rig, "--check")
        assert (done.returncode == 0) == starts, done.stderr
        assert starts or "was the other link port" in done.stderr
    finally:
        file.write_text(settings)
        rig.start_empty()


def test_a_swap_of_names_at_the_next_boot_does_not_undo_an_exchange_unnoticed(rig: Rig) -> None:
    file = fleet.fleet_file(rig.lab)
    settings = file.read_text()
    exchange_ports_in_the_file(rig)
    rig.stop_daemon(signal.SIGTERM)
    tap_command(rig, "--detach").check_returncode()
    swap_names(rig)
    try:
        assert tap_command(rig, "--check").returncode == 1
    finally:
        file.write_text(settings)
        swap_names(rig)
        rig.start_empty()


def test_a_port_that_cannot_have_the_data_path_stays_down(rig: Rig) -> None:
    port, far_end = rig.port("tap", "west"), rig.port("tap", "west", "o")
    rig.lab.output(rig.tap, ["ip", "link", "delete", port])
    rig.lab.output(rig.tap, f"ip link add {port} up type bridge".split())
    wait_until(lambda: "UP" not in shown(rig, port)["flags"] and not has_carrier(rig, "east")
               and "has no native XDP" in rig.lab.log(rig.tap, station.JOB).read_text(),
               "both ports to go down")
    assert not station.ready(rig.lab, rig.tap)
    rig.lab.output(rig.tap, ["ip", "link", "delete", port])
    rig.lay_cable((rig.outside, far_end), (rig.tap, port))
    await_ports(rig)


def test_a_backplane_port_that_is_made_anew_costs_the_link_nothing(rig: Rig) -> None:
    rig.lab.output(rig.tap, "ip link delete backplane".split())
    rig.lab.output(rig.outside, f"ip address add {rig.outside.backplane} dev lo".split())
    assert_unharmed(rig.play("tap", **LIGHT))
    rig.lab.output(rig.outside, f"ip address delete {rig.outside.backplane}/32 dev lo".split())
    rig.lay_cable((rig.outside, "backplane"), (rig.tap, "backplane"))
    for host in (rig.tap, rig.outside):
        rig.lab.output(host, f"ip address add {host.backplane}/16 dev backplane".split())
    await_ports(rig)
    result = rig.play("tap", **LIGHT)
    assert_unharmed(result)
    assert result["tags_found"] > 0


def test_no_message_leaves_by_another_port_than_the_backplane(rig: Rig) -> None:
    """A port that goes down takes its routes along, and the default route then leads elsewhere."""
    for command in ("link add uplink up type veth peer name outside", "link set outside up",
                    f"route add {rig.outside.backplane} dev uplink"):
        rig.lab.output(rig.tap, ["ip", *command.split()])
    result = rig.play("tap", **LIGHT)
    rig.lab.output(rig.tap, "ip link delete uplink".split())
    assert result["tags_found"] > 0


def test_detaching_forgets_everything(rig: Rig) -> None:
    rig.fill(300)
    rig.stop_daemon(signal.SIGTERM)
    assert tap_command(rig, "--detach").returncode == 0
    assert rig.play("tap", **LIGHT)["intact"] == 0
    rig.start_empty()
    assert_unharmed(rig.play("tap", **LIGHT))
    assert rig.metric("refract_tap_owned_flows") == 0
