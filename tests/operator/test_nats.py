"""No test from a relay finds every NAT, so the operator states them."""

import json
import re
import shutil
import subprocess
import tomllib

import pytest

from lab.fleet import NO_NAT
from lab.runtime import BIN
from running_station import Operator
from test_refractctl import files

NEW = ("relay", "add", "east", "--address", "127.0.0.20")


def last_relay(ctl: Operator) -> dict[str, object]:
    return tomllib.loads(ctl.fleet.read_text())["relay"][-1]


@pytest.mark.parametrize("words, cause", [
    ((), "Either may be `none`"),
    (NO_NAT[:1], "--nat64-prefixes"),
    (NO_NAT[1:], "--public-addresses"),
    ((NO_NAT[1], "--public-addresses", "none", "203.0.113.7"), '"none", which is not a prefix'),
    ((NO_NAT[0], "--nat64-prefixes=2001:db8::/80"), "32, 40, 48, 56, 64 or 96 bits"),
    ((NO_NAT[0], "--nat64-prefixes=192.0.2.1/32"), "must list IPv6 prefixes")])
def test_a_new_relay_needs_both_statements(ctl: Operator, words: tuple[str, ...],
                                           cause: str) -> None:
    ctl("apply")
    before = files(ctl.folder)
    assert cause in ctl(*NEW, *words, ok=False)
    assert files(ctl.folder) == before


def test_a_stored_relay_serves_nobody_and_status_asks_until_it_is_answered(ctl: Operator) -> None:
    ctl("apply")
    assert "serves nobody" in ctl.page("relay0", "health")
    ctl("relay", "add", "spare", "--address=198.19.128.1", "--port=7400", "--draining")
    ctl(*NEW, "--public-addresses=203.0.113.7", "--nat64-prefixes=2001:db8:64::/96")
    assert "to the host of relay0, spare?" in ctl("status")
    ctl("set", "relay0", "public_addresses", "None")
    said = ctl("status")
    assert "to the host of" not in said and "NAT64 within reach of relay0, spare?" in said
    ctl("set", "relay0", "nat64_prefixes", "[]")
    assert "serves nobody" not in ctl.page("relay0", "health")
    assert "NAT" not in ctl("status")


def test_a_second_relay_on_a_host_has_its_statements(ctl: Operator) -> None:
    ctl(*NEW, "--public-addresses=203.0.113.7", "--nat64-prefixes=2001:db8:64::/96")
    ctl("relay", "add", "spare", "--address=127.0.0.20", "--port=7400", "--metrics=127.0.0.1:9409")
    assert last_relay(ctl)["public_addresses"] == ["203.0.113.7"]
    assert last_relay(ctl)["nat64_prefixes"] == ["2001:db8:64::/96"]


class TestAnUpgrade:
    @pytest.fixture
    def daemons(self, tmp_path):
        """The tap says that it has an earlier version."""
        shutil.copy(BIN / "refract-relay", tmp_path)
        tap = shutil.copy(BIN / "refract-tap", tmp_path / "refract-tap")
        version = subprocess.check_output([tap, "--version"]).split()[-1]
        ours = b"(?<!LIBBPF_)" + re.escape(version) + b"(?=\0)"
        tap.write_bytes(re.sub(ours, b"0.5.0", tap.read_bytes()))
        return tmp_path

    def test_status_asks_nothing_whose_answer_an_older_node_would_refuse(self, ctl):
        ctl("apply")
        assert len({node["version"] for node in json.loads(ctl("status", "--json"))["nodes"]}) == 2
        assert "NAT" not in ctl.run("status").stderr

    def test_no_change_is_made_that_an_older_node_could_not_read(self, ctl):
        ctl("apply")
        before = files(ctl.folder)
        said = ctl("set", "relay0", "nat64_prefixes", "none", ok=False)
        assert "tap0 runs version 0.5.0, which cannot read relay.nat64_prefixes" in said
        assert files(ctl.folder) == before
        ctl("set", "relay0", "public_addresses", "none")
        ctl.edit('name = "tap0"', 'name = "tap0"\nSecond_Way = false')
        assert "cannot read tap.second_way" in ctl("drain", "relay0", ok=False)
