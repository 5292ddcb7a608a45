"""Batches reach running relays, with no new bundle."""

import itertools
import zlib

import pytest

from lab.runtime import wait_until
from running_station import Operator, another_profile

POOL = "pools/news.example"


def add_batch(ctl, content, ok=True):
    (ctl.root / "batch").write_bytes(content)
    return ctl("decoy", "add-batch", ctl.root / "batch", ok=ok)


def states(folder):
    return [line.split()[1] for line in (folder / POOL / "index.txt").read_text().splitlines()]


def test_a_batch_is_opened_with_no_new_bundle_and_is_recovered(ctl):
    ctl("apply")
    ctl.back_up()
    relay, names = ctl.root / "relay0", ("bundle.txt", "fleet.toml")
    before = [(relay / name).read_text() for name in names]
    add_batch(ctl, another_profile(0))
    assert states(relay) == ["open"]
    assert [(relay / name).read_text() for name in names] == before
    assert not (ctl.root / "tap0/pools").exists()
    assert "has that batch already" in add_batch(ctl, another_profile(1), ok=False)
    ctl.restore()
    ctl("recover")
    ctl("apply")
    assert (ctl.folder / POOL / "0.profile").read_bytes() == (
        relay / POOL / "0.profile").read_bytes()


def test_a_batch_waits_while_most_relays_lack_it(ctl):
    with ctl.not_reaching("relay0"):
        add_batch(ctl, another_profile(0), ok=False)
    assert states(ctl.folder) == ["waiting"]
    add_batch(ctl, another_profile(0))
    assert states(ctl.root / "relay0") == ["open"]


def test_a_tap_that_is_down_holds_no_batch_up(ctl):
    with ctl.not_reaching("tap0"):
        assert "not every node has it" in add_batch(ctl, another_profile(0), ok=False)
    assert states(ctl.root / "relay0") == ["open"]


def test_a_batch_brings_no_posts_to_a_site_that_has_not_consented(ctl):
    stored = another_profile(0)
    body = zlib.decompress(stored[21:]).replace(b"GET /", b"PUT /", 1)
    assert "has not consented" in add_batch(ctl, stored[:21] + zlib.compress(body), ok=False)


def test_a_bad_batch_is_refused_and_a_damaged_pool_holds_nothing_up(ctl):
    old = (ctl.folder / ctl.decoys()[0]["profile"]).read_bytes()
    assert "learn it again" in add_batch(ctl, old, ok=False)
    assert "not a profile" in add_batch(ctl, b"words", ok=False)
    add_batch(ctl, another_profile(0))
    for name in ("0.profile", "index.txt"):
        (ctl.folder / POOL / name).write_text("words")
        ctl("apply")
        assert (ctl.root / "relay0" / POOL / name).read_text() == "words"


@pytest.mark.parametrize("way", ["set", "edit", "in place", "killed"])
def test_no_batch_outlives_its_sites_profile(ctl: Operator, way: str) -> None:
    (ctl.folder / "own").write_bytes(another_profile(1))
    ctl("set", "news.example", "profile", "own")
    add_batch(ctl, another_profile(0))
    (ctl.folder / ("own" if way == "in place" else "newer")).write_bytes(another_profile(2))
    if way == "set":
        ctl("set", "news.example", "profile", "newer")
    elif way != "in place":
        ctl.edit('"own"', '"newer"')
    state, steps = (ctl.folder / "state.txt").read_text(), itertools.count(1)
    while way == "killed" and (ctl.folder / "state.txt").read_text() == state:
        ctl.killed(next(steps), "apply")
    ctl("apply")
    assert states(ctl.root / "relay0") == ["closed"]
    since = int((ctl.root / "relay0" / POOL / "index.txt").read_text().split()[2])
    assert since < ctl.decoys()[0]["learned"], "or users would keep the shares that they hold"


def test_a_batch_of_another_persona_is_closed(ctl: Operator) -> None:
    """Version 0.5.0 left such batches open. curl's SETTINGS allow 100 streams."""
    add_batch(ctl, another_profile(0))
    batch = ctl.folder / POOL / "0.profile"
    stored = batch.read_bytes()
    body = zlib.decompress(stored[21:])
    assert b"\0\3\0\0\0\x64" in body
    batch.write_bytes(
        stored[:21] + zlib.compress(body.replace(b"\0\3\0\0\0\x64", b"\0\3\0\0\0\x65")))
    ctl("apply")
    assert states(ctl.root / "relay0") == ["closed"]


def test_a_relay_loads_a_batch_and_a_profile_that_are_copied_in(ctl: Operator) -> None:
    """Damaged ones, since a relay names those."""
    relay, log = ctl.root / "relay0", ctl.root / "nodes.log"
    (relay / POOL).mkdir(parents=True)
    for slot in (0, 1):
        (relay / POOL / "index.txt").write_text(f"{slot} open 0\n")
        wait_until(lambda: f"leaves out {POOL}/{slot}.profile" in log.read_text(), "a reload")
    profile = ctl.decoys()[0]["profile"]
    (relay / profile).write_text("words")
    wait_until(lambda: profile in ctl.page("relay0", "health"), "a reload")
