"""An operator's mishaps, with a running tap and relay that were exported by 0.3.0."""

import itertools
import json
import shutil
import subprocess
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest

from lab import profiles
from lab.plan import Options
from lab.runtime import BIN, lab_name, wait_until
from stored_day import on_day
from test_refractctl import files, padded
from test_released import HOST, STORED_AT


class Operator:
    def __init__(self, root, host):
        self.root, self.folder, self.host = root, root / "station", host

    def run(self, *words, under=()):
        return subprocess.run(
            ["nsenter", f"--net=/proc/{self.host.pid}/ns/net", *on_day(STORED_AT["0.3.0"]), *under,
             BIN / "refractctl", *words], cwd=self.folder, capture_output=True, text=True)

    def __call__(self, *words, ok=True):
        done = self.run(*words)
        assert done.returncode == (0 if ok else 1), done.stdout + done.stderr
        return done.stdout + done.stderr

    def states(self):
        return {node["state"] for node in json.loads(self("status", "--json"))["nodes"]}

    def decoys(self):
        return tomllib.loads((self.folder / "fleet.toml").read_text())["decoy"]

    @contextmanager
    def not_reaching(self, *names):
        keys = {key: key.read_text() for name in names
                for key in [self.folder / f"keys/node-{name}.key"]}
        for key in keys:
            key.write_text("0" * 64)
        yield
        for key, text in keys.items():
            key.write_text(text)

    def killed(self, step, *words):
        """Whether the command had that many syncs to be killed at."""
        kill = ["strace", "-e", f"inject=fsync:signal=KILL:when={step}"]
        return "killed by SIGKILL" in self.run(*words, under=kill).stderr

    @contextmanager
    def with_unfit_site(self):
        """Gives surveys the care of a site, on this host, that asks robots to stay away."""
        site, fleet = self.decoys()[0], self.folder / "fleet.toml"
        fleet.write_text(fleet.read_text().replace(f'"{site["addresses"][0]}"', '"198.19.128.1"'))
        (self.folder / "surveys").mkdir()
        (self.folder / f"surveys/{site['name']}.json").write_text('{"relay_ms": -9, "pause": 0}')
        (self.root / "robots.txt").write_text("User-agent: *\nDisallow: /\n")
        subprocess.run([*on_day("2020-01-01 00:00:00"), "openssl", "req", "-x509", "-days", "9999",
                        "-noenc", "-newkey", "rsa:2048", "-keyout", "site.key", "-out", "site.pem",
                        "-subj", "/CN=site", "-addext", f"subjectAltName=DNS:{site['name']}"],
                       cwd=self.root, check=True)
        with open(self.folder / tomllib.loads(fleet.read_text())["station"]["roots"], "a") as roots:
            roots.write((self.root / "site.pem").read_text())
        command = ["nsenter", f"--net=/proc/{self.host.pid}/ns/net", "openssl", "s_server",
                   "-accept", "198.19.128.1:443", "-cert", "site.pem", "-key", "site.key", "-WWW"]
        with subprocess.Popen(command, cwd=self.root, stdout=subprocess.PIPE, text=True) as server:
            try:
                assert any("ACCEPT" in line for line in server.stdout)
                yield
            finally:
                server.kill()

    def give_up_relays_branch(self, relays_change, taps_change):
        self("apply")
        self.back_up()
        with self.not_reaching("tap0"):
            self(*relays_change, ok=False)
        self.restore()
        with self.not_reaching("relay0"):
            self(*taps_change, ok=False)
        self("recover", "--from=tap0")

    def handed_out(self):
        return self("bundle", "show", self.root / "relay0/bundle.txt")

    def on_nodes(self):
        return [files(self.root / name) for name in ("tap0", "relay0")]

    def back_up(self):
        return shutil.copytree(self.folder, self.root / "backup")

    def restore(self):
        shutil.rmtree(self.folder)
        shutil.copytree(self.root / "backup", self.folder)


