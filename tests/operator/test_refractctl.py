"""refractctl on files alone. tests/lab/test_operations.py has it with running nodes."""

import configparser
import fcntl
import hashlib
import itertools
import json
import os
import shutil
import subprocess
import time
import tomllib
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from lab import profiles
from lab.fleet import NO_NAT, note_passed
from lab.plan import Options
from lab.runtime import BIN, ROOT, SEALED, lab_name
from stored_day import on_day

TAP = ("tap add tap0 --address 127.0.0.2 --client-interface a --decoy-interface b"
       " --backplane-interface c").split()


@pytest.fixture(scope="module")
def learned():
    return profiles.learned(f"{lab_name()}-ctl", Options(decoys=("news", "files")))


@pytest.fixture
def ctl(tmp_path):
    def run(*words, ok=True):
        done = subprocess.run(["unshare", "--net", BIN / "refractctl", *words], cwd=tmp_path,
                              capture_output=True, text=True)
        assert done.returncode == (0 if ok else 1), done.stderr
        return done.stdout + done.stderr

    run("init")
    run("set", "station", "persona", "libcurl")
    run(*TAP)
    run("relay", "add", "relay0", "--address", "127.0.0.3", *NO_NAT)
    note_passed(tmp_path, "news.example", "192.0.2.1", "192.0.2.9", "2001:db8::1")
    note_passed(tmp_path, "news.example", "192.0.2.1", port=8443)
    note_passed(tmp_path, "files.example", "192.0.2.2")
    return run


@pytest.fixture
def listed(ctl, learned):
    for number, (name, profile) in enumerate(learned.items(), 1):
        ctl("decoy", "add", f"{name}.example", f"--address=192.0.2.{number}", "--profile", profile)
    ctl("bundle")


def padded(profile, blocks):
    """Another sound profile: it has empty blocks after zlib's header, which ends at byte 23."""
    stored = profile.read_bytes()
    return stored[:23] + b"\0\0\0\xff\xff" * blocks + stored[23:]


def files(folder):
    return {str(path.relative_to(folder)): path.read_bytes()
            for path in folder.rglob("*") if path.is_file()}


@pytest.mark.parametrize("program",
                         ["refractctl", "refract-tap", "refract-relay", "refract-warden",
                          "refract-client"])
def test_help_and_version(program):
    command = ["unshare", "--net", BIN / program]
    assert f"Usage: {program}" in subprocess.check_output([*command, "--help"], text=True)
    assert subprocess.check_output([*command, "--version"], text=True).startswith(program)


@pytest.mark.parametrize("words, cause", [
    (["init"], "exists already"),
    (TAP, "tap0 has already"),
    (["set", "relay0", "shards", "0"], "must be from 1 to 64"),
    (["set", "tap0", "checkers", "17"], "must be from 1 to 16"),
    (["set", "relay0", "shard", "2"], "is not a setting"),
    (["set", "relay9", "shards", "2"], "no tap, relay or decoy named"),
    (["set", "station", "persona", "firefox"], "neither chromium, libcurl nor a file"),
    (["set", "station", "keys", "7"], "tag-7.key"),
    (["tap", "remove", "relay0"], "no tap named"),
    (["key", "retire"], "the only one"),
    (["bundle"], "needs a decoy"),
])
def test_a_bad_change_names_its_cause_and_changes_nothing(ctl, tmp_path, words, cause):
    before = files(tmp_path)
    assert cause in ctl(*words, ok=False)
    assert files(tmp_path) == before


def test_a_warden_needs_one_route_group_and_gets_no_key_but_its_own(ctl, listed, tmp_path):
    ctl("tap", "add", "tap1", "--address", "127.0.0.4", *TAP[5:], "--clients", "198.18.0.0/16")
    add = "warden", "add", "warden0", "--address", "127.0.0.5", "--taps", "tap0"
    assert 'no tap named "tap9"' in ctl(*add, "tap9", ok=False)
    assert "need the same clients" in ctl(*add, "tap1", ok=False)
    ctl("set", "tap1", "clients", "[]")
    ctl(*add, "tap1")
    ctl("tap", "confirm", "tap1", "--second-way")
    ctl("export", "warden0", "out")
    fleet = tomllib.loads((tmp_path / "out/fleet.toml").read_text())
    assert [tap.get("second_way") for tap in fleet["tap"]] == [None, True]
    assert {key.stem for key in tmp_path.glob("out/keys/*")} == {"node-warden0", "peer-warden0"}
    assert not list(tmp_path.glob("out/**/*.profile"))
    assert "warden0  warden  down" in ctl("status")
    ctl("warden", "remove", "warden0")


