"""An operator beside the lab's sites, and what can be done to those."""

import json
import os
import re
import shutil
import signal
import tomllib
from contextlib import contextmanager, suppress

from lab import kernel, network
from lab.runtime import BIN, run, wait_until

QUICK = ["--visits", 20, "--pause", 0, "--seconds", 1]


class Operator:
    def __init__(self, lab, folder):
        self.lab, self.folder = lab, folder
        self.names = [network.server_name(site) for site in lab.plan.sites]
        self.hosts = network.ETC / lab.namespace(lab.plan.operator) / "hosts"

    def ctl(self, *words, ok=True):
        done = self.lab.run("operator", [BIN / "refractctl", *words], cwd=self.folder,
                            capture_output=True, text=True)
        assert (done.returncode == 0) == ok, done.stdout + done.stderr
        return done.stdout + done.stderr

    def start(self):
        self.ctl("init")
        self.ctl("set", "station", "persona", "libcurl")
        self.ctl("set", "station", "roots", self.lab.ca_file)

    def listed(self):
        decoys = tomllib.loads((self.folder / "fleet.toml").read_text()).get("decoy", [])
        return {decoy["name"]: decoy for decoy in decoys if not decoy.get("unlisted")}

    def resolve(self, name, *addresses):
        lines = [line for line in self.hosts.read_text().splitlines() if line.split()[1] != name]
        self.hosts.write_text("\n".join([*lines, *(f"{at} {name}" for at in addresses), ""]))

    def lookups(self, sources):
        """No name server answers the operator, so with `dns` a name that has no address fails."""
        self.hosts.with_name("nsswitch.conf").write_text(f"passwd: files\nhosts: {sources}\n")
        self.hosts.with_name("resolv.conf").write_text("nameserver 127.0.0.1\n")

    @contextmanager
    def serving(self, settings, log):
        """Adds to the server's settings for a while, and logs each request's method and path."""
        config = self.lab.dir / "sites/docs/nginx.conf"
        stock = config.read_text()
        log.write_text("")
        self.load(re.sub(r"(root /\S+;)", lambda root: f"{root[1]} {settings}", stock).replace(
            "access_log off;", f"log_format ours '$request_method $uri'; access_log {log} ours;"))
        try:
            yield
        finally:
            self.load(stock)

    def load(self, config):
        """Ends the old workers, which would wait for the connections that an outage left open."""
        old = set(self.workers())
        (self.lab.dir / "sites/docs/nginx.conf").write_text(config)
        os.kill(self.lab.pid("docs", "server"), signal.SIGHUP)
        wait_until(lambda: set(self.workers()) - old, "the server's new workers")
        for worker in old & set(self.workers()):
            with suppress(ProcessLookupError):
                os.kill(int(worker), signal.SIGTERM)
        wait_until(lambda: not old & set(self.workers()), "the server's reload")

    def workers(self):
        server = self.lab.pid("docs", "server")
        return run(["ps", "--ppid", server, "-o", "pid="]).split()

    def copy(self, folder):
        return Operator(self.lab, shutil.copytree(self.folder, folder / "copy"))

    def outdate(self, name):
        record = self.folder / f"surveys/{name}.json"
        record.write_text(json.dumps(json.loads(record.read_text()) | {"traits": "others"}))

    def serve(self, name, root):
        config = self.lab.dir / "sites/docs/nginx.conf"
        choice = rf"set $own \1; if ($host = {name}) {{ set $own {root}; }} root $own;"
        self.load(re.sub(r"root (/\S+);", choice, config.read_text()))


@contextmanager
def ipv6_outage(operator, answer):
    """Its routes stay, as when the fault is a hop away."""
    chain = f"type filter hook output priority 0; tcp dport 443 {answer};"
    operator.lab.output("operator", ["nft", "-f", "-"],
                        f"table ip6 outage {{ chain out {{ {chain} }}; }}")
    try:
        yield
    finally:
        operator.lab.output("operator", "nft delete table ip6 outage".split())


@contextmanager
def congestion_control(lab, name, *more):
    kernel.need_congestion_control(name)
    route = lab.output("docs", "ip route show default".split()).split()
    lab.output("docs", ["ip", "route", "change", *(name if word == "cubic" else word
                                                   for word in route), *more])
    try:
        yield
    finally:
        lab.output("docs", ["ip", "route", "change", *route])


def closed_to_robots(*names):
    rules = (rf'if ($host = {name}) {{ return 200 "User-agent: *\nDisallow: /\n"; }}'
             for name in names)
    return f"location = /robots.txt {{ {' '.join(rules)} }}"
