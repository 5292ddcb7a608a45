"""What the judges expect of a relay is what a real decoy does when it crashes or reboots."""

import fcntl
import os
import signal
import socket
import termios
from contextlib import ExitStack, suppress
from typing import Callable

import pytest

from lab import session
from lab.plan import Options
from lab.promises import record
from lab.promises.history import History, first
from lab.promises.judge_packets import tells
from lab.runtime import Lab, wait_until

OPTIONS = Options(clients=4, decoys=("files",), product=False)
SILENCE = """
    table inet off {
        chain out {
            type filter hook output priority filter; policy drop
        }
    }
"""


def signal_server(lab: Lab, how: int) -> None:
    pid = lab.pid("files", "server")
    assert pid
    os.killpg(pid, how)


def is_acknowledged(link: socket.socket) -> bool:
    return not any(fcntl.ioctl(link, termios.TIOCOUTQ, bytes(4)))


def crash(lab: Lab) -> None:
    """The kernel aborts each connection that has unread bytes."""
    signal_server(lab, signal.SIGKILL)


def reboot(lab: Lab) -> None:
    """The sockets go, and nobody hears of it."""
    lab.output("files", ["nft", "-f", "-"], SILENCE)
    crash(lab)
    # A killed process closes its sockets last of all, and their resets must meet the filter.
    sockets = "ss -Ht state established state listening".split()
    wait_until(lambda: not lab.output("files", sockets), "the server's sockets to go")
    lab.output("files", ["nft", "delete", "table", "inet", "off"])


@pytest.mark.parametrize("fault, first_reset_is_bare", [(crash, False), (reboot, True)])
def test_no_packet_of_a_failing_decoy_is_called_a_tell(fault: Callable[[Lab], None],
                                                       first_reset_is_bare: bool) -> None:
    with session.running("real", OPTIONS) as lab, ExitStack() as stack:
        decoy, links = lab.plan.decoys[0], []
        with record.watching(lab):
            for client in lab.plan.clients * 3:
                with lab.inside(client):
                    address = decoy.ipv4 if client.ipv4 else decoy.ipv6
                    links.append(stack.enter_context(socket.create_connection((address, 443), 30)))
            signal_server(lab, signal.SIGSTOP)
            for link in links:
                link.sendall(b"\x16")
            wait_until(lambda: all(map(is_acknowledged, links)), "the server's kernel to answer")
            fault(lab)
            for link in links:
                with suppress(ConnectionError):
                    link.sendall(bytes(5000))
                    link.recv(1)
        recorded = record.collect(lab, [])
    history = History(recorded)
    assert len(recorded.flows) == len(links)
    for flow in recorded.flows:
        assert tells(flow, history) == {}, "\n".join(flow["trail"])
    assert {":" in flow["client_ip"] for flow in recorded.flows
            if "server_rst" in flow["events"] and first_reset_is_bare
            == (first(flow, "bare_rst") == first(flow, "server_rst"))} == {False, True}