def test_a_node_gets_only_its_own_keys_and_they_are_private(ctl, listed, tmp_path):
    for node, of_its_kind in (("tap0", {"tag-1"}), ("relay0", {"relay-1", "wills"})):
        ctl("export", node, node)
        keys = list((tmp_path / node / "keys").iterdir())
        assert {key.stem for key in keys} == {"backplane", f"node-{node}", f"peer-{node}",
                                              *of_its_kind}
        assert {key.stat().st_mode & 0o777 for key in keys} == {0o600}
    (tmp_path / "keys/backplane.key").chmod(0o644)
    assert "chmod 600" in ctl("check", ok=False)


def test_rotation_renews_the_bundle_and_retiring_deletes_the_key(ctl, listed, tmp_path):
    ctl("key", "rotate")
    assert "station key  2" in ctl("bundle", "show", "bundle.txt")
    assert "still live" in ctl("key", "rotate", ok=False)
    assert "--copied" in ctl("key", "retire", ok=False)
    ctl("key", "retire", "--copied")
    assert {key.stem for key in tmp_path.glob("keys/*-?.key")} == {"tag-2", "relay-2"}


def test_a_key_stays_until_a_bundle_has_the_next(ctl, listed, tmp_path):
    (tmp_path / "bundle.txt").rename(tmp_path / "first.txt")
    ctl("key", "rotate")
    assert "station key  2" in ctl("bundle", "show", "bundle.txt")
    shutil.copy(tmp_path / "first.txt", tmp_path / "bundle.txt")
    assert "does not hold key 2" in ctl("key", "retire", "--copied", ok=False)
    ctl("key", "rotate")
    assert "station key  2" in ctl("bundle", "show", "bundle.txt")


@pytest.mark.parametrize("keys", ["[1]", "[2]"])
def test_no_other_command_takes_a_key_out(ctl, listed, tmp_path, keys):
    ctl("key", "rotate")
    before = files(tmp_path)
    assert "only `refractctl key retire`" in ctl("set", "station", "keys", keys, ok=False)
    assert files(tmp_path) == before


@pytest.mark.parametrize("keys", ["[1]", "[2]"])
def test_an_export_takes_no_live_key_out(ctl, listed, tmp_path, keys):
    ctl("key", "rotate")
    ctl("export", "tap0", "out")
    fleet, before = tmp_path / "fleet.toml", files(tmp_path / "out")
    fleet.write_text(fleet.read_text().replace("keys = [1, 2]", f"keys = {keys}"))
    assert "only `refractctl key retire`" in ctl("export", "tap0", "out", ok=False)
    assert files(tmp_path / "out") == before


def test_all_new_nodes_are_exported_at_once(ctl, listed, tmp_path):
    ctl("export", "tap0", "first")
    ctl("relay", "add", "relay1", "--address", "127.0.0.4", *NO_NAT, ok=False)
    assert "Exported 2 node(s)" in ctl("export-new", "out")
    keys = {str(key.relative_to(tmp_path)) for key in tmp_path.glob("out/*/keys/node-*")}
    assert keys == {f"out/{name}/keys/node-{name}.key" for name in ("relay0", "relay1")}


def test_an_export_loses_a_retired_key(ctl, listed, tmp_path):
    ctl("export", "tap0", "out")
    (tmp_path / "keys/node-tap0.key").unlink()
    ctl("key", "rotate")
    ctl("key", "retire", "--copied")
    ctl("export", "tap0", "out")
    assert [key.name for key in tmp_path.glob("out/keys/tag-*")] == ["tag-2.key"]


def test_a_full_disk_leaves_the_old_state_whole(ctl, listed, tmp_path):
    """No file may be as long as a bundle."""
    before = files(tmp_path)
    failed = subprocess.run(["unshare", "--net", "env", "--ignore-signal=XFSZ", "prlimit",
                             "--fsize=4000", BIN / "refractctl", "decoy", "remove",
                             "files.example"], cwd=tmp_path, capture_output=True, text=True)
    assert failed.returncode == 1 and "cannot write bundle.txt" in failed.stderr
    assert files(tmp_path) == before


def traced(folder, words, *options):
    return subprocess.run(["unshare", "--net", "strace", "-y", *options, BIN / "refractctl",
                           *words], cwd=folder, capture_output=True, text=True)


