"""Open bugs of the operator's commands. Each has a file in journal/."""

import tomllib

import pytest

from running_station import Operator


def bug(number: int) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=f"bug {number}")


@bug(2041)
def test_a_restored_folder_that_reaches_no_node_surveys_nothing(ctl: Operator) -> None:
    ctl("apply")
    ctl.back_up()
    ctl("decoy", "opt-out", ctl.decoys()[0]["name"])
    ctl.restore()
    with ctl.not_reaching("tap0", "relay0"):
        if "Surveying" in ctl.run("decoy", "survey").stdout:
            pytest.fail("it surveys")


@bug(2042)
def test_a_spare_follows_a_drained_relays_egress_addresses(ctl: Operator) -> None:
    ctl("set", "relay0", "egress_addresses", "198.19.129.1")
    ctl("relay", "add", "spare", "--address=198.19.128.1", "--port=7400", "--draining")
    ctl.run("set", "relay0", "draining", "true")
    ctl.run("set", "relay0", "egress_addresses", "198.19.128.1")
    relay, spare = tomllib.loads(ctl.fleet.read_text())["relay"]
    assert relay["draining"] and relay["egress_addresses"] == "198.19.128.1"
    if spare["egress_addresses"] != relay["egress_addresses"]:
        pytest.fail("the spare keeps the old address")


@bug(2043)
def test_recover_gives_advice_that_works_if_the_taps_missed_a_rotation(ctl: Operator) -> None:
    ctl("apply")
    ctl("key", "retire", ok=len(list(ctl.folder.glob("keys/tag-*.key"))) > 1)
    ctl.back_up()
    with ctl.not_reaching("tap0"):
        ctl("key", "rotate", ok=False)
    ctl.restore()
    if "--from RELAY" in ctl("recover", ok=False):
        if ctl.run("recover", "--from=relay0").returncode:
            pytest.fail("the advised command fails")
