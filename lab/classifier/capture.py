"""Reads a capture's flows, through the tables of lab-flows, and joins them to their labels."""

import csv
import ipaddress
import shutil
from collections import defaultdict
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from lab.errors import LabError
from lab.runtime import BIN, run

Array = NDArray[Any]


def _fields(kind: str, names: str) -> list[Any]:
    return [(name, kind) for name in names.split()]


# The layouts of lab/flows/tables.hpp.
PACKET = np.dtype(
    _fields("i8", "time_ns")
    + _fields("u4", "seq ack ts_value ts_echo sack_left sack_right flow_label option_layout")
    + _fields("u2", "length window ip_id fragment flags urgent mss")
    + _fields("u1", "from_server ttl tos header_length sack_blocks window_scale")
)
RECORD = np.dtype(
    _fields("i8", "first_ns last_ns")
    + _fields("u4", "end")
    + _fields("u2", "length version sampled")
    + _fields("8u2", "ones")
    + _fields("u1", "from_server type")
)
FLOW = np.dtype(
    _fields("16u1", "client server")
    + _fields("u4", "packets records")
    + _fields("u2", "client_port server_port")
    + _fields("(2,2304)u1", "opening")
)

# A label's start may be the application's, which a lost SYN puts well before the wire's.
_START_TOLERANCE_NS = 5 * 10**9
_PUBLIC = "public"


@dataclass(frozen=True)
class Wire:
    """All that features may use: one flow as the censor saw it, without addresses or ports."""

    packets: Array
    records: Array
    opening: Array


@dataclass(frozen=True)
class Label:
    """What is known of a flow for splitting and scoring."""

    flow: int
    client: str
    decoy: str
    kind: str
    route: str
    start_ns: int
    machine: int = 0

    @property
    def family(self) -> str:
        return "IPv6" if ":" in self.client else "IPv4"


class Capture:
    """Folders as `lab capture` writes them. Several must be of different clients."""

    def __init__(self, *folders: Path) -> None:
        self._places: list[tuple[_Folder, int]] = []
        self.labels: list[Label] = []
        # By decoy. They are public, so the censor has them.
        self.profiles: dict[str, list[Path]] = defaultdict(list)
        for path in sorted(path for each in folders for path in (each / _PUBLIC).glob("*.profile")):
            self.profiles[path.name.partition(".")[0]].append(path)
        for machine, folder in enumerate(map(_Folder, folders)):
            earlier = {label.client for label in self.labels}
            if shared := earlier & {label.client for label in folder.labels}:
                raise LabError(f"{folders[machine]} repeats the client {min(shared)}:"
                               " record each share with its own --first-client")
            for label in folder.labels:
                self.labels.append(replace(label, flow=len(self._places), machine=machine))
                self._places.append((folder, label.flow))

    def wire(self, flow: int) -> Wire:
        folder, index = self._places[flow]
        return folder.wire(index)


def publish(profiles: list[Path], folder: Path) -> None:
    """Lets the censor search these DECOY.*profile files, and no others, when it scores `folder`."""
    shutil.rmtree(folder / _PUBLIC, ignore_errors=True)
    (folder / _PUBLIC).mkdir(parents=True)
    for profile in profiles:
        shutil.copy(profile, folder / _PUBLIC)


def tabulate(folder: Path) -> Path:
    """The folder of tables that stands in for wire.pcap from now on."""
    tables = folder / "tables"
    pcap, done = folder / "wire.pcap", tables / "done"
    if not done.exists() or (pcap.exists() and pcap.stat().st_mtime > done.stat().st_mtime):
        run([BIN / "lab-flows", pcap, tables])
        done.touch()
    return tables


class _Folder:
    def __init__(self, folder: Path) -> None:
        tables = tabulate(folder)
        self._flows = _table(tables / "flows.bin", FLOW)
        self._packets = _table(tables / "packets.bin", PACKET)
        self._records = _table(tables / "records.bin", RECORD)
        self._packet_at = np.append(0, np.cumsum(self._flows["packets"], dtype=np.int64))
        self._record_at = np.append(0, np.cumsum(self._flows["records"], dtype=np.int64))
        self.labels = self._read_labels(folder / "labels.csv")

    def wire(self, flow: int) -> Wire:
        return Wire(
            self._packets[self._packet_at[flow]:self._packet_at[flow + 1]],
            self._records[self._record_at[flow]:self._record_at[flow + 1]],
            self._flows["opening"][flow],
        )

    def _read_labels(self, path: Path) -> list[Label]:
        starts = self._packets["time_ns"][self._packet_at[:-1]]
        by_key = defaultdict(list)
        names: dict[str, str] = {}
        for flow, row in enumerate(self._flows):
            server = _address(row["server"])
            by_key[_address(row["client"]), int(row["client_port"]), server].append(flow)
            if server not in names and (name := _server_name(row["opening"][0].tobytes())):
                names[server] = name
        labels = []
        with path.open(encoding="utf-8-sig", newline="") as file:
            for line in csv.DictReader(file):
                client, server = (str(ipaddress.ip_address(line[end].strip()))
                                  for end in ("client_ip", "decoy_ip"))
                start = int(line["start_ns"])
                near = [(abs(int(starts[flow]) - start), flow)
                        for flow in by_key[client, int(line["client_port"]), server]]
                if near and min(near)[0] < _START_TOLERANCE_NS:
                    kind, route = (line[column].strip().lower() for column in ("label", "route"))
                    labels.append(
                        Label(min(near)[1], client, names.get(server, server), kind, route, start))
        return labels


def _table(path: Path, layout: np.dtype[Any]) -> Array:
    if path.stat().st_size == 0:
        raise LabError(f"the capture in {path.parent.parent} has no TLS flow")
    return np.asarray(np.memmap(path, layout, "r"))


def _address(raw: Array) -> str:
    address = ipaddress.IPv6Address(raw.tobytes())
    return str(address.ipv4_mapped or address)


def _server_name(hello: bytes) -> str:
    """Names a decoy after the first label of its SNI, so that its two addresses count as one."""
    return dict(hello_extensions(hello)).get(0, b"")[5:].decode("latin-1").partition(".")[0]


def hello_extensions(stream: bytes) -> list[tuple[int, bytes]]:
    """The extensions of the ClientHello that opens `stream`."""
    def number(at: int, width: int) -> int:
        return int.from_bytes(stream[at:at + width], "big")

    at = 43
    for width in (1, 2, 1):  # The session id, the suites and the compression methods.
        at += width + number(at, width)
    at, end = at + 2, min(at + 2 + number(at, 2), len(stream))
    extensions = []
    while at + 4 <= end:
        extensions.append((number(at, 2), stream[at + 4:at + 4 + number(at + 2, 2)]))
        at += 4 + number(at + 2, 2)
    return extensions