def test_each_new_name_is_synced_before_the_next(ctl, listed, tmp_path):
    calls = traced(tmp_path, ["key", "rotate"], "-e", "trace=rename,fsync").stderr.splitlines()
    renames = [(call, after) for call, after in zip(calls, calls[1:]) if call.startswith("rename")]
    assert len(renames) >= 5
    for call, after in renames:
        assert after.startswith("fsync") and f"<{Path(call.split(chr(34))[3]).parent}>" in after


def test_a_key_command_that_is_killed_at_any_step_can_be_run_again(ctl, listed, tmp_path_factory,
                                                                   tmp_path):
    for words, keys in ((["key", "rotate"], [1, 2]), (["key", "retire", "--copied"], [2])):
        start = shutil.copytree(tmp_path, tmp_path_factory.mktemp("start") / "folder")
        for step in itertools.count(1):
            for path in files(tmp_path):
                (tmp_path / path).unlink()
            shutil.copytree(start, tmp_path, dirs_exist_ok=True)
            kill = f"inject=fsync:signal=KILL:when={step}"
            if traced(tmp_path, words, "-e", kill).returncode == 0:
                break
            traced(tmp_path, words)
            assert tomllib.loads((tmp_path / "fleet.toml").read_text())["station"]["keys"] == keys
            assert "station key  2" in ctl("bundle", "show", "bundle.txt")
            assert any(tmp_path.glob("keys/*-1.key*")) == (1 in keys)
            ctl("apply")
        assert step > 5


@pytest.mark.parametrize("kind, name, own", [("decoy", "news.example", "surveys/news.example.json"),
                                             ("relay", "relay0", "keys/node-relay0.key")])
def test_a_removal_that_is_killed_at_any_step_is_whole_or_not_at_all(ctl, listed, tmp_path_factory,
                                                                     tmp_path, kind, name, own):
    (tmp_path / own).parent.mkdir(exist_ok=True)
    (tmp_path / own).touch(0o600)
    (tmp_path / own).write_text("0" * 64)
    start = shutil.copytree(tmp_path, tmp_path_factory.mktemp("start") / "folder")
    for step in itertools.count(1):
        for path in files(tmp_path):
            (tmp_path / path).unlink()
        shutil.copytree(start, tmp_path, dirs_exist_ok=True)
        kill = f"inject=fsync:signal=KILL:when={step}"
        words = [kind, "remove", name, *["--force"] * (kind == "relay")]
        if traced(tmp_path, words, "-e", kill).returncode == 0:
            break
        traced(tmp_path, ["apply"])
        assert (tmp_path / own).exists() == (name in (tmp_path / "fleet.toml").read_text())
    assert step > 5


def test_an_edit_that_was_refused_is_signed_by_no_later_command(ctl, listed, tmp_path):
    fleet = tmp_path / "fleet.toml"
    fleet.write_text(fleet.read_text().replace('"libcurl"', '"chromium"'))
    before = files(tmp_path)
    for words in (["apply"], ["resume", "relay0"], ["key", "rotate"], ["bundle"]):
        assert "not those of the persona" in ctl(*words, ok=False)
    assert files(tmp_path).items() >= before.items()


def test_stop_fails_for_a_node_that_it_cannot_order_and_only_start_undoes_it(ctl, tmp_path):
    said = ctl("stop", ok=False)
    assert "tap0 was not stopped" in said and "relay0 was not stopped" in said
    fleet = tmp_path / "fleet.toml"
    fleet.write_text(fleet.read_text().replace("handoffs = false", ""))
    assert "Handoffs stay off" in ctl("apply")
    assert "handoffs = false" in fleet.read_text()
    ctl("start")
    ctl("apply")
    assert "handoffs = true" in fleet.read_text()


def test_a_new_node_gets_neither_the_id_nor_the_key_of_a_removed_one(ctl, tmp_path):
    ctl("export", "relay0", "out")
    ctl("relay", "remove", "relay0", "--force")
    shutil.copy(tmp_path / "out/keys/node-relay0.key", tmp_path / "keys")
    ctl("relay", "add", "relay0", "--address", "127.0.0.3", *NO_NAT)
    assert tomllib.loads((tmp_path / "fleet.toml").read_text())["relay"][0]["id"] == 3
    assert not (tmp_path / "keys/node-relay0.key").exists()


def test_a_site_can_opt_out_before_it_is_listed(ctl, learned):
    add = ("decoy", "add", "news.example", "--address=192.0.2.1", "--profile", learned["news"])
    ctl("decoy", "opt-out", "News.Example")
    assert "opted out" in ctl(*add, ok=False)
    ctl("decoy", "remove", "news.example")
    ctl(*add)


