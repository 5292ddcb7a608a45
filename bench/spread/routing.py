"""The carrier's routing protocol: edges route over a tap while they hear that its link is up."""

import json
import select
import socket
import time
from contextlib import suppress
from threading import Event

from lab import station
from lab.plan import Host
from lab.runtime import Lab
from bench.spread import clocks
from bench.spread.inventory import Inventory
from bench.spread.tables import Tables

# An edge's file of how far each tap's clock is behind its own, by the quickest announcement.
TAPS_BEHIND = "taps_behind.json"
_PORT = 7203
_EVERY_SECONDS = 0.1
_HOLD_SECONDS = 1.0


def announce(lab: Lab, inventory: Inventory, tap: Host, stop: Event) -> None:
    """From when the tap is first ready, for as long as its machine has power."""
    while not station.ready(lab, tap) and not stop.wait(_EVERY_SECONDS):
        pass
    group = inventory.group_of(tap.name)
    crowds = [crowd for crowd in inventory.crowds if inventory.group_of(crowd) == group]
    with socket.socket(type=socket.SOCK_DGRAM) as wire:
        while not stop.wait(_EVERY_SECONDS):
            for edge in inventory.edges + crowds:
                with suppress(OSError):
                    wire.sendto(f"{tap.name} {clocks.steady_ns()}".encode(),
                                (inventory.addresses[edge], _PORT))


def follow(lab: Lab, address: str, tables: Tables, stop: Event) -> None:
    heard = {tap.name: -_HOLD_SECONDS for tap in lab.plan.taps}
    avoided, behind = list(heard), dict[str, int]()
    with socket.socket(type=socket.SOCK_DGRAM) as wire:
        wire.bind((address, _PORT))
        wire.setblocking(False)
        while not stop.is_set():
            select.select([wire], [], [], _EVERY_SECONDS)
            now = time.monotonic()
            with suppress(BlockingIOError):
                while True:
                    name, sent = wire.recv(64).decode().split()
                    heard[name], lag = now, clocks.steady_ns() - int(sent)
                    behind[name] = min(behind.get(name, lag), lag)
            silent = [tap.name for tap in lab.plan.taps if now - heard[tap.name] > _HOLD_SECONDS]
            if silent != avoided:
                avoided = silent
                tables.load(lab, avoided=avoided)
    (lab.dir / "log" / TAPS_BEHIND).write_text(json.dumps(behind))
