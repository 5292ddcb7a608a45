"""A handle on a lab that is up: its files, and the programs on its hosts."""

import ctypes
import fcntl
import json
import os
import re
import select
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, Callable, Iterable, Iterator, Mapping, Sequence, TypeVar

from lab.errors import LabError
from lab.plan import Host, Options, Plan

ROOT = Path(__file__).resolve().parent.parent
BIN = ROOT / "build" / "bin"
# The checkout whose product runs in the lab. Naming another, built one times it on this one's bed.
PRODUCT = Path(os.environ.get("REFRACT_PRODUCT") or ROOT).resolve()
PROGRAMS = PRODUCT / "build" / "bin"
# The relay as it is shipped takes minutes to build, so only `./run test` and `./run bench` use it.
RELAY_BIN = PRODUCT / "build" / "guided" if os.environ.get("REFRACT_GUIDED") else PROGRAMS
CACHE = ROOT / "build" / "lab-cache"
LABS = Path("/run/refract-lab")
NAMESPACES = Path("/run/netns")
CORES = len(os.sched_getaffinity(0))
# Those that the link simulators get to themselves in a lab whose hosts are `apart`.
LINK_CORES = round(CORES * 0.4) if CORES >= 8 else 0
RELAY_CORES = max(round(CORES / 8), 2)
CLONE_NEWNET = 0x40000000
# Put before a command, it gives it a network of its own with only loopback.
SEALED = ("unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh")

Argv = Sequence[object]
Item = TypeVar("Item")
Result = TypeVar("Result")


def lab_name() -> str:
    return os.environ.get("LAB") or "lab"


def lab_dir(name: str) -> Path:
    if not re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9_-]{0,39}", name):
        raise LabError(f"'{name}' cannot name a lab: use up to 40 letters, digits, '-' and '_'")
    return LABS / name


def namespace_prefix(name: str) -> str:
    return f"refract.{name}."


def run(argv: Argv, stdin: str = "") -> str:
    """Runs a program to its end and returns its output. A failure carries what it said."""
    words = [str(word) for word in argv]
    done = subprocess.run(words, input=stdin, capture_output=True, text=True)
    if done.returncode != 0:
        raise LabError(f"'{' '.join(words)}' failed: {(done.stderr or done.stdout).strip()}")
    return done.stdout


def _change_network(call: str, *namespace: int) -> None:
    if getattr(ctypes.CDLL(None, use_errno=True), call)(*namespace, CLONE_NEWNET) != 0:
        raise LabError(f"cannot change networks: {call}: {os.strerror(ctypes.get_errno())}")


@contextmanager
def _away(call: str, *namespace: int) -> Iterator[None]:
    with open("/proc/thread-self/ns/net") as home:
        _change_network(call, *namespace)
        try:
            yield
        finally:
            _change_network("setns", home.fileno())


@contextmanager
def sealed() -> Iterator[None]:
    """This thread, and all that it starts, has a network of its own with only loopback."""
    with _away("unshare"):
        run("ip link set lo up".split())
        yield


@contextmanager
def in_background(*tasks: Callable[[threading.Event], object]) -> Iterator[None]:
    """Each task has a thread, and must return once its event is set, as the block ends."""
    over = threading.Event()
    with ThreadPoolExecutor(max(1, len(tasks))) as pool:
        running = [pool.submit(task, over) for task in tasks]
        try:
            yield
        finally:
            over.set()
    for each in running:
        each.result()


def in_parallel(work: Callable[[Item], Result], items: Iterable[Item],
                threads: int = 32) -> list[Result]:
    with ThreadPoolExecutor(threads) as pool:
        return list(pool.map(work, items))


def wait_until(condition: Callable[[], object], what: str, seconds: float = 30) -> None:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            raise LabError(f"gave up after {seconds:g} s waiting for {what}")
        time.sleep(0.02)


def end_process(pid: int, how: int = signal.SIGKILL, grace: float = 10) -> None:
    """Signals a process and waits for it to go, killing it if it outstays `grace` seconds."""
    with suppress(ProcessLookupError):
        handle = os.pidfd_open(pid)
        try:
            exited = select.poll()
            exited.register(handle, select.POLLIN)
            for each in (how, signal.SIGKILL):
                signal.pidfd_send_signal(handle, each)
                if exited.poll(grace * 1000):
                    break
        finally:
            os.close(handle)
    with suppress(ChildProcessError):
        os.waitpid(pid, os.WNOHANG)


def process_fields(pid: int) -> list[str]:
    """The fields of /proc/PID/stat from the state on, or none if the process has ended."""
    with suppress(OSError):
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        if fields[0] != "Z":
            return fields
    return []


def _identity(pid: int) -> str:
    """Tells a process from a later one with the same id, by its start time."""
    return " ".join([str(pid), *process_fields(pid)[19:20]])


def cores_of(host: str) -> list[int]:
    """A program that a link wakes starts on that link's core, and waits there for milliseconds."""
    cores = sorted(os.sched_getaffinity(0))
    if LINK_CORES:
        others = -LINK_CORES - RELAY_CORES
        is_link, is_relay = host in ("internet", "backplane"), host.startswith("relay")
        cores = (cores[-LINK_CORES:] if is_link else
                 cores[others:-LINK_CORES] if is_relay else cores[:others])
    return cores