@pytest.mark.parametrize("command", ["add", "import", "remove", "opt-out"])
def test_a_name_with_a_last_dot_takes_its_site_from_the_surveys(ctl, listed, learned, tmp_path,
                                                                command):
    record = tmp_path / "surveys/news.example.json"
    record.parent.mkdir()
    record.write_text("{}")
    shutil.copy(learned["news"], tmp_path / "news.example.profile")
    (tmp_path / "list").write_text("News.Example. 192.0.2.9")
    words = {"add": ["News.Example.", "--address=192.0.2.9", "--profile", learned["news"]],
             "import": ["list"]}
    ctl("decoy", command, *words.get(command, ["News.Example."]))
    assert not record.exists()


def test_set_takes_a_name_with_a_last_dot(ctl, listed, tmp_path):
    ctl("set", "News.Example.", "max_flows", "50")
    assert "max_flows = 50" in (tmp_path / "fleet.toml").read_text()


def test_a_last_dot_does_not_get_a_check_past_an_opt_out(ctl):
    ctl("decoy", "opt-out", "news.example")
    assert "opted out" in ctl("decoy", "check", "news.example.", "--address=192.0.2.1", ok=False)


def test_an_opt_out_fails_while_its_site_may_be_listed_under_another_name(ctl, listed):
    assert "but not news.example" in ctl("decoy", "opt-out", "www.news.example", ok=False)
    ctl("decoy", "opt-out", "goodnews.example")
    ctl("decoy", "opt-out", "news.example")


def test_a_new_backplane_key_is_not_said_to_be_where_it_is_not(ctl):
    ctl("stop", ok=False)
    assert "has not reached tap0, relay0" in ctl("key", "replace-backplane", ok=False)


def test_a_site_that_opts_out_leaves_the_bundle_for_good(ctl, listed, learned):
    ctl("decoy", "opt-out", "News.Example")
    shown = ctl("bundle", "show", "bundle.txt")
    assert "files.example" in shown and "news.example" not in shown
    assert shown.count("opted out") == 1
    assert "opted out" in ctl("decoy", "add", "news.example", "--address=192.0.2.1", "--profile",
                              learned["news"], ok=False)
    ctl("decoy", "opt-out", "never-listed.example")
    assert ctl("bundle", "show", "bundle.txt") == shown


def test_clients_are_told_of_a_site_that_opts_out_after_it_was_removed(ctl, listed):
    ctl("decoy", "remove", "news.example")
    assert "opted out" not in ctl("bundle", "show", "bundle.txt")
    ctl("decoy", "opt-out", "news.example")
    assert ctl("bundle", "show", "bundle.txt").count("opted out") == 1


@pytest.mark.parametrize("words", [
    ["apply"], ["decoy", "add", "news.example", "--address=192.0.2.1", "--profile", "own.profile"]])
def test_a_relay_still_reads_a_profile_that_was_replaced(ctl, listed, learned, tmp_path, words):
    def earlier():
        news = tomllib.loads((tmp_path / "fleet.toml").read_text())["decoy"][0]
        return [tmp_path / name for name in news.get("earlier_profiles", [])]

    def learn(blocks):
        (tmp_path / "own.profile").write_bytes(padded(learned["news"], blocks))
        return (tmp_path / "own.profile").read_bytes()

    def check():
        return subprocess.run([*SEALED, BIN / "refract-relay", "--fleet", tmp_path / "fleet.toml",
                               "--name", "relay0", "--check"], capture_output=True, text=True)

    first, second = learned["news"].read_bytes(), learn(1)
    ctl("set", "news.example", "profile", "own.profile")
    assert [path.read_bytes() for path in earlier()] == [first]
    learn(2)
    ctl(*words)
    assert [path.read_bytes() for path in earlier()] == [second, first]
    assert check().returncode == 0
    earlier()[1].write_text("cut short")
    assert earlier()[1].name in check().stderr and earlier()[1].name in ctl("check", ok=False)


def test_a_profile_that_no_client_could_be_sent_is_refused(ctl, learned, tmp_path):
    (tmp_path / "large").write_bytes(padded(learned["news"], 1_700_000))
    assert "fewer visits" in ctl("decoy", "add", "news.example", "--address=192.0.2.1",
                                 "--profile", "large", ok=False)


def test_init_leaves_a_station_that_has_lost_its_fleet_file_alone(ctl, tmp_path):
    (tmp_path / "fleet.toml").unlink()
    assert ".fleet.sent" in ctl("init", ok=False)


