"""refractctl on files alone. tests/lab/test_operations.py has it with running nodes."""

import fcntl
import json
import os
import shutil
import subprocess
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from lab import profiles
from lab.plan import Options
from lab.runtime import BIN, ROOT, lab_name
from stored_day import on_day

TAP = ("tap add tap0 --address 127.0.0.2 --client-interface a --decoy-interface b"
       " --backplane-interface c").split()


@pytest.fixture(scope="module")
def learned():
    return profiles.learned(f"{lab_name()}-ctl", Options(decoys=("news", "files")))


@pytest.fixture
def ctl(tmp_path):
    def run(*words, ok=True):
        done = subprocess.run([BIN / "refractctl", *words], cwd=tmp_path, capture_output=True,
                              text=True)
        assert done.returncode == (0 if ok else 1), done.stderr
        return done.stdout + done.stderr

    run("init")
    run("set", "station", "persona", "libcurl")
    run(*TAP)
    run("relay", "add", "relay0", "--address", "127.0.0.3")
    return run


@pytest.fixture
def listed(ctl, learned):
    for number, (name, profile) in enumerate(learned.items(), 1):
        ctl("decoy", "add", f"{name}.example", f"--address=192.0.2.{number}", "--profile", profile)
    ctl("bundle")


def files(folder):
    return {str(path.relative_to(folder)): path.read_bytes()
            for path in folder.rglob("*") if path.is_file()}


@pytest.mark.parametrize("program",
                         ["refractctl", "refract-tap", "refract-relay", "refract-client"])
def test_help_and_version(program):
    assert f"Usage: {program}" in subprocess.check_output([BIN / program, "--help"], text=True)
    assert subprocess.check_output([BIN / program, "--version"], text=True).startswith(program)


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


def test_a_node_gets_only_its_own_keys_and_they_are_private(ctl, listed, tmp_path):
    for node, half in (("tap0", "tag"), ("relay0", "relay")):
        ctl("export", node, node)
        keys = list((tmp_path / node / "keys").iterdir())
        assert {key.stem for key in keys} == {"backplane", f"{half}-1", f"node-{node}"}
        assert {key.stat().st_mode & 0o777 for key in keys} == {0o600}
    (tmp_path / "keys/backplane.key").chmod(0o644)
    assert "chmod 600" in ctl("check", ok=False)


def test_rotation_renews_the_bundle_and_retiring_deletes_the_key(ctl, listed, tmp_path):
    ctl("key", "rotate")
    assert "station key  2" in ctl("bundle", "show", "bundle.txt")
    assert "still live" in ctl("key", "rotate", ok=False)
    ctl("key", "retire")
    assert {key.stem for key in tmp_path.glob("keys/*-*")} == {"tag-2", "relay-2"}


def test_a_site_that_opts_out_leaves_the_bundle_for_good(ctl, listed, learned):
    ctl("decoy", "opt-out", "News.Example")
    shown = ctl("bundle", "show", "bundle.txt")
    assert "files.example" in shown and "news.example" not in shown
    assert "opted out" in ctl("decoy", "add", "news.example", "--address=192.0.2.1", "--profile",
                              learned["news"], ok=False)


def test_a_relay_still_reads_a_profile_that_was_replaced(ctl, listed, learned, tmp_path):
    def news():
        return tomllib.loads((tmp_path / "fleet.toml").read_text())["decoy"][0]

    def check():
        return subprocess.run([BIN / "refract-relay", "--fleet", tmp_path / "fleet.toml", "--name",
                               "relay0", "--check"], capture_output=True, text=True)

    old = news()["profile"]
    (tmp_path / old).rename(tmp_path / "old.profile")
    fleet = tmp_path / "fleet.toml"
    fleet.write_text(fleet.read_text().replace(old, "old.profile"))
    ctl("decoy", "add", "news.example", "--address=192.0.2.1", "--profile", learned["news"])
    assert news()["earlier_profiles"] == ["old.profile"]
    assert check().returncode == 0
    (tmp_path / "old.profile").write_text("cut short")
    assert "old.profile" in check().stderr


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
        return subprocess.run([BIN / "refract-relay", "--fleet", tmp_path / "fleet.toml", "--name",
                               "relay0", "--check"], capture_output=True, text=True)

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
    ctl("decoy", "opt-out", "news.example")
    assert (tmp_path / "bundle.txt").read_bytes() == before["bundle.txt"]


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
        list(pool.map(lambda i: ctl("relay", "add", f"r{i}", f"--address=127.1.{i}.1"), range(8)))
    nodes = json.loads(ctl("status", "--json"))["nodes"]
    assert [node["state"] for node in nodes] == ["down"] * 10


@pytest.mark.parametrize("words", [["apply"], ["bundle"], ["key", "replace-backplane"]])
def test_whatever_sends_the_fleet_file_waits_its_turn(ctl, tmp_path, words):
    """Or it could undo a `stop` or an opt-out with the file that it had read before."""
    folder = os.open(tmp_path, os.O_RDONLY)
    fcntl.flock(folder, fcntl.LOCK_EX)
    with subprocess.Popen([BIN / "refractctl", *words], cwd=tmp_path) as command:
        while command.poll() is None and f"WRITE {command.pid} " not in Path(
                "/proc/locks").read_text():
            time.sleep(0.01)
        waits = command.poll() is None
        os.close(folder)
    assert waits


def test_alert_rules_pass_promtool():
    assert "SUCCESS" in subprocess.check_output(
        ["promtool", "check", "rules", ROOT / "packaging/alerts.yml"], text=True)
