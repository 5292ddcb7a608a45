"""Everyday programs' work, small and large, and the servers for it. Each job checks its bytes."""

import filecmp
import json
import math
import os
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Callable

from bench.page_parts import transfers
from lab import station, tor, traffic
from lab.plan import Host
from lab.runtime import Argv, Lab, run

_APT_PORT = 8080
_PACKAGES, _PACKAGE_BYTES, _SMALL_BYTES = 30, 150_000, 100_000
_PATIENCE = 120
_ORIGIN = "blocked.example"


def serve(lab: Lab, folder: Path) -> None:
    """Starts sshd, a mirror for apt and a Tor network, and leaves their settings in `folder`."""
    (folder / "ssh-settings").write_text(transfers.serve_ssh(lab, folder))
    (folder / "small").mkdir()
    (folder / "small/file").write_bytes(os.urandom(_SMALL_BYTES))
    for words in ("init", "add file", "commit -m file"):
        run(["git", "-C", folder / "small", "-c", "user.name=lab", "-c", "user.email=lab",
             *words.split()])
    (mirror := folder / "mirror").mkdir()
    with (mirror / "Packages").open("w") as index:
        for number in range(_PACKAGES):
            (package := mirror / f"p{number}.deb").write_bytes(os.urandom(_PACKAGE_BYTES))
            print(f"Package: p{number}\nVersion: 1\nArchitecture: all\nFilename: {package.name}\n"
                  f"Size: {_PACKAGE_BYTES}\nSHA256: {run(['sha256sum', package]).split()[0]}\n",
                  file=index)
    (folder / "nginx.conf").write_text(f"""
        daemon off; user root; pid {folder}/nginx.pid; error_log stderr crit; events {{}}
        http {{ access_log off;
            server {{ listen [::]:{_APT_PORT} ipv6only=off; root {mirror}; }} }}""")
    lab.spawn(lab.plan.origin, "mirror", ["nginx", "-c", folder / "nginx.conf"])
    (folder / "tor-settings").write_text(tor.serve(lab, folder))


@dataclass(frozen=True)
class User:
    """Each job returns its seconds, which are infinite if it failed."""

    lab: Lab
    host: Host
    # As serve() left it.
    folder: Path
    # How programs find the proxy: "socks5h", "http", or not at all.
    scheme: str

    @property
    def _home(self) -> Path:
        return self.folder / self.host.name

    @property
    def _proxy(self) -> str:
        return f"127.0.0.1:{station.PROXY_PORT}"

    def settle_in(self) -> None:
        (self._home / "lists/partial").mkdir(parents=True)
        kind = "connect" if self.scheme == "http" else "5"
        (self._home / "ssh").write_text(
            (self.folder / "ssh-settings").read_text()
            + f"ProxyCommand nc.openbsd -X {kind} -x {self._proxy} %h %p\n" * bool(self.scheme))
        (self._home / "sources").write_text(f"deb [trusted=yes] http://{_ORIGIN}:{_APT_PORT}/ ./\n")
        (self._home / "apt").write_text(f"""
            Dir::Etc::Parts "/nonexistent"; Dir::Etc::SourceParts "/nonexistent";
            Dir::Etc::SourceList "{self._home}/sources"; Dir::State::Lists "{self._home}/lists";
            Dir::State::Status "/dev/null"; Dir::Cache "{self._home}"; APT::Sandbox::User "root";
            Acquire::http::Proxy "{f'{self.scheme}://{self._proxy}' if self.scheme else 'DIRECT'}";
            """)

    def _timed(self, argv: Argv, *copies: tuple[Path, Path]) -> float:
        began = time.monotonic()
        done = self.lab.run(self.host, ["timeout", _PATIENCE, *argv], capture_output=True)
        taken = time.monotonic() - began
        is_whole = done.returncode == 0 and all(filecmp.cmp(*pair, False) for pair in copies)
        return taken if is_whole else math.inf

    def web(self, *activity: object, field: str = "seconds") -> float:
        proxy = f"{self.scheme}://{self._proxy}" * bool(self.scheme)
        done = self.lab.run(self.host, [traffic.LAB_WEB, *activity, "--seed", self.lab.plan.seed,
                                        *["--proxy", proxy] * bool(proxy)], capture_output=True)
        line = json.loads(done.stdout or '{"ok": false}')
        return float(line[field]) if line["ok"] and not line.get("stalls") else math.inf

    def ssh(self) -> float:
        return self._timed(["ssh", "-F", self._home / "ssh", _ORIGIN, "true"])

    def scp(self) -> float:
        source, copy = self.folder / "repository/file", self._home / "file"
        return self._timed(["scp", "-F", self._home / "ssh", f"{_ORIGIN}:{source}", copy],
                           (source, copy))

    def git(self, name: str) -> float:
        source, copy = self.folder / name, self._home / name
        return self._timed(["git", "-c", f"core.sshCommand=ssh -F {self._home}/ssh", "clone", "-q",
                            f"{_ORIGIN}:{source}", copy], (source / "file", copy / "file"))

    def apt(self, *words: str) -> float:
        return self._timed(["env", "-C", self._home, f"APT_CONFIG={self._home}/apt", "apt-get",
                            "--error-on=any" if "update" in words else "-q", *words])

    def start_tor(self) -> float:
        began, option = time.monotonic(), "HTTPSProxy" if self.scheme == "http" else "Socks5Proxy"
        tor.start(self.lab, self.host, self._home / "tor", f"""
            {(self.folder / "tor-settings").read_text()}
            SocksPort {tor.SOCKS_PORT}
            UseBridges 1
            Bridge {self.lab.plan.origin.ipv4}:{tor.BRIDGE_PORT}
            {f"{option} {self._proxy}" * bool(self.scheme)}""")
        tor.wait_for_circuits(self.lab, self.host, "tor")
        return time.monotonic() - began

    def by_tor(self, size: int) -> float:
        """The exits have no resolver."""
        return self._timed(["curl", "-fsS", "-o", os.devnull,
                            "--socks5", f"127.0.0.1:{tor.SOCKS_PORT}",
                            "--resolve", f"{_ORIGIN}:443:{self.lab.plan.origin.ipv4}",
                            f"https://{_ORIGIN}/bytes/{size}/tor"])


# In this order. Tor is last, since it stays connected.
JOBS: dict[str, Callable[[User], float]] = {
    "download of 100 KB": lambda user: user.web("download", "--bytes", 100_000),
    "download of 20 MB": lambda user: user.web("download", "--bytes", 20_000_000),
    "upload of 100 KB": lambda user: user.web("upload", "--bytes", 100_000),
    "upload of 2 MB": lambda user: user.web("upload", "--bytes", 2_000_000),
    "video's start": lambda user: user.web("video", "--seconds", 16, "--bitrate", 1_500_000,
                                           field="startup_seconds"),
    "ssh login": User.ssh,
    "scp of 20 MB": User.scp,
    "git clone of 100 KB": lambda user: user.git("small"),
    "git clone of 20 MB": lambda user: user.git("repository"),
    "apt update": lambda user: user.apt("update"),
    "apt, 30 packages": lambda user: user.apt(
        "download", *(f"p{number}" for number in range(_PACKAGES))),
    "Tor's start": User.start_tor,
    "Tor, 100 KB": lambda user: user.by_tor(100_000),
    "Tor, 5 MB": lambda user: user.by_tor(5_000_000)}