def test_a_clock_that_is_far_behind_signs_no_expired_bundle(ctl, tmp_path, learned):
    ctl("decoy", "add", "news.example", "--address=192.0.2.1", "--profile", learned["news"])
    signed = [subprocess.run(["unshare", "--net", *on_day(day), BIN / "refractctl", "bundle"],
                             cwd=tmp_path, capture_output=True, text=True)
              for day in ("2027-01-01 00:00:00", "2025-01-01 00:00:00")]
    assert signed[0].returncode == 0 and "clock" in signed[1].stderr
    assert "2028-01-01" in ctl("bundle", "show", "bundle.txt")


def test_a_change_under_a_date_that_is_far_ahead_holds_up_no_later_one(ctl, tmp_path, listed):
    def on(day, *words):
        return subprocess.check_output(["unshare", "--net", *on_day(f"{day} 00:00:00"),
                                        BIN / "refractctl", *words], cwd=tmp_path, text=True)

    on("2092-01-01", "apply")
    assert "Signed a new" in on("2090-01-01", "decoy", "opt-out", "files.example")
    on("2090-01-01", "bundle")
    shown = on("2090-01-01", "bundle", "show", "bundle.txt")
    assert "2091-01-01" in shown and "files.example" not in shown


def test_a_new_station_key_is_not_one_that_was_lying_about(ctl, tmp_path, listed):
    for half in ("tag", "relay"):
        shutil.copy(tmp_path / f"keys/{half}-1.key", tmp_path / f"keys/{half}-2.key")
    ctl("key", "rotate")
    assert len({key.read_text() for key in tmp_path.glob("keys/*-[12].key")}) == 4


def test_a_bundle_can_be_signed_after_the_last_decoy_has_opted_out(ctl, listed):
    ctl("decoy", "opt-out", "files.example")
    ctl("decoy", "opt-out", "news.example", ok=False)
    said = ctl("bundle")
    assert said.count("opted out") == 2 and "news.example" not in said


def test_a_profile_that_has_anothers_id_is_refused(ctl, tmp_path, learned):
    stored = learned["files"].read_bytes()
    pieces = zlib.decompress(stored[21:]).split(b"files.example")

    def body(number):
        return f"{number:05x}.example".encode().join(pieces)

    def add(number, ok):
        name = f"{number:05x}.example"
        (tmp_path / "new").write_bytes(stored[:21] + zlib.compress(body(number)))
        note_passed(tmp_path, name, "192.0.2.1")
        return ctl("decoy", "add", name, "--address=192.0.2.1", "--profile=new", ok=ok)

    # An id has 32 bits, so two of about 80,000 are equal.
    seen = {}
    for second in range(0x100000):
        first = seen.setdefault(hashlib.blake2b(body(second), digest_size=32).digest()[:4], second)
        if first != second:
            break
    add(first, ok=True)
    assert "have the same id" in add(second, ok=False)


def test_export_new_goes_on_with_a_node_whose_export_failed(ctl, tmp_path):
    (tmp_path / "out").mkdir()
    (tmp_path / "out/relay0").touch()
    ctl("export-new", "out", ok=False)
    (tmp_path / "out/relay0").unlink()
    ctl("export-new", "out")
    for name in ("relay0", "tap0"):
        key = f"keys/node-{name}.key"
        assert (tmp_path / "out" / name / key).read_text() == (tmp_path / key).read_text()


@pytest.mark.parametrize("words, cause", [
    (("warden0", "taps", '["tap0", "tpa1"]'), 'lists no tap named "tpa1"'),
    (("tap1", "clients", "198.51.100.0/24"), "tap1 cannot carry all clients of tap0")])
def test_set_meets_the_checks_of_a_new_warden(ctl, words, cause):
    ctl("tap", "add", "tap1", "--address=127.0.0.4", *TAP[5:])
    ctl("warden", "add", "warden0", "--address=127.0.0.5", "--taps", "tap0", "tap1")
    assert cause in ctl("set", *words, ok=False)
    ctl("tap", "remove", "tap1")
    ctl("set", "limits", "streams_per_tunnel", "99")


def test_any_change_renews_a_bundle_that_has_spent_half_of_its_life(ctl, tmp_path, learned):
    def on(day, *words):
        return subprocess.check_output([*SEALED, *on_day(f"{day} 12:00:00"), BIN / "refractctl",
                                        *words], cwd=tmp_path, text=True)

    ctl("decoy", "add", "news.example", "--address=192.0.2.1", "--profile", learned["news"])
    on("2027-01-01", "bundle", "--days", "20")
    for day, expires in (("2027-01-10", "2027-01-21"), ("2027-01-12", "2027-02-01")):
        on(day, "apply")
        assert expires in on(day, "bundle", "show", "bundle.txt")


