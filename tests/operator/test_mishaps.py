"""Random commands, edits, kills, full disks, backups and restores, against running nodes."""

import random
import re
import shutil
import tomllib

import pytest

from running_station import Operator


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
        table = f'\n[[relay]]\nname = "spare"\nid = {self.next_id}\naddress = "127.0.0.9"\n'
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
        state = (self.ctl.root / "relay0/state.txt").read_text()
        self.ctl("set", *self.random.choice([["tap0", "name", "east"], ["relay0", "id", "900"], *(
            [host, "opted_out", "false"] for host in sorted(self.opted_out)[:1])]), ok=False)
        assert (self.ctl.root / "relay0/state.txt").read_text() == state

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


@pytest.mark.parametrize("seed", range(3))
def test_nothing_that_was_confirmed_is_lost(ctl: Operator, seed: int) -> None:
    day = Day(ctl, seed)
    for step in day.random.choices([day.set_limit, day.opt_out, day.edit, day.lose_a_node, day.err,
                                    day.back_up, day.restore], k=30):
        print(step.__name__)
        step()
        day.check()
