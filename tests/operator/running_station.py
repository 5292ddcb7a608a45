"""An operator of running nodes, and the mishaps that tests give them."""

import itertools
import json
import shutil
import subprocess
import tomllib
from collections.abc import Callable
from contextlib import contextmanager

from lab import profiles
from lab.fleet import note_passed
from lab.plan import Options
from lab.runtime import BIN, lab_name, wait_until
from stored_day import on_day
from test_refractctl import files, padded
from test_released import STORED_AT


class Operator:
    def __init__(self, root, host):
        self.root, self.folder, self.host = root, root / "station", host
        self.fleet = self.folder / "fleet.toml"

    def command(self, *words, under=()):
        return ["nsenter", f"--net=/proc/{self.host.pid}/ns/net", *on_day(STORED_AT["0.3.0"]),
                *under, BIN / "refractctl", *words]

    def run(self, *words, under=()):
        return subprocess.run(self.command(*words, under=under), cwd=self.folder,
                              capture_output=True, text=True)

    def __call__(self, *words, ok=True):
        done = self.run(*words)
        assert done.returncode == (0 if ok else 1), done.stdout + done.stderr
        return done.stdout + done.stderr

    def states(self):
        return {node["state"] for node in json.loads(self("status", "--json"))["nodes"]}

    def decoys(self):
        return tomllib.loads((self.folder / "fleet.toml").read_text())["decoy"]

    def edit(self, old: str, new: str) -> None:
        text = self.fleet.read_text()
        assert old in text
        self.fleet.write_text(text.replace(old, new))

    def export_again(self, name: str) -> None:
        self("export", name, self.root / name)
        wait_until(lambda: "down" not in self.states(), name)

    def page(self, node: str, path: str) -> str:
        address = {"tap0": "198.19.129.1", "relay0": "198.19.128.1"}[node]
        return subprocess.check_output(
            ["nsenter", f"--net=/proc/{self.host.pid}/ns/net", "curl", "-s", "--noproxy", "*",
             f"{address}:9400/{path}"], text=True)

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

    def kill_once(self, has_come: Callable[[], bool], *words: str) -> None:
        """Kills the command at the first sync by which that holds. Earlier tries are undone."""
        self.back_up()
        for step in itertools.count(1):
            assert self.killed(step, *words)
            if has_come():
                return
            self.restore()
            for node in ("tap0", "relay0"):
                shutil.copy(self.folder / "state.txt", self.root / node)

    def give_up_relays_branch(self, relays_change, taps_change):
        self("apply")
        self.back_up()
        with self.not_reaching("tap0"):
            self(*relays_change, ok=False)
        self.restore()
        with self.not_reaching("relay0"):
            self(*taps_change, ok=False)
        self("recover", "--from=tap0")

    def give_up_a_branch_that_lists_a_decoy(self) -> str:
        """Returns its name. The chosen branch lacks it."""
        decoy = self.decoys()[0]
        self("decoy", "remove", decoy["name"])
        self.give_up_relays_branch(listing_anew(self, decoy, 1), ["bundle"])
        return decoy["name"]

    def handed_out(self):
        return self("bundle", "show", self.root / "relay0/bundle.txt")

    def on_nodes(self):
        return [files(self.root / name) for name in ("tap0", "relay0")]

    def unlisted_on_nodes(self):
        fleets = [tomllib.loads((self.root / name / "fleet.toml").read_text())
                  for name in ("tap0", "relay0")]
        return [[site["name"] for site in each["decoy"] if site.get("unlisted")] for each in fleets]

    def back_up(self):
        return shutil.copytree(self.folder, self.root / "backup")

    def restore(self):
        shutil.rmtree(self.folder)
        shutil.copytree(self.root / "backup", self.folder)


def another_profile(blocks):
    probed = profiles.learned(f"{lab_name()}-again", Options(decoys=("news", "files")))["news"]
    return padded(probed, blocks)


def listing_anew(ctl, decoy, blocks):
    """The command that lists it with a new profile."""
    path = ctl.root / "newer"
    path.write_bytes(another_profile(blocks))
    note_passed(ctl.folder, decoy["name"], *decoy["addresses"])
    return ["decoy", "add", decoy["name"], "--address", *decoy["addresses"], "--profile", path]


def list_anew(ctl, decoy, blocks, ok=True):
    """Returns the new profile."""
    words = listing_anew(ctl, decoy, blocks)
    ctl(*words, ok=ok)
    return words[-1].read_bytes()