def test_a_stolen_tap_has_no_key_that_two_other_nodes_speak_under(ctl, listed, tmp_path):
    ctl(*(word.replace("tap0", "tap1").replace("0.2", "0.4") for word in TAP))
    keys = []
    for node in ("tap0", "tap1", "relay0"):
        ctl("export", node, node)
        keys.append(set(files(tmp_path / node / "keys").values()))
        (tmp_path / f"keys/node-{node}.key").unlink()
    # Those two recognise tokens and tags. tests/tap/authentication_test.cpp tries to speak by them.
    stolen, *others = keys
    assert stolen & set.union(*others) == {(tmp_path / f"keys/{name}.key").read_bytes()
                                           for name in ("backplane", "tag-1")}


def test_a_removed_nodes_peer_key_is_not_known_again_under_its_name(ctl, tmp_path):
    before = set((tmp_path / "peers.txt").read_text().splitlines())
    ctl("relay", "remove", "relay0")
    assert not (tmp_path / "keys/peer-relay0.key").exists()
    ctl("relay", "add", "relay0", "--address", "127.0.0.3", *NO_NAT)
    after = set((tmp_path / "peers.txt").read_text().splitlines())
    assert [line.split()[0] for line in before & after] == ["tap0"] and len(after) == 2


def test_a_new_profile_leaves_a_decoy_on_its_port(ctl, learned, tmp_path):
    add = ("decoy", "add", "news.example", "--address=192.0.2.1", "--profile", learned["news"])
    ctl(*add, "--port=8443")
    ctl(*add)
    assert tomllib.loads((tmp_path / "fleet.toml").read_text())["decoy"][0]["port"] == 8443


def test_a_relay_names_what_its_host_lacks(ctl, listed, tmp_path):
    ctl("set", "relay0", "egress_addresses", "192.0.2.9")
    # A new network namespace has no route.
    script = 'ip address add 198.18.0.1/32 dev lo && exec "$@"'
    said = subprocess.run(["unshare", "--net", "sh", "-c", script, "sh", BIN / "refract-relay",
                           "--fleet", tmp_path / "fleet.toml", "--name", "relay0", "--check"],
                          capture_output=True, text=True).stderr
    assert "no interface has the address 192.0.2.9" in said and "no route to tap0" in said
    assert "no default route" in said


def test_a_check_as_root_names_what_the_unit_could_not_use(ctl, listed, tmp_path):
    def check():
        return subprocess.run([*SEALED, BIN / "refract-relay", "--fleet", tmp_path / "fleet.toml",
                               "--name", "relay0", "--check"], capture_output=True, text=True)

    assert check().returncode == 0
    key = tmp_path / "keys" / "backplane.key"
    shutil.chown(key, "nobody")
    assert f"the unit could not use {key}" in check().stderr
    subprocess.run(["chown", "-R", "nobody", tmp_path], check=True)
    assert check().returncode == 0, "a relay's unit has a user of its own"
    ctl("set", "relay0", "metrics", "127.0.0.1:80")
    assert "could not listen on port 80" in check().stderr


def test_a_profile_of_another_site_is_refused(ctl, learned):
    said = ctl("decoy", "add", "files.example", "--address=192.0.2.1", "--profile", learned["news"],
               ok=False)
    assert "learned from news.example" in said


def test_an_untidy_decoy_list_reads_as_a_clean_one(ctl, learned, tmp_path):
    for name, profile in learned.items():
        (tmp_path / f"{name}.example.profile").write_bytes(profile.read_bytes())
    (tmp_path / "list").write_text("news.example 192.0.2.1\nfiles.example 192.0.2\n")
    assert 'list:2: "192.0.2" is not an address' in ctl("decoy", "import", "list", ok=False)
    (tmp_path / "list").write_bytes(
        b"\xef\xbb\xbf# ours\r\n  NEWS.example \t192.0.2.1, 2001:DB8::1 \r\n\r\n"
        b"Files.Example,192.0.2.2")
    ctl("decoy", "import", "list")
    decoys = tomllib.loads((tmp_path / "fleet.toml").read_text())["decoy"]
    assert [(decoy["name"], len(decoy["addresses"])) for decoy in decoys] == [
        ("news.example", 2), ("files.example", 1)]


