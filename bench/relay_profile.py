"""Where the shard's and the taps' time goes, by `perf`'s samples of their cores."""

import re
import subprocess
from collections import Counter
from functools import cache
from pathlib import Path
from typing import Iterator

from bench.busy_time import HALTING

_PERIOD_NS = 809_017
# The first whose pattern fits the sample's thread or a function on its stack.
_IN_USER_SPACE = (("ciphers, MACs, sums", "aes_|gcm|digest|mac_of|SipHash|sum_"),
                  ("copies", "mem(move|set|cpy)"), ("logic", ""))
_IN_KERNEL = (("UDP in", "udp_rcv|udp4?_gro"), ("TCP in", "tcp_v[46]_rcv|tcp[46]?_gro"),
              ("ports", "net_rx_action"), ("sending", "sendmmsg|(udp|xsk)_sendmsg"),
              ("UDP reads", "recvmmsg"), ("TCP reads", "sys_recvmsg"),
              ("other socket calls", "sys_(connect|socket|bind|send|shutdown|ioctl|close)"
                                     "|sockopt|epoll_ctl|__fput|tcp_"),
              ("page faults", "page_fault|madvise"), ("sleeps", "schedule|sleep|epoll"),
              ("interrupts", ""))
_ON_TAPS = (("daemons", "^(checker|housekeeping|ports|refract-tap)"), ("programs", "bpf_prog_"),
            ("forking", "dev_map_enqueue_multi"),
            ("the veth's copy", "skb_pp_cow|consume_skb|kfree_skb"),
            ("the cables' far ends", "packet_rcv|xsk_|_backlog|build_skb_from_frame|gro_receive"),
            ("polling", "veth_poll"), ("the trace's lanes", "^tap-replay"), ("wake-ups", ""))


@cache
def _part(parts: tuple[tuple[str, str], ...], stack: str) -> str:
    return next(name for name, pattern in parts if re.search(pattern, stack))


class Profile:
    """It samples from its construction until stop()."""

    def __init__(self, file: Path, shard_cores: list[int], tap_cores: list[int]) -> None:
        self._file, self._shard_cores = file, shard_cores
        self._perf = subprocess.Popen([
            "perf", "record", "-q", "-g", "-e", "cpu-clock", "-c", str(_PERIOD_NS), "-o", file,
            "-C", ",".join(map(str, shard_cores + tap_cores))])

    def stop(self) -> None:
        self._perf.terminate()
        self._perf.wait()

    def _samples(self) -> Iterator[tuple[str, str]]:
        text = subprocess.run(["perf", "script", "-i", self._file, "-F", "comm,cpu,ip,sym"],
                              capture_output=True, text=True, check=True).stdout
        for thread, core, stack in re.findall(r"(\S+) +\[(\d+)\].*\n((?:\t.*\n)+)", text):
            frames = re.findall(r"\t *(\S+) (.*)", stack)
            kernel = " ".join(name for address, name in frames if re.match("ffff.{12}", address))
            if re.search(HALTING, frames[0][1]):
                continue
            if int(core) not in self._shard_cores:
                yield "taps", _part(_ON_TAPS, f"{thread} {kernel}")
            elif kernel:
                yield "shard", _part(_IN_KERNEL, kernel)
            else:
                yield "shard", _part(_IN_USER_SPACE, frames[0][1])

    def summary(self, pages: float) -> str:
        counts = Counter(self._samples()).most_common()
        return "\n".join(f"{node}, ms a page: " + "; ".join(
            f"{part} {count * _PERIOD_NS / 1e6 / pages:.1f}"
            for (of, part), count in counts if of == node) for node in ("shard", "taps"))
