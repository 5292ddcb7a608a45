"""A sealed rig for one tap: its link, and beside it a bare redirect's link and a plain wire.

Every link has a queue for each lane, and each lane has a processor. That processor makes a frame,
carries it through the link, tap and all, and checks it.
"""

import json
import os
import secrets
import subprocess
from contextlib import contextmanager, suppress
from dataclasses import asdict
from pathlib import Path
from typing import Any, Callable, Iterator

from bench.affinity import confined_to
from lab import evidence, fleet, lifecycle, station
from lab.errors import LabError
from lab.plan import Host, Options
from lab.runtime import BIN, Lab, lab_dir, lab_name, run

Result = dict[str, Any]

# What docs/design/tap.md asks for 25,000 hellos a second.
CHECKERS = 1 if "avx512ifma" in Path("/proc/cpuinfo").read_text() else 3

FLEET = """version = 1
[station]
keys = [1]
[[tap]]
name = "{tap.name}"
id = 1
address = "{tap.backplane}"
metrics = "{tap.backplane}:{metrics}"
client_interface = "{west}"
decoy_interface = "{east}"
backplane_interface = "backplane"
source_filter = true
max_flows = {max_flows}
checkers = {checkers}
[[relay]]
name = "{relay.name}"
id = 2
address = "{relay.backplane}"
"""
# It has no profile, so refractctl must not see it.
DECOY = """[[decoy]]
name = "decoy.example"
addresses = ["198.19.255.1", "2001:db8:ff::1"]
profile = "unused.profile"
"""