@pytest.fixture
def ctl(tmp_path):
    root = shutil.copytree(Path(__file__).with_name("released") / "0.3.0", tmp_path / "0.3.0")
    for key in root.glob("*/keys/*"):
        key.chmod(0o600)
    for name in ("station/fleet.toml", "station/.fleet.sent"):
        tables = (root / name).read_text().split("\n\n")
        (root / name).write_text("\n\n".join(
            table for table in tables if '"tap1"' not in table and '"relay1"' not in table))
    with subprocess.Popen(["unshare", "--net", "--mount", "sh", "-ec", HOST, BIN], cwd=root,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as host:
        assert host.stdout.readline()
        operator = Operator(root, host)
        wait_until(lambda: "down" not in operator.states(), "the nodes")
        yield operator


def test_a_backup_with_no_state_that_is_unpacked_over_the_folder_sends_nothing(ctl):
    backup = ctl.back_up()
    ctl("decoy", "opt-out", ctl.decoys()[0]["name"])
    held = ctl.on_nodes()
    shutil.copytree(backup, ctl.folder, dirs_exist_ok=True)
    assert "refractctl recover" in ctl("apply", ok=False)
    assert ctl.states() == {"ahead"}
    ctl("recover")
    ctl("apply")
    assert ctl.on_nodes() == held


def test_a_replaced_backplane_key_does_not_come_back(ctl):
    key = ctl.folder / "keys/backplane.key"
    stolen = key.read_text()
    ctl("apply")
    ctl("stop")
    ctl("key", "replace-backplane")
    held = ctl.on_nodes()
    key.write_text(stolen)
    assert "refractctl recover" in ctl("apply", ok=False)
    ctl("recover")
    ctl("apply")
    assert ctl.on_nodes() == held


def test_the_only_copy_of_a_listed_profile_is_not_lost(ctl):
    ctl("apply")
    path = ctl.folder / ctl.decoys()[0]["profile"]
    old, held = path.read_bytes(), ctl.on_nodes()
    path.write_bytes(padded(path, 1))
    assert "no longer holds" in ctl("apply", ok=False)
    assert ctl.on_nodes() == held
    ctl("recover")
    assert path.read_bytes() == old
    for words in (["probe"], ["learn", "--capture=a", "--keylog=b", "--host=c", "--out"]):
        assert "the station's own copy" in ctl("profile", *words, path, ok=False)


def test_a_profile_that_was_replaced_before_the_first_state_is_kept(ctl):
    first = ctl.decoys()[0]["profile"]
    old = (ctl.folder / first).read_bytes()
    for name in ("station/fleet.toml", "station/.fleet.sent"):
        (ctl.root / name).write_text((ctl.root / name).read_text().replace(first, "own.profile"))
    (ctl.root / "relay0/own.profile").write_bytes(old)
    (ctl.folder / "own.profile").write_bytes(padded(ctl.folder / first, 1))
    ctl("apply")
    assert [(ctl.root / "relay0" / name).read_bytes()
            for name in ctl.decoys()[0].get("earlier_profiles", [])] == [old]


def test_no_relay_hands_out_a_key_before_it_is_copied_to_a_tap_that_takes_no_orders(ctl):
    ctl("apply")
    ctl("key", "retire")
    ctl(*"tap add own --address 198.19.128.9 --client-interface a --decoy-interface b"
        " --backplane-interface c".split())
    ctl.run("key", "rotate")
    ctl("apply")
    assert "station key  2" in ctl("bundle", "show", ctl.root / "relay0/bundle.txt")
    assert "--copied" in ctl("key", "rotate", ok=False)
    ctl("key", "rotate", "--copied")
    assert "station key  3" in ctl("bundle", "show", ctl.root / "relay0/bundle.txt")


def test_a_survey_unlists_nothing_while_a_node_may_not_know_the_setting(ctl):
    with ctl.with_unfit_site():
        assert "may be too old" in ctl("decoy", "survey", ok=False)
        assert "may be too old" not in ctl("decoy", "survey", ok=False)


@pytest.mark.parametrize("words, remedy",
                         [(["bundle"], []), (["key", "rotate"], ["--from=relay0"])])
def test_a_folder_is_recovered_after_a_change_that_reached_only_the_taps(ctl, words, remedy):
    ctl("apply")
    ctl("key", "retire")
    ctl.back_up()
    (ctl.folder / "keys/node-relay0.key").write_text("0" * 64)
    ctl(*words, ok=False)
    ctl.restore()
    if remedy:
        assert "--from RELAY" in ctl("recover", ok=False)
    ctl("recover", *remedy)
    ctl("apply")
    assert not ctl.states() & {"ahead", "outdated", "down"}
    assert "station key  2" in ctl("bundle", "show", ctl.root / "relay0/bundle.txt")


def test_a_removal_that_is_killed_leaves_no_record_to_list_the_site_again_by(ctl):
    name = ctl.decoys()[0]["name"]
    record = ctl.folder / f"surveys/{name}.json"
    record.parent.mkdir()
    record.write_text("{}")
    ctl("apply")
    ctl.back_up()
    for step in itertools.count(1):
        ctl.run("decoy", "remove", name,
                under=["strace", "-e", f"inject=fsync:signal=KILL:when={step}"])
        if ctl.decoys()[0]["name"] != name:
            break
        assert step < 30
        ctl.restore()
    ctl("apply")
    assert not record.exists()


def test_recover_keeps_the_record_of_a_site_that_has_no_table(ctl):
    record = ctl.folder / "surveys/resting.example.json"
    record.parent.mkdir()
    record.write_text("{}")
    ctl("apply")
    ctl("recover")
    assert record.exists()


def test_recover_finds_the_persona_and_roots_in_an_older_bundle(ctl):
    def capture(name):
        ctl("persona", "capture", "--name", name, "--out", "own.json", "--", "curl", "-qL",
            "--noproxy", "*", "--cacert", "{ca}", "{url}")
        ctl("set", "station", "persona", "own.json")

    capture("old")
    ctl.back_up()
    with (ctl.folder / "ca.pem").open("a") as roots:
        roots.write("# renewed\n")
    capture("new")
    with ctl.not_reaching("relay0"):
        ctl("bundle", ok=False)
    ctl.restore()
    ctl("recover")
    assert json.loads((ctl.folder / "own.json").read_text())["name"] == "new"
    assert "renewed" in (ctl.folder / "ca.pem").read_text()
    ctl("apply")


def test_recover_does_not_take_older_roots_for_those_that_no_relay_got(ctl):
    ctl("apply")
    ctl.back_up()
    with (ctl.folder / "ca.pem").open("a") as roots:
        roots.write("# renewed\n")
    with ctl.not_reaching("relay0"):
        ctl("apply", ok=False)
    ctl.restore()
    assert "the newest ca.pem" in ctl("recover", ok=False)
    ctl("recover", "--from=relay0")
    ctl("apply")


@pytest.mark.parametrize("away", [[], ["relay0"]])
def test_what_a_relay_gave_users_outlives_its_branch(ctl, away):
    relearned, kept, gone = ctl.decoys()
    ctl("apply")
    ctl.back_up()
    newer = padded(ctl.folder / relearned["profile"], 1)
    (ctl.folder / "newer").write_bytes(newer)
    with ctl.not_reaching("tap0"):
        ctl("set", relearned["name"], "profile", "newer", ok=False)
        ctl("decoy", "opt-out", gone["name"], ok=False)
    ctl.restore()
    with ctl.not_reaching("relay0"):
        ctl("decoy", "remove", kept["name"], ok=False)
    ctl("recover", "--from=tap0")
    with ctl.not_reaching(*away):
        ctl("apply", ok=not away)
    ctl("apply")
    now = {decoy["name"]: decoy for decoy in ctl.decoys()}
    assert newer in [(ctl.root / "relay0" / name).read_bytes()
                     for name in now[relearned["name"]].get("earlier_profiles", [])]
    assert kept["name"] in ctl("bundle", "show", ctl.root / "relay0/bundle.txt")
    assert now[gone["name"]]["opted_out"]
    ctl("decoy", "remove", kept["name"])
    assert kept["name"] not in ctl("bundle", "show", ctl.root / "relay0/bundle.txt")


def test_a_given_up_relay_that_answers_late_is_not_overwritten(ctl):
    name = ctl.decoys()[0]["name"]
    ctl.give_up_relays_branch(["bundle"], ["decoy", "remove", name])
    state, held = (ctl.folder / "state.txt").read_text(), files(ctl.root / "relay0")
    slowly = ["strace", "-e", "inject=fsync:delay_exit=300000"]
    with ThreadPoolExecutor() as pool, ctl.not_reaching("relay0"):
        change = pool.submit(ctl.run, "bundle", under=slowly)
        wait_until(lambda: (ctl.folder / "state.txt").read_text() != state, "the new state")
    assert change.result().returncode == 1
    assert files(ctl.root / "relay0") == held
    assert "refractctl apply" in ctl("export", "relay0", ctl.root / "anew", ok=False)
    ctl("apply")
    assert name in ctl.handed_out()
    ctl("export", "relay0", ctl.root / "anew")


def test_an_address_that_a_relay_gave_users_outlives_its_branch(ctl):
    decoy = ctl.decoys()[0]
    ctl.give_up_relays_branch(["set", decoy["name"], "addresses", '["198.19.4.99"]'], ["bundle"])
    ctl("apply")
    listed = tomllib.loads((ctl.root / "tap0/fleet.toml").read_text())["decoy"][0]
    assert listed["addresses"] == [*decoy["addresses"], "198.19.4.99"]


def test_a_decoy_that_a_relay_gave_users_is_not_left_unlisted(ctl):
    name = ctl.decoys()[0]["name"]
    ctl.give_up_relays_branch(["bundle"], ["set", name, "unlisted", "true"])
    ctl("apply")
    assert name in ctl.handed_out()


@pytest.mark.parametrize("port", [8443, 443])
def test_the_operator_chooses_between_two_ports_of_a_decoy(ctl, port):
    decoy = ctl.decoys()[0]
    (ctl.root / "newer").write_bytes(padded(ctl.folder / decoy["profile"], 1))
    ctl.give_up_relays_branch(["decoy", "add", decoy["name"], "--address", *decoy["addresses"],
                               "--profile", ctl.root / "newer", "--port=8443"], ["bundle"])
    before, held = files(ctl.folder), ctl.on_nodes()
    assert "has port 8443 there and 443 here" in ctl("apply", ok=False)
    assert (files(ctl.folder), ctl.on_nodes()) == (before, held)
    if port == 443:
        ctl("apply", "--give-up", "relay0")
    else:
        fleet, name = ctl.folder / "fleet.toml", f'name = "{decoy["name"]}"\n'
        fleet.write_text(fleet.read_text().replace("port = 443\n", "").replace(
            name, f"{name}port = {port}\n"))
        ctl("apply")
    listed = tomllib.loads((ctl.root / "relay0/fleet.toml").read_text())["decoy"][0]
    assert listed.get("port", 443) == port
    assert (ctl.root / "relay0" / listed["earlier_profiles"][0]).read_bytes() == (
        ctl.root / "newer").read_bytes()


@pytest.mark.parametrize("comes_back", [True, False])
def test_a_given_up_relay_is_neither_removed_nor_exported_unheard(ctl, comes_back):
    name, fleet = ctl.decoys()[0]["name"], ctl.folder / "fleet.toml"
    ctl("relay", "add", "relay9", "--address", "198.19.129.9")
    ctl.give_up_relays_branch(["bundle"], ["decoy", "remove", name])
    assert "--give-up relay0" in ctl("relay", "remove", "relay0", ok=False)
    with ctl.not_reaching("relay0"):
        assert "--give-up relay0" in ctl("export", "relay0", ctl.root / "anew", ok=False)
        text = fleet.read_text()
        fleet.write_text("\n\n".join(part for part in text.split("\n\n") if '"relay0"' not in part))
        assert "--give-up relay0" in ctl("apply", ok=False)
        fleet.write_text(text)
        if not comes_back:
            ctl("apply", "--give-up", "relay0", ok=False)
    if comes_back:
        ctl("apply")
    ctl("relay", "remove", "relay0")
    assert (name in fleet.read_text()) == comes_back


def test_an_opt_out_that_reached_only_a_tap_outlives_its_branch(ctl):
    name = ctl.decoys()[0]["name"]
    ctl("apply")
    ctl.back_up()
    with ctl.not_reaching("relay0"):
        ctl("decoy", "opt-out", name, ok=False)
    ctl.restore()
    with ctl.not_reaching("tap0"):
        ctl("bundle", ok=False)
    ctl("recover", "--from=relay0")
    ctl("apply")
    assert name not in ctl.handed_out() and "opted out" in ctl.handed_out()


def test_a_recovered_folder_still_tells_clients_of_an_opt_out(ctl):
    decoy = ctl.decoys()[0]
    ctl("decoy", "opt-out", decoy["name"])
    marks = [line for line in ctl.handed_out().splitlines() if "opted out" in line]
    for folder in (ctl.folder, ctl.root / "relay0"):
        (folder / decoy["profile"]).unlink()
    ctl("recover")
    ctl("bundle")
    assert marks and ctl.handed_out().splitlines()[-len(marks):] == marks


def test_a_decoy_that_only_a_given_up_relay_has_can_be_removed_at_once(ctl):
    name = ctl.decoys()[0]["name"]
    ctl.give_up_relays_branch(["bundle"], ["decoy", "remove", name])
    ctl("decoy", "remove", name)
    assert name not in ctl.handed_out()
    ctl("apply")
    assert name not in ctl.handed_out()


def test_taking_in_a_branch_finishes_after_a_kill(ctl):
    name = ctl.decoys()[0]["name"]
    ctl.give_up_relays_branch(["bundle"], ["decoy", "remove", name])
    for step in itertools.count(1):
        assert ctl.killed(step, "apply")
        if name in (ctl.folder / "fleet.toml").read_text():
            break
    ctl("apply")
    assert name in ctl.handed_out()


def kill_removal_of_relay_before_it_counts(ctl):
    ctl("relay", "add", "relay9", "--address", "198.19.129.9")
    for step in itertools.count(1):
        assert ctl.killed(step, "relay", "remove", "relay0")
        if (ctl.folder / ".deletions").exists():
            break
    assert '"relay0"' in (ctl.folder / "fleet.toml").read_text()


def test_an_edit_after_a_killed_removal_costs_no_listed_node_its_key(ctl):
    kill_removal_of_relay_before_it_counts(ctl)
    with (ctl.folder / "fleet.toml").open("a") as fleet:
        fleet.write("# relay0 stays\n")
    ctl("apply")
    assert "# relay0 stays" in (ctl.root / "relay0/fleet.toml").read_text()


def test_a_killed_removal_does_not_hold_up_a_stop_from_a_read_only_folder(ctl):
    kill_removal_of_relay_before_it_counts(ctl)
    ctl.run("stop", under=["unshare", "--mount", "sh", "-ec",
                           'mount -o bind,ro . .; cd "$(pwd -P)"; exec "$@"', "sh"])
    assert not (ctl.folder / "switch.txt").exists()
    for node in ("tap0", "relay0"):
        assert "handoffs = false" in (ctl.root / node / "fleet.toml").read_text()


def test_a_survey_unlists_nothing_while_a_node_cannot_say_how_old_it_is(ctl):
    ctl("apply")
    with ctl.with_unfit_site(), ctl.not_reaching("tap0"):
        assert "tap0 may be too old" in ctl("decoy", "survey", ok=False)


@pytest.mark.parametrize("kind", ["decoy", "relay"])
def test_a_removal_that_is_killed_finishes_when_it_is_run_again(ctl, kind):
    name = "relay9" if kind == "relay" else ctl.decoys()[0]["name"]
    ctl("relay", "add", "relay9", "--address", "198.19.129.9")
    ctl.back_up()
    # The nodes are told only after the last sync, so they stay as the backup has them.
    for step in itertools.count(1):
        assert ctl.killed(step, kind, "remove", name)
        if name not in (ctl.folder / ".fleet.sent").read_text():
            break
        ctl.restore()
    ctl(kind, "remove", name)
    assert name not in (ctl.root / "relay0/fleet.toml").read_text()
    assert "lists no" in ctl(kind, "remove", name, ok=False)


def list_anew(ctl, decoy, blocks, ok=True):
    """Returns the new profile."""
    path = ctl.root / "newer"
    probed = profiles.learned(f"{lab_name()}-again", Options(decoys=("news", "files")))["news"]
    path.write_bytes(padded(probed, blocks))
    ctl("decoy", "add", decoy["name"], "--address", *decoy["addresses"], "--profile", path, ok=ok)
    return path.read_bytes()


def earlier_on_relay(ctl, name):
    relay = ctl.root / "relay0"
    table, = (decoy for decoy in tomllib.loads((relay / "fleet.toml").read_text())["decoy"]
              if decoy["name"] == name)
    return [(relay / profile).read_bytes() for profile in table.get("earlier_profiles", [])]


@pytest.mark.parametrize("how", ["removed", "opted out", "restored"])
def test_a_site_that_is_listed_again_has_its_earlier_profiles(ctl, how):
    decoy = ctl.decoys()[0]
    first = (ctl.folder / decoy["profile"]).read_bytes()
    ctl("apply")
    ctl.back_up()
    second = list_anew(ctl, decoy, 1)
    if how == "opted out":
        ctl("decoy", "opt-out", decoy["name"])
    ctl("decoy", "remove", decoy["name"])
    if how == "restored":
        ctl.restore()
        ctl("recover")
    ctl("bundle")
    list_anew(ctl, decoy, 2)
    assert earlier_on_relay(ctl, decoy["name"]) == [second, first]


@pytest.mark.parametrize("between", [[], ["apply"]])
def test_so_has_one_that_was_removed_before_the_first_state(ctl, between):
    decoy = ctl.decoys()[0]
    for path in (ctl.folder / "fleet.toml", ctl.folder / ".fleet.sent"):
        path.write_text("\n\n".join(
            table for table in path.read_text().split("\n\n") if decoy["name"] not in table))
    if between:
        ctl(*between)
    list_anew(ctl, decoy, 1)
    assert earlier_on_relay(ctl, decoy["name"]) == [(ctl.folder / decoy["profile"]).read_bytes()]


def test_an_edit_after_a_kill_just_behind_the_new_state_is_sent(ctl):
    ctl("apply")
    ctl.back_up()
    state = (ctl.folder / "state.txt").read_text()
    for step in itertools.count(1):
        assert ctl.killed(step, "key", "retire")
        if (ctl.folder / "state.txt").read_text() != state:
            break
        ctl.restore()
    fleet = ctl.folder / "fleet.toml"
    assert fleet.read_text() != (ctl.folder / ".fleet.sent").read_text()
    fleet.write_text(fleet.read_text() + "# edited\n")
    ctl("apply")
    assert (ctl.root / "relay0/fleet.toml").read_text() == fleet.read_text()
    assert not (ctl.folder / ".fleet.replaced").exists()


@pytest.mark.parametrize("node", ["tap0", "relay0"])
def test_a_node_whose_key_was_lost_takes_a_new_one_without_a_restart(ctl, node):
    ctl("apply")
    (ctl.folder / f"keys/node-{node}.key").unlink()
    ctl("export", node, ctl.root / "anew")
    shutil.copytree(ctl.root / "anew", ctl.root / node, dirs_exist_ok=True)
    wait_until(lambda: "down" not in ctl.states(), "the node")
    ctl("stop")


def test_a_relay_that_has_another_id_in_a_given_up_branch_can_be_drained(ctl):
    name = ctl.decoys()[0]["name"]
    ctl("apply")
    ctl.back_up()
    with ctl.not_reaching("tap0"):
        for words in ("drain relay0 --wait 0", "set relay0 id 70", "resume relay0"):
            ctl(*words.split(), ok=False)
    ctl.restore()
    with ctl.not_reaching("relay0"):
        ctl("decoy", "remove", name, ok=False)
    ctl("recover", "--from=tap0")
    assert "with id 70" in ctl("apply", ok=False)
    ctl("drain", "relay0", "--wait=5")
    assert "id = 70" not in (ctl.root / "relay0/fleet.toml").read_text()
    assert name in ctl.handed_out()


def test_a_drain_does_not_carry_a_new_id_along(ctl):
    ctl("apply")
    fleet, held = ctl.folder / "fleet.toml", ctl.on_nodes()
    old = tomllib.loads(fleet.read_text())["relay"][0]["id"]
    fleet.write_text(fleet.read_text().replace(f"id = {old}\n", "id = 70\n"))
    assert "is in use" in ctl("drain", "relay0", ok=False)
    assert ctl.on_nodes() == held


@pytest.mark.parametrize("removed_by", [["relay0"], ["tap0"], ["relay0", "tap0"]], ids="+".join)
def test_the_newest_profile_of_each_branch_outlives_a_removal(ctl, removed_by):
    decoy = ctl.decoys()[0]
    for blocks in (1, 2, 3):
        list_anew(ctl, decoy, blocks)
    ctl.back_up()
    newest = []
    for blocks, node, other in ((4, "relay0", "tap0"), (5, "tap0", "relay0")):
        ctl.restore()
        with ctl.not_reaching(other):
            newest.append(list_anew(ctl, decoy, blocks, ok=False))
            if node in removed_by:
                ctl("decoy", "remove", decoy["name"], ok=False)
    ctl("recover", "--from=tap0")
    ctl("apply")
    if len(removed_by) == 2:
        list_anew(ctl, decoy, 6)
    present, = ((ctl.folder / table["profile"]).read_bytes() for table in ctl.decoys()
                if table["name"] == decoy["name"])
    assert {*newest} <= {present, *earlier_on_relay(ctl, decoy["name"])}


@pytest.mark.parametrize("words", [[], ["--from=relay0"]])
def test_recover_keeps_an_opt_out_that_no_node_got(ctl, words):
    name = ctl.decoys()[0]["name"]
    ctl("apply")
    ctl.back_up()
    ctl("bundle")
    ctl.restore()
    with ctl.not_reaching("tap0", "relay0"):
        ctl("decoy", "opt-out", name, ok=False)
    for _ in range(2):
        assert f"{name} stays opted out" in ctl("recover", *words)
    ctl("apply")
    assert name not in ctl.handed_out() and "opted out" in ctl.handed_out()


def test_recover_does_not_revive_an_opt_out_that_was_taken_back(ctl):
    decoy = ctl.decoys()[0]
    ctl("decoy", "opt-out", decoy["name"])
    ctl.back_up()
    ctl("decoy", "remove", decoy["name"])
    list_anew(ctl, decoy, 1)
    ctl.restore()
    ctl("recover")
    ctl("apply")
    assert decoy["name"] in ctl.handed_out()


def test_an_opt_out_of_the_last_decoy_finishes_after_a_kill_before_its_bundle(ctl):
    name, *others = (decoy["name"] for decoy in ctl.decoys())
    for other in others:
        ctl("decoy", "remove", other)
    ctl.back_up()
    state = (ctl.folder / "state.txt").read_text()
    for step in itertools.count(1):
        assert ctl.killed(step, "decoy", "opt-out", name)
        if (ctl.folder / "state.txt").read_text() != state:
            break
        ctl.restore()
    assert name in ctl("bundle", "show", "bundle.txt")
    ctl("apply")
    assert name not in ctl.handed_out() and "opted out" in ctl.handed_out()
