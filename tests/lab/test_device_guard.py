"""The block stands from `up` until `down`, whatever happens between. No station is needed."""

import os
import signal
import socket
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest
from test_device_block import SITE4, SITE6, block, leaves, shell, wire  # noqa: F401

from lab import device, kernel
from lab.device import INTERFACE, SCRIPT
from lab.runtime import ROOT, end_process, run, wait_until

pytestmark = pytest.mark.usefixtures("wire")


@pytest.fixture
def uplink(request: pytest.FixtureRequest) -> socket.socket:
    return request.getfixturevalue("wire")


def settings() -> list[str]:
    return sorted(shell("nft -st list ruleset; ip -4 rule; ip -6 rule; "
                        "ip route show table all | grep 'table 7266' || true").splitlines())


def processes() -> dict[int, str]:
    """The others in this test's own network namespace, with their names and arguments."""
    found = {}
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if (process / "ns/net").samefile("/proc/thread-self/ns/net"):
                found[int(process.name)] = "".join(
                    (process / part).read_text() for part in ("comm", "cmdline"))
    found.pop(os.getpid(), None)
    return found


@pytest.mark.parametrize("setting, words, cause", [
    ("REFRACT_CLIENT=true", ["mistyped.txt"], "no bundle at mistyped.txt"),
    ("REFRACT_CLIENT=true", [], "needs a bundle"),
    ("REFRACT_CLIENT=missing", [__file__], "missing is not installed"),
    ("REFRACT_ACCOUNT=root", [__file__], "an account of its own"),
    ("REFRACT_ACCOUNT=in:valid", [__file__], "an account of its own"),
])
def test_an_up_that_fails_still_blocks(
        uplink: socket.socket, setting: str, words: list[str], cause: str) -> None:
    done = subprocess.run(["env", "REFRACT_ACCOUNT=nobody", setting, SCRIPT, "up", *words],
                          capture_output=True, text=True)
    assert not leaves(uplink, SITE4) and not leaves(uplink, SITE6)
    assert done.returncode == 1 and cause in done.stderr and "refract-device down" in done.stderr


def test_what_another_program_takes_away_is_put_back() -> None:
    block()
    whole = settings()
    for event in ("nft flush ruleset", "nft flush table inet refract_device",
                  "ip rule delete lookup 7266; ip -6 rule delete lookup 7266; ip rule delete nop",
                  f"ip address flush {INTERFACE}", f"ip link set {INTERFACE} down",
                  f"ip link delete {INTERFACE}"):
        shell(event)
        wait_until(lambda: settings() == whole, f"the block after '{event}'")


def test_both_filters_follow_new_and_renamed_links() -> None:
    def await_hooks(name: str) -> None:
        wait_until(lambda: shell("nft list ruleset").count(f'"{name}"') == 2, f"{name}'s hooks")

    kernel.need_egress_hook()
    block()
    shell("ip link add usb0 type veth")
    await_hooks("usb0")
    shell("ip link set usb0 name 'usb#1;'")
    await_hooks("usb#1;")


@pytest.mark.parametrize("name", ["тел", "网卡", "a\x04b"])
def test_no_name_of_a_link_ends_the_holder(uplink: socket.socket, name: str) -> None:
    def holders() -> list[int]:
        return [pid for pid, words in processes().items() if "--interactive" in words]

    kernel.need_egress_hook()
    block()
    first = holders()
    run(["ip", "link", "add", name, "type", "bridge"])
    block()
    shell("nft flush ruleset")
    assert not leaves(uplink, SITE4)
    assert first and holders() == first


def test_up_works_once_a_full_disk_has_room_again(tmp_path: Path) -> None:
    run(["env", "REFRACT_ACCOUNT=nobody", f"REFRACT_STATE={tmp_path}", "REFRACT_CLIENT=true",
         "unshare", "--mount", "sh", "-ec", f"""mount -t tmpfs -o size=64k none {tmp_path}
         fallocate -l 64k {tmp_path}/filler
         if {SCRIPT} up {__file__}; then exit 1; fi
         rm {tmp_path}/filler
         {SCRIPT} up {__file__}
         test -s {tmp_path}/addresses"""])


def test_every_rule_has_the_protocol_that_networkd_spares() -> None:
    block()
    assert shell("(ip -4 -d rule; ip -6 -d rule) | grep -v 'proto kernel' || true") == ""


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL])
@pytest.mark.parametrize("name", ["refract-device", "nft", "monitor"])
def test_the_block_is_kept_after_a_kill_by_name(name: str, how: int) -> None:
    block()
    whole = settings()
    shell("nft flush ruleset")
    for pid, words in processes().items():
        if name in words:
            end_process(pid, how)
    for event in ("true", "nft flush ruleset"):
        shell(event)
        wait_until(lambda: settings() == whole, "the whole block")


def test_down_ends_a_client_that_has_not_noticed_and_leaves_no_process() -> None:
    with device.folder() as home:
        (home / "client").write_text("#!/bin/sh\necho started\nexec sleep 60\n")
        (home / "client").chmod(0o755)
        with subprocess.Popen(
                ["env", "REFRACT_ACCOUNT=nobody", f"REFRACT_STATE={home}/state",
                 f"REFRACT_CLIENT={home}/client", SCRIPT, "up", __file__],
                stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as up:
            assert up.stdout and up.stdout.readline() == "started\n"
            run([SCRIPT, "down"])
            assert not any(words.endswith("sleep\00060\0") for words in processes().values())
            assert "nothing leaves" not in up.stdout.read()
    assert processes() == {}


def test_down_changes_nothing_on_a_machine_that_was_never_blocked() -> None:
    before = settings()
    run([SCRIPT, "down"])
    assert settings() == before


def test_the_package_cannot_be_removed_during_the_block() -> None:
    def objection(action: str) -> str:
        done = subprocess.run([ROOT / "packaging/prerm", action], capture_output=True, text=True)
        assert bool(done.returncode) == bool(done.stderr)
        return done.stderr

    block()
    assert "refract-device down" in objection("remove") and not objection("upgrade")
    run([SCRIPT, "down"])
    assert not objection("remove")