def _name(host: Host | str) -> str:
    return host if isinstance(host, str) else host.name


class Lab:
    """All state is in the lab's folder, so any process can open a lab that another brought up."""

    def __init__(self, name: str = "") -> None:
        self.name = name or lab_name()
        self.dir = lab_dir(self.name)
        try:
            saved = json.loads((self.dir / "options.json").read_text())
        except FileNotFoundError:
            raise LabError(f"the lab '{self.name}' is not up; try './run lab up'") from None
        saved.update({key: tuple(value) for key, value in saved.items() if isinstance(value, list)})
        self.plan = Plan(Options(**saved))
        self.ca_file = self.dir / "ca.pem"

    def namespace(self, host: Host | str) -> str:
        return namespace_prefix(self.name) + _name(host)

    def command(self, host: Host | str, argv: Argv) -> list[str]:
        """The command line that runs `argv` on a host, where it trusts the lab's certificates."""
        # The machine's own proxy settings mean nothing inside a sealed network.
        unset = [f"--unset={name}" for name in os.environ if name.lower().endswith("_proxy")]
        trust = [f"{name}={self.ca_file}" for name in ("SSL_CERT_FILE", "CURL_CA_BUNDLE")]
        enter = ["ip", "netns", "exec", self.namespace(host)]
        cores = ",".join(map(str, cores_of(_name(host))))
        pin = ["taskset", "--cpu-list", cores] if self.plan.options.apart else []
        return ["env", *unset, *trust, *pin, *enter, *map(str, argv)]

    def run(self, host: Host | str, argv: Argv, **options: Any) -> subprocess.CompletedProcess[Any]:
        return subprocess.run(self.command(host, argv), **options)

    def output(self, host: Host | str, argv: Argv, stdin: str = "") -> str:
        return run(self.command(host, argv), stdin)

    def log(self, host: Host | str, job: str) -> Path:
        return self.dir / "log" / f"{_name(host)}.{job}.log"

    def _pid_file(self, host: Host | str, job: str) -> Path:
        return self.dir / "pid" / f"{_name(host)}.{job}"

    def spawn(self, host: Host | str, job: str, argv: Argv,
              env: Mapping[str, str] | None = None) -> int:
        """Starts a program that outlives the caller, until `stop` or the end of the lab."""
        command = self.command(host, argv)
        log_flags = os.O_WRONLY | os.O_CREAT | os.O_APPEND
        pid = os.posix_spawnp(
            command[0], command, {**os.environ, **(env or {})}, setsid=True,
            setsigdef=(signal.SIGINT, signal.SIGPIPE, signal.SIGHUP),
            file_actions=[
                (os.POSIX_SPAWN_OPEN, 0, os.devnull, os.O_RDONLY, 0),
                (os.POSIX_SPAWN_OPEN, 1, str(self.log(host, job)), log_flags, 0o644),
                (os.POSIX_SPAWN_DUP2, 1, 2),
            ],
        )
        self._pid_file(host, job).write_text(_identity(pid))
        return pid

    def pid(self, host: Host | str, job: str) -> int | None:
        """The job's process id while it runs."""
        with suppress(FileNotFoundError):
            identity = self._pid_file(host, job).read_text()
            pid, _, started = identity.partition(" ")
            if started and _identity(int(pid)) == identity:
                return int(pid)
        return None

    def jobs(self, host: Host | str) -> dict[str, int | None]:
        names = (path.name.partition(".")[2] for path in self.dir.glob(f"pid/{_name(host)}.*"))
        return {job: self.pid(host, job) for job in sorted(names)}

    def stop(self, host: Host | str, job: str, how: int = signal.SIGTERM,
             grace: float = 10) -> None:
        if pid := self.pid(host, job):
            end_process(pid, how, grace)

    def forget(self, host: Host | str, job: str) -> None:
        """Takes a job that has ended off the host's list."""
        self._pid_file(host, job).unlink(missing_ok=True)

    def check_running(self, host: Host | str, job: str) -> None:
        if self.pid(host, job) is None:
            said = self.log(host, job).read_text(errors="replace")[-2000:].strip()
            raise LabError(f"{job} on {_name(host)} ended: {said}")

    def wait_for(self, host: Host | str, job: str, ready: Callable[[], object],
                 seconds: float = 60) -> None:
        def ready_and_running() -> object:
            self.check_running(host, job)
            return ready()

        wait_until(ready_and_running, f"{job} on {_name(host)}", seconds)

    def listening(self, host: Host | str, port: int) -> bool:
        with self.inside(host):
            rows = [line.split() for table in ("tcp", "tcp6")
                    for line in Path("/proc/thread-self/net", table).read_text().splitlines()]
        return any(row[1].endswith(f":{port:04X}") and row[3] == "0A" for row in rows)

    @contextmanager
    def inside(self, host: Host | str) -> Iterator[None]:
        """Sockets that this thread opens meanwhile belong to the host, for good."""
        with open(NAMESPACES / self.namespace(host)) as there, _away("setns", there.fileno()):
            yield


@contextmanager
def locked(path: Path) -> Iterator[None]:
    """Excludes other threads and other processes."""
    path.parent.mkdir(parents=True, exist_ok=True)
    with open(path, "w") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        yield