def test_a_decoy_list_may_have_its_columns_in_any_order_and_others_too(ctl, learned, tmp_path):
    for name, profile in learned.items():
        (tmp_path / f"{name}.example.profile").write_bytes(profile.read_bytes())
    (tmp_path / "list").write_text("192.0.2.1 news.example\n"
                                   "2,files.example,192.0.2.2,AS64500,0.5,2026-01-02 10:00:00\n")
    ctl("decoy", "import", "list")
    decoys = tomllib.loads((tmp_path / "fleet.toml").read_text())["decoy"]
    assert {decoy["name"]: decoy["addresses"] for decoy in decoys} == {
        "news.example": ["192.0.2.1"], "files.example": ["192.0.2.2"]}


@pytest.mark.parametrize("text", [
    "news.example,192.0.2.9\nNews.Example.,2001:db8::1\nnews.example,2001:DB8:0::1\n",
    "news.example. 300 IN A 192.0.2.9\nnews.example. 300 IN AAAA 2001:db8::1\n",
    "Our sites\nhost,IPv4,IPv6\nnews.example,192.0.2.9,[2001:db8::1]\n",
    "news.example,\"['192.0.2.9', '2001:db8::1']\"\n",
    'news.example,192.0.2.9,"our #1",2001:db8::1 # 192.0.2.1\n',
    "| news.example | 192.0.2.9 |\u00a0\u201c2001:db8::1\u201d |\n"])
def test_a_decoy_list_loses_no_address(ctl, listed, learned, tmp_path: Path, text: str) -> None:
    shutil.copy(learned["news"], tmp_path / "news.example.profile")
    (tmp_path / "list").write_text(text)
    ctl("decoy", "import", "list")
    decoys = tomllib.loads((tmp_path / "fleet.toml").read_text())["decoy"]
    assert decoys[0]["addresses"] == ["192.0.2.9", "2001:db8::1"]


def test_a_decoy_list_names_the_line_of_what_it_would_lose(ctl, learned, tmp_path: Path) -> None:
    for name, profile in learned.items():
        shutil.copy(profile, tmp_path / f"{name}.example.profile")
    for more in ("v6=2001:db8::1", "ip:192.0.2.9", "192.O.2.9", "192.0.2.l", "2001:dg8::1",
                 "files.example"):
        (tmp_path / "list").write_text(f"\nnews.example 192.0.2.1 {more}\n")
        said = ctl("decoy", "import", "list", ok=False)
        assert "list:2: " in said and more in said


@pytest.mark.parametrize("first", ["check", "bundle"])
def test_a_new_persona_needs_new_profiles_of_http_1_too(ctl, learned, first: str) -> None:
    ctl("decoy", "add", "files.example", "--address=192.0.2.2", "--profile", learned["files"])
    ctl(first)
    assert "needs a new profile" in ctl("set", "station", "persona", "chromium", ok=False)


def test_curls_visits_in_http_1_are_not_listed_for_chromium(ctl, learned) -> None:
    ctl("set", "station", "persona", "chromium")
    assert "not those of the persona chromium" in ctl(
        "decoy", "add", "files.example", "--address=192.0.2.2", "--profile", learned["files"],
        ok=False)


def test_what_would_expose_users_is_not_signed(ctl, listed, learned, tmp_path):
    ctl("decoy", "remove", "files.example")
    before = files(tmp_path)
    assert "not those of the persona" in ctl("set", "station", "persona", "chromium", ok=False)
    assert "last decoy" in ctl("decoy", "remove", "news.example", ok=False)
    recording = learned["news"].parent
    keys = (recording / "client0.keys").read_text().splitlines(keepends=True)
    (tmp_path / "some.keys").write_text("".join(keys[:20]))
    ctl("profile", "learn", "--capture", recording / "client0.pcap", "--keylog", "some.keys",
        "--host", "news.example", "--out", "few")
    assert "and needs 16" in ctl("decoy", "add", "news.example", "--address=192.0.2.1",
                                 "--profile", "few", ok=False)
    assert files(tmp_path).items() >= before.items()


def test_a_name_of_endless_dots_is_refused(ctl, tmp_path):
    fleet = tmp_path / "fleet.toml"
    sound = fleet.read_text()
    for name in ("a." * 100_000 + "a", "'#,'." * 100_000 + "a", '"\\"".' * 100_000 + "a"):
        fleet.write_text(f'{sound}x = """a""""\n[{name}]\n')
        assert "more than 16 dots" in ctl("check", ok=False)
    fleet.write_text(f"{sound}# {'.' * 99}\n")
    ctl("check")


