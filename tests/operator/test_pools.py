"""Batches reach running relays, with no new bundle."""

from running_station import another_profile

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


def test_a_bad_batch_is_refused_and_a_damaged_pool_holds_nothing_up(ctl):
    old = (ctl.folder / ctl.decoys()[0]["profile"]).read_bytes()
    assert "learn it again" in add_batch(ctl, old, ok=False)
    assert "not a profile" in add_batch(ctl, b"words", ok=False)
    add_batch(ctl, another_profile(0))
    for name in ("0.profile", "index.txt"):
        (ctl.folder / POOL / name).write_text("words")
        ctl("apply")
        assert (ctl.root / "relay0" / POOL / name).read_text() == "words"
