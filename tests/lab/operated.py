"""A lab's hosts as docs/operate/station.md sets a station up: with a folder for each node."""

import json
from pathlib import Path

from lab import fleet, links, profiles, station
from lab.runtime import BIN, in_parallel


class Station:
    def __init__(self, lab, folder: Path, programs: Path = BIN):
        self.lab, self.folder, self.bin = lab, folder, programs
        # The operator's folder, if it is not the one that the nodes' folders lie in.
        self.master = folder

    def ctl(self, *words, ok=True):
        command = [self.bin / "refractctl", *words]
        done = self.lab.run("operator", command, cwd=self.master, capture_output=True, text=True)
        assert (done.returncode == 0) == ok, done.stderr
        return done.stdout + done.stderr

    def nodes(self):
        return {node["name"]: node for node in json.loads(self.ctl("status", "--json"))["nodes"]}

    def states(self):
        nodes = self.nodes()
        # Shown if the test fails.
        print({name: (node["state"], node["detail"]) for name, node in nodes.items()})
        return {node["state"] for node in nodes.values()}

    def won(self):
        return sum(node["handoffs"].get("won", 0) for node in self.nodes().values())

    def start(self, host, wait=True):
        state = station.state_dir(self.lab, host)
        node = ["--fleet", self.folder / host.name / "fleet.toml", "--name", host.name]
        if host in self.lab.plan.taps:
            command = [self.bin / "refract-tap", *node, "--pin-dir", state]
        elif host in self.lab.plan.relays:
            command = [self.bin / "refract-relay", *node]
        else:
            command = [self.bin / "refract-client", self.first_bundle, "--state", state / "own",
                       "--flow-log", station.flow_log(self.lab, host), "--publisher",
                       fleet.refractctl(self.lab, "bundle", "show", self.first_bundle).split()[1]]
        self.lab.stop(host, station.JOB)
        self.lab.spawn(host, station.JOB, command)
        if wait:
            station.wait_ready(self.lab, host)

    def set_up(self, nats=fleet.NO_NAT):
        plan = self.lab.plan
        learned = profiles.learned(self.lab.name, plan.options)
        self.ctl("init")
        self.ctl("set", "station", "persona", plan.options.persona)
        for node in plan.nodes:
            ports = ["--client-interface", "west", "--decoy-interface", "east", "--source-filter",
                     "--backplane-interface", "backplane"] if node in plan.taps else []
            self.ctl("tap" if ports else "relay", "add", node.name, "--address", node.backplane,
                     "--metrics", f"{node.backplane}:{fleet.METRICS_PORT}", *(ports or nats))
        for decoy, profile in zip(plan.decoys, learned.values()):
            fleet.note_passed(self.master, f"{decoy.name}.example", *decoy.addresses)
            self.ctl("decoy", "add", f"{decoy.name}.example", "--address", *decoy.addresses,
                     "--profile", profile)
        # What a lab needs and the internet does not.
        self.ctl("set", "station", "roots", self.lab.ca_file)
        self.ctl("set", "egress", "allow", json.dumps(plan.origin.addresses))
        for tap in plan.taps:
            self.ctl("set", tap.name, "max_flows", plan.options.tap_flows)
        self.ctl("bundle")
        self.first_bundle = self.folder / "first.txt"
        self.first_bundle.write_bytes((self.master / "bundle.txt").read_bytes())
        for node in plan.nodes:
            self.ctl("export", node.name, self.folder / node.name)

    def take_over(self):
        """The lab's own daemons make way."""
        lab = self.lab
        for host in station.daemon_hosts(lab):
            lab.stop(host, station.JOB)
        with links.changing(lab) as conditions:
            conditions.avoided = [tap.name for tap in lab.plan.taps]
        in_parallel(self.start, lab.plan.nodes)
        with links.changing(lab) as conditions:
            conditions.avoided = []
        in_parallel(self.start, lab.plan.clients)

    def fetch(self, client="client0", seconds=60):
        command = ["curl", "-sS", "-m", seconds, "-x", station.PROXY, "https://blocked.example/"]
        return "blocked in Varnia" in self.lab.run(client, command, capture_output=True,
                                                   text=True).stdout
