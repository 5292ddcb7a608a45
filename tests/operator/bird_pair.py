"""Two real BIRDs with three links between them, and the hook that ships on the near one."""

import re
import socket
import subprocess
import sys
from contextlib import ExitStack, contextmanager

from lab import routers
from lab.runtime import ROOT, run, sealed, wait_until

HOOK = [sys.executable, ROOT / "packaging" / "refract-bird-hook"]
LINKS = range(3)
NEAR, FAR = 1, 2
PREFIXES = {NEAR: {4: "198.19.0.0/18", 6: "2001:db8:2::/48"},
            FAR: {4: "198.18.0.0/16", 6: "2001:db8:1::/48"}}
PATIENCE = 90


def address(side, link, family):
    return f"198.19.{64 + link}.{side}" if family == 4 else f"2001:db8:3:{link + 1}::{side}"


def listens(path):
    with socket.socket(socket.AF_UNIX) as line:
        return line.connect_ex(str(path)) == 0


def settings_text(folder, links=LINKS):
    return (f'include = "{folder}/refract.conf"\ncontrol = "{folder}/{NEAR}.ctl"\n'
            "may_drain = true\n" + "".join(
                f'[links.tap{n}]\ninterface = "eth{n}"\nprotocols = ["tap{n}_4", "tap{n}_6"]\n'
                'import_where = "true"\nexport_where = "source = RTS_STATIC"\n' for n in links))


def _config(folder, side):
    lines = [f"router id 192.0.2.{side};", "protocol device { scan time 1; }",
             'protocol bfd { interface "eth*" { interval 100 ms; multiplier 50; }; }',
             *[f'include "{folder}/refract.conf";'] * (side == NEAR)]
    for family in (4, 6):
        lines += [f"protocol static own{family} {{ ipv{family};"
                  f" route {PREFIXES[side][family]} blackhole; }}",
                  f"protocol kernel {{ merge paths on; ipv{family} {{ export all; }}; }}"]
        for n in LINKS:
            policy = ("import all; export where source = RTS_STATIC;" if side == FAR else
                      f"import filter refract_tap{n}_import; export filter refract_tap{n}_export;")
            lines.append(
                f"protocol bgp tap{n}_{family} {{ local {address(side, n, family)} as 6500{side};"
                f" neighbor {address(3 - side, n, family)} as 6500{3 - side}; bfd on;"
                " connect delay time 1; connect retry time 1; error wait time 1, 1;"
                f" ipv{family} {{ {policy} }}; }}")
    return "\n".join(lines) + "\n"


class Pair:
    def __init__(self, folder, stack):
        self.folder, self._stack, self._birds = folder, stack, {}
        self.settings, self.include = folder / "hook.toml", folder / "refract.conf"
        self.hook = self._line = None

    def _spawn(self, *command):
        process = self._stack.enter_context(subprocess.Popen(command))
        self._stack.callback(process.kill)
        return process

    def config(self, side):
        return self.folder / f"{side}.conf"

    def start_bird(self, side):
        if old := self._birds.get(side):
            old.terminate()
            old.wait()
        control = self.folder / f"{side}.ctl"
        self._birds[side] = self._spawn(routers.program("bird"), "-f", "-c", self.config(side),
                                        "-s", control)
        wait_until(lambda: listens(control), "BIRD", PATIENCE)

    def start_hook(self, *wrapper):
        if self.hook:
            self.hook.kill()
            self.hook.wait()
        self.hook = self._spawn(*wrapper, *HOOK, self.settings, "--socket", self.folder / "hook")
        wait_until(lambda: listens(self.folder / "hook"), "the hook", PATIENCE)
        self._line = None

    def ip(self, side, command):
        return run(["nsenter", "-n", "-t", self._birds[side].pid, "ip", *command.split()])

    def birdc(self, side, command):
        return run([routers.program("birdc"), "-s", self.folder / f"{side}.ctl", command])

    def edit(self, side, pattern, replacement):
        self.config(side).write_text(re.sub(pattern, replacement, self.config(side).read_text()))
        assert "Reconfigur" in self.birdc(side, "configure")

    def used(self, family=4, side=NEAR):
        """The links that the forwarding table has routes over."""
        routes = self.ip(side, f"-{family} route show table all")
        return {int(n) for n in re.findall(r"via \S+ dev eth(\d)", routes)}

    def await_used(self, links, family=4, side=NEAR):
        wait_until(lambda: self.used(family, side) == links, f"routes over {links}", PATIENCE)

    def order(self, words):
        """As a warden, which connects again if the hook hangs up. The answer is then empty."""
        if not self._line:
            self._line = self._stack.enter_context(socket.socket(socket.AF_UNIX))
            self._line.settimeout(PATIENCE)
            self._line.connect(str(self.folder / "hook"))
        try:
            self._line.sendall(f"{words}\n".encode())
            answer = self._line.recv(1024).decode().strip()
        except ConnectionError:
            answer = ""
        self._line = self._line if answer else None
        return answer

    def await_answer(self, words, pattern):
        """The other links are asked about too, as a warden would."""
        answers = [""]

        def has_come():
            for n in LINKS:
                self.order(f"status tap{n}")
            answers[0] = self.order(words)
            return re.fullmatch(pattern, answers[0])

        try:
            wait_until(has_come, f"`{pattern}`", PATIENCE)
        finally:
            print(f"{words}: {answers[0]}")

    def await_ready(self):
        for n in LINKS:
            self.await_answer(f"status tap{n}", "open up")


@contextmanager
def pair_of_birds(folder, edit=lambda text, side: text, prepare=None):
    """`prepare` makes the included file, in place of the hook. The hook is not started."""
    routers.program("bird")  # Its first use downloads it, which a sealed namespace cannot.
    with ExitStack() as stack:
        pair = Pair(folder, stack)
        pair.settings.write_text(settings_text(folder))
        prepare(pair) if prepare else run([*HOOK, pair.settings, "--write"])
        for side in (FAR, NEAR):
            pair.config(side).write_text(edit(_config(folder, side), side))
            stack.enter_context(sealed())
            pair.start_bird(side)
        for n in LINKS:
            pair.ip(NEAR, f"link add eth{n} type veth peer eth{n} netns {pair._birds[FAR].pid}")
            for side in (NEAR, FAR):
                pair.ip(side, f"address add {address(side, n, 4)}/24 dev eth{n}")
                pair.ip(side, f"address add {address(side, n, 6)}/64 dev eth{n} nodad")
                pair.ip(side, f"link set eth{n} up")
        yield pair
