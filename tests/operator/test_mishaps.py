"""Random commands, edits, kills, full disks, backups and restores, against running nodes."""

import random
import re
import shutil
import tomllib

import pytest

from running_station import Operator

SPARE = '\n[[relay]]\nname = "spare"\nid = {}\naddress = "127.0.0.9"\n'


class Day:
    """What the operator does, and what must hold after it."""

    def __init__(self, ctl: Operator, seed: int) -> None:
        self.ctl, self.random = ctl, random.Random(seed)
        self.streams, self.next_id = 100, 20
        self.opted_out: set[str] = set()
        self.revoked: set[str] = set()
        ctl("set", "limits", "streams_per_tunnel", "100")
        ctl.back_up()

    def command(self, *words: str) -> None:
        """Half of all commands meet a fault first, and are run again."""
        if fault := self.random.choice([None, None, "signal=KILL", "error=ENOSPC"]):
            inject = f"inject=fsync:{fault}:when={self.random.randint(1, 12)}"
            print(inject, *words)
            held = self.ctl.on_nodes()
            if self.ctl.run(*words, under=["strace", "-e", inject]).returncode == 0:
                return
            assert [node["state.txt"] for node in self.ctl.on_nodes()] == [
                node["state.txt"] for node in held]
        self.ctl(*words)

    def set_limit(self) -> None:
        self.streams += 1
        self.command("set", "limits", "streams_per_tunnel", str(self.streams))

    def opt_out(self) -> None:
        host = f"site{len(self.opted_out)}.test"
        self.opted_out.add(host)
        self.command("decoy", "opt-out", host)

    def edit(self) -> None:
        in_editor = self.ctl.fleet.read_text()
        if self.random.random() < 0.5:
            self.opt_out()
        self.streams += 1
        self.ctl.fleet.write_text(
            re.sub(r"(?<=streams_per_tunnel = )\d+", str(self.streams), in_editor))
        if self.random.random() < 0.5:
            self.command("apply")
        else:
            for node in ("tap0", "relay0"):
                self.ctl.export_again(node)

    def lose_a_node(self) -> None:
        """It is gone for good before it ever starts, and each has the same name."""
        self.next_id += 1
        table = SPARE.format(self.next_id)
        self.ctl.fleet.write_text(self.ctl.fleet.read_text() + table)
        self.command("export", "spare", "../spare")
        key = (self.ctl.root / "spare/keys/node-spare.key").read_text()
        assert key not in self.revoked
        self.revoked.add(key)
        if self.random.random() < 0.5:
            self.back_up()
        if self.random.random() < 0.5:
            self.command("relay", "remove", "spare")
        else:
            self.ctl.edit(table, "")
            self.command("apply")

    def err(self) -> None:
        held = self.on_nodes()
        self.ctl("set", *self.random.choice([["tap0", "name", "east"], ["relay0", "id", "900"], *(
            [host, "opted_out", "false"] for host in sorted(self.opted_out)[:1])]), ok=False)
        assert self.on_nodes() == held

    def on_nodes(self) -> list[dict[str, bytes]]:
        """A tap writes its record by itself."""
        return [{name: content for name, content in node.items() if ".record" not in name}
                for node in self.ctl.on_nodes()]

    def keys(self, *patterns: str) -> set[str]:
        return {key.read_text() for pattern in patterns for key in self.ctl.root.glob(pattern)}

    def replace_station_key(self) -> None:
        before = self.keys("station/keys/*.key")
        is_rotating = len(tomllib.loads(self.ctl.fleet.read_text())["station"]["keys"]) == 2
        self.ctl("key", "retire" if is_rotating else "rotate")
        self.revoked |= before - self.keys("station/keys/*.key")

    def replace_backplane_key(self) -> None:
        self.revoked |= self.keys("station/keys/backplane.key", "station/keys/peer-*.key")
        self.ctl("stop")
        self.command("key", "replace-backplane")
        self.ctl("start")

    def fill_a_nodes_disk(self) -> None:
        folder = self.ctl.root / self.random.choice(["tap0", "relay0"])
        self.streams += 1
        folder.chmod(0o555)
        self.ctl("set", "limits", "streams_per_tunnel", str(self.streams), ok=False)
        folder.chmod(0o755)
        self.ctl("apply")

    def part_ways(self) -> None:
        """One folder shuts a thief out at one node, and an older one changes the other node."""
        ctl, (first, second) = self.ctl, self.random.sample(["tap0", "relay0"], 2)
        self.next_id += 1
        ctl("stop")
        ctl.fleet.write_text(ctl.fleet.read_text() + SPARE.format(self.next_id))
        ctl("apply")
        self.back_up()
        self.revoked |= self.keys("station/keys/backplane.key", "station/keys/peer-*.key")
        self.opted_out.add(host := f"site{len(self.opted_out)}.test")
        with ctl.not_reaching(first):
            for words in ("relay remove spare", "key replace-backplane", f"decoy opt-out {host}"):
                ctl(*words.split(), ok=False)
        ctl.restore()
        with ctl.not_reaching(second):
            ctl("bundle", ok=False)
        self.command("recover", "--from", self.random.choice([first, second]))
        self.command("apply")
        ctl("start")

    def back_up(self) -> None:
        shutil.rmtree(self.ctl.root / "backup")
        self.ctl.back_up()

    def restore(self) -> None:
        self.ctl.restore()
        self.command("recover")
        self.command("apply")

    def check(self) -> None:
        for node in ("station", "tap0", "relay0"):
            fleet = tomllib.loads((self.ctl.root / node / "fleet.toml").read_text())
            assert fleet["limits"]["streams_per_tunnel"] == self.streams
            assert {site["name"] for site in fleet["decoy"]
                    if site.get("opted_out")} == self.opted_out
            assert [relay["name"] for relay in fleet["relay"]] == ["relay0"]
        assert not (self.ctl.folder / "keys/node-spare.key").exists()
        assert not self.revoked & self.keys("station/keys/*.key", "tap0/keys/*", "relay0/keys/*")


@pytest.mark.parametrize("is_bad", [False, True], ids=["a plain day", "with thefts"])
@pytest.mark.parametrize("seed", range(3))
def test_nothing_that_was_confirmed_is_lost(ctl: Operator, seed: int, is_bad: bool) -> None:
    day = Day(ctl, seed)
    steps = [day.set_limit, day.opt_out, day.edit, day.lose_a_node, day.err, day.back_up,
             day.restore]
    if is_bad:
        steps += [day.replace_station_key, day.replace_backplane_key, day.fill_a_nodes_disk,
                  day.part_ways]
    for step in day.random.choices(steps, k=30):
        print(step.__name__)
        step()
        day.check()