class Rig:
    """The links are named "tap", "bare" and "wire". Their outer ends are on the relay's host."""

    def __init__(self, lab: Lab, lanes: int, max_flows: int) -> None:
        self.lab = lab
        self.tap, self.outside = lab.plan.taps[0], lab.plan.relays[0]
        # XDP sends into the queue whose number is its processor's, modulo the number of queues.
        cpus = sorted(os.sched_getaffinity(0), reverse=True)
        self.cpus = [next(cpu for cpu in cpus if cpu % lanes == lane) for lane in range(lanes)]
        self.spare_cpus = set(cpus) - set(self.cpus) or set(cpus)
        self._wire()
        self._configure(max_flows)

    @staticmethod
    def port(link: str, side: str, end: str = "") -> str:
        """Unique on the machine, because a receive thread is known only by its device's name."""
        return f"{link[0]}{side[0]}{end}{os.getpid()}"

    def _wire(self) -> None:
        lab, inner, outer = self.lab, self.tap, self.outside
        for host in (inner, outer):
            run(["ip", "netns", "add", lab.namespace(host)])
            lab.output(host, ["sysctl", "net.ipv6.conf.default.disable_ipv6=1"])
            lab.output(host, "ip link set lo up".split())
        pairs = [((outer, "backplane"), (inner, "backplane")),
                 ((outer, self.port("wire", "west", "o")), (outer, self.port("wire", "east", "o")))]
        pairs += [((outer, self.port(link, side, "o")), (inner, self.port(link, side)))
                  for link in ("tap", "bare") for side in ("west", "east")]
        for pair in pairs:
            self.lay_cable(*pair)
        for host in (inner, outer):
            lab.output(host, f"ip address add {host.backplane}/16 dev backplane".split())

    def lay_cable(self, *pair: tuple[Host, str], mtu: int = 3000) -> None:
        """Each end is a host, and its interface's name."""
        lab, lanes = self.lab, len(self.cpus)
        ends = [f"name {name} netns {lab.namespace(host)} mtu {mtu}"
                f" numtxqueues {lanes} numrxqueues {lanes}" for host, name in pair]
        run(f"ip link add {ends[0]} type veth peer {ends[1]}".split())
        for host, name in pair:
            lab.output(host, ["ip", "link", "set", name, "up"])
        for host, name in pair:
            lab.output(host, ["ethtool", "-K", name, "gro", "on"])

    def _configure(self, max_flows: int) -> None:
        path = fleet.fleet_file(self.lab)
        path.parent.mkdir()
        fleet.refractctl(self.lab, "init")
        path.write_text(FLEET.format(
            tap=self.tap, relay=self.outside, metrics=fleet.METRICS_PORT, max_flows=max_flows,
            checkers=CHECKERS, west=self.port("tap", "west"), east=self.port("tap", "east")))
        fleet.refractctl(self.lab, "apply")
        path.write_text(path.read_text() + DECOY)
        key = path.parent / "keys" / f"node-{self.tap.name}.key"
        key.touch(0o600)
        key.write_text(secrets.token_hex(32))

    @contextmanager
    def on_its_own_core(self, link: str) -> Iterator[Callable[[], float]]:
        """Moves a link's receiving onto the last lane's processor, and yields its CPU clock."""
        ports = [self.port(link, side) for side in ("west", "east")]

        def set_threaded(value: str) -> None:
            for port in ports:
                self.lab.output(self.tap, ["tee", f"/sys/class/net/{port}/threaded"], value)

        set_threaded("1")
        names = tuple(f"napi/{port}-" for port in ports)
        rows = (line.split(maxsplit=1) for line in run("ps --ppid 2 -o pid,comm:32".split())
                .splitlines())
        threads = [int(pid) for pid, name in rows if name.startswith(names)]
        for thread in threads:
            os.sched_setaffinity(thread, {self.cpus[-1]})
        yield lambda: sum(int(Path(f"/proc/{thread}/schedstat").read_text().split()[0]) / 1e9
                          for thread in threads)
        set_threaded("0")

    def _replay(self, link: str, end: str, *words: object) -> list[object]:
        return ["nice", "-n", "-20", BIN / "tap-replay", "--fleet", fleet.fleet_file(self.lab),
                "--west", self.port(link, "west", end), "--east", self.port(link, "east", end),
                *words]

    @contextmanager
    def _started(self, command: list[str]) -> Iterator[subprocess.Popen[str]]:
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                              text=True, start_new_session=True) as process:
            # Where the kernel shares processors out by session, `nice` alone counts for nothing.
            with suppress(FileNotFoundError):
                Path(f"/proc/{process.pid}/autogroup").write_text("-20")
            assert process.stdout
            if process.stdout.readline() != "started\n":
                raise LabError("tap-replay did not start")
            yield process

    def play(self, link: str, lanes: int = 0, meanwhile: Callable[[], object] = lambda: None,
             **options: object) -> Result:
        """The options are those of `tap-replay play`."""
        words = [f"--{name.replace('_', '-')}" + ("" if value is True else f"={value}")
                 for name, value in options.items()]
        argv = self._replay(link, "o", "play", *words, "--cpus", *self.cpus[:lanes or None])
        command = self.lab.command(self.outside, argv)
        with confined_to(self.spare_cpus), self._started(command) as process:
            meanwhile()
            assert process.stdout
            result: Result = json.loads(process.stdout.read())
        return result

    @contextmanager
    def bare_redirect(self) -> Iterator[None]:
        with self._started(self.lab.command(self.tap, self._replay("bare", "", "bare"))):
            yield

    def fill(self, entries: int) -> int:
        """How many of so many owned flows the tap took. It keeps them for two minutes."""
        return int(self.lab.output(self.outside, self._replay("tap", "o", "fill", entries)))

    def arrivals(self, link: str) -> int:
        """Frames that have come out of a link, so far."""
        reports = (self.lab.output(self.outside, ["ethtool", "-S", self.port(link, side, "o")])
                   for side in ("west", "east"))
        return sum(int(line.split()[1]) for report in reports for line in report.splitlines()
                   if "_xdp_packets:" in line)

    def _launch(self) -> None:
        """Off the queues' processors, as docs/design/tap.md asks of an operator."""
        with confined_to(self.spare_cpus):
            station.launch(self.lab, self.tap)

    def start_empty(self) -> None:
        """As a new tap, since its relay is new too. It is not ready until it has heard that."""
        def greeted_and_ready() -> bool:
            self.lab.output(self.outside, self._replay("tap", "o", "greet"))
            return station.ready(self.lab, self.tap)

        fleet.fleet_file(self.lab).with_name(f"{self.tap.name}.record").unlink(missing_ok=True)
        self._launch()
        self.lab.wait_for(self.tap, station.JOB, greeted_and_ready)

    def start_daemon(self) -> None:
        self._launch()
        station.wait_ready(self.lab, self.tap)

    def stop_daemon(self, how: int) -> None:
        self.lab.stop(self.tap, station.JOB, how)

    @property
    def daemon(self) -> int:
        self.lab.check_running(self.tap, station.JOB)
        return self.lab.pid(self.tap, station.JOB) or 0

    def metrics(self) -> dict[str, float]:
        return station.metrics(self.lab, self.tap)

    def metric(self, series: str) -> float:
        return self.metrics()[series]

    def megabytes(self) -> float:
        """The daemon's own memory and its maps'."""
        def number(text: str, field: str) -> int:
            return int(text.split(field)[1].split()[0])

        process = Path(f"/proc/{self.daemon}")
        own = 1024 * number((process / "status").read_text(), "RssAnon:")
        maps = {}  # By id, since a map may have several descriptors.
        for descriptor in (process / "fdinfo").iterdir():
            # A connection for metrics may close meanwhile.
            with suppress(FileNotFoundError):
                if "map_type:" in (text := descriptor.read_text()):
                    maps[number(text, "map_id:")] = number(text, "memlock:")
        return (own + sum(maps.values())) / 1e6


@contextmanager
def running(lanes: int, max_flows: int) -> Iterator[Rig]:
    name = f"{lab_name()}-rig"
    with lifecycle.cleaned_up(name):
        lifecycle.down(name)
        for part in ("log", "pid"):
            (lab_dir(name) / part).mkdir(parents=True)
        (lab_dir(name) / "options.json").write_text(json.dumps(asdict(Options(taps=1, relays=1))))
        evidence.begin(Lab(name))
        rig = Rig(Lab(name), lanes, max_flows)
        rig.start_empty()
        yield rig