def test_a_small_bundle_cannot_swell_in_the_client(tmp_path):
    bundle = ROOT / "tests/operator/swelling-bundle.txt"
    said = subprocess.run(["prlimit", f"--data={200 << 20}", "unshare", "--net",
                           *on_day("2027-01-05 20:00:00"), BIN / "refract-client", bundle,
                           "--publisher", "f0d5-49da-4d9a-71e3-eab0-4480-2007-10b6",
                           "--state", tmp_path],
                          stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=30)
    assert said.returncode == 1 and "the profile is damaged" in said.stderr


def test_commands_at_once_lose_no_change(ctl):
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda i: ctl("relay", "add", f"r{i}", f"--address=127.1.{i}.1", *NO_NAT),
                      range(8)))
    nodes = json.loads(ctl("status", "--json"))["nodes"]
    assert [node["state"] for node in nodes] == ["down"] * 10


@pytest.mark.parametrize("words", [["apply"], ["bundle"], ["key", "replace-backplane"]])
def test_whatever_sends_the_fleet_file_waits_its_turn(ctl, tmp_path, words):
    """Or it could undo a `stop` or an opt-out with the file that it had read before."""
    folder = os.open(tmp_path, os.O_RDONLY)
    fcntl.flock(folder, fcntl.LOCK_EX)
    with subprocess.Popen(["unshare", "--net", BIN / "refractctl", *words],
                          cwd=tmp_path) as command:
        while command.poll() is None and f"WRITE {command.pid} " not in Path(
                "/proc/locks").read_text():
            time.sleep(0.01)
        waits = command.poll() is None
        os.close(folder)
    assert waits


@pytest.mark.parametrize("kind", ["tap", "relay"])
def test_systemd_never_gives_up_on_a_node(kind):
    unit = configparser.ConfigParser(interpolation=None, strict=False)
    unit.read(ROOT / f"packaging/systemd/refract-{kind}@.service")
    assert unit["Service"]["Restart"] == "always"
    assert unit["Unit"].get("StartLimitIntervalSec") == "0"


def test_the_last_decoy_to_opt_out_leaves_the_bundle_too(ctl, listed):
    ctl("decoy", "opt-out", "files.example")
    assert "go on trying it" in ctl("decoy", "opt-out", "news.example", ok=False)
    shown = ctl("bundle", "show", "bundle.txt")
    assert "news.example" not in shown and shown.count("opted out") == 2


def test_lifting_the_last_opt_out_leaves_a_bundle_that_clients_take(ctl, listed, learned):
    ctl("decoy", "remove", "files.example")
    ctl("decoy", "opt-out", "news.example", ok=False)
    shown = ctl("bundle", "show", "bundle.txt")
    ctl("decoy", "remove", "news.example")
    assert ctl("bundle", "show", "bundle.txt") == shown and "opted out" in shown
    ctl("decoy", "add", "news.example", "--address=192.0.2.1", "--profile", learned["news"])
    shown = ctl("bundle", "show", "bundle.txt")
    assert "news.example" in shown and "opted out" not in shown


def test_a_station_that_lists_no_decoy_takes_only_opt_outs_from_users(ctl, listed, tmp_path):
    fleet = tmp_path / "fleet.toml"
    fleet.write_text(fleet.read_text().replace("[[decoy]]", "[[decoy]]\nunlisted = true"))
    shown = ctl("bundle", "show", "bundle.txt")
    ctl("apply")
    assert ctl("bundle", "show", "bundle.txt") == shown
    ctl("decoy", "opt-out", "news.example", ok=False)
    shown = ctl("bundle", "show", "bundle.txt")
    assert "files.example" in shown and "news.example" not in shown


def test_alert_rules_pass_promtool():
    assert "SUCCESS" in subprocess.check_output(
        ["promtool", "check", "rules", ROOT / "packaging/alerts.yml"], text=True)


def test_a_new_tap_only_observes_until_its_source_filter_is_confirmed(ctl, tmp_path):
    assert "say what you confirm" in ctl("tap", "confirm", "tap0", ok=False)
    assert "source_filter = false" in (tmp_path / "fleet.toml").read_text()
    assert "tap0 is in service" in ctl("tap", "confirm", "tap0", "--source-filter")


def test_stored_leases_hold_up_no_removal(ctl, tmp_path: Path) -> None:
    for number in (1, 2):
        ctl("tap", "add", f"tap{number}", "--address", f"127.0.1.{number}", *TAP[5:])
    fleet = tmp_path / "fleet.toml"
    stored = '[[tap]]\nnot_in_series = true\nlease = "leaving_out"'
    fleet.write_text(fleet.read_text().replace("[[tap]]", stored))
    ctl("apply", "--copied")
    ctl("tap", "remove", "tap2")
    assert fleet.read_text().count(stored) == 2
