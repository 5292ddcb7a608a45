"""What only some tests need of the machine's kernel. Without it they are skipped, and say why."""

import socket
import subprocess
from functools import cache
from unittest import SkipTest

from lab.runtime import sealed

_TCP_CONGESTION = 13


def need_congestion_control(name: str) -> None:
    with sealed(), socket.socket() as link:
        try:
            link.setsockopt(socket.IPPROTO_TCP, _TCP_CONGESTION, name.encode())
        except FileNotFoundError:
            raise SkipTest(f"the kernel lacks {name}") from None


def _need(option: str, *command: str) -> None:
    with sealed():
        if subprocess.run(command, capture_output=True).returncode:
            raise SkipTest(f"the kernel lacks CONFIG_{option}")


def need_ipsec_policies() -> None:
    _need("XFRM_USER", "ip", "xfrm", "policy")


def need_packet_copies() -> None:
    _need("NFT_DUP_IPV4", "nft", "table ip t { chain c { dup to 127.0.0.1; }; }")
    _need("NFT_DUP_IPV6", "nft", "table ip6 t { chain c { dup to ::1; }; }")


def need_egress_hook() -> None:
    _need("NETFILTER_EGRESS", "nft",
          "table netdev t { chain c { type filter hook egress device lo priority 0; }; }")


@cache
def need_whole_device() -> None:
    try:
        open("/dev/net/tun", "rb").close()
    except OSError as error:
        raise SkipTest(f"there is no TUN device: {error}") from None
    with sealed(), socket.create_server(("127.0.0.1", 0)) as listener, \
            socket.create_connection(listener.getsockname()) as link:
        subprocess.run("ss --kill --tcp --numeric state connected".split(), capture_output=True)
        if not link.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
            raise SkipTest("the kernel cannot kill sockets: it lacks CONFIG_INET_DIAG_DESTROY")
