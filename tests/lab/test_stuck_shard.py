"""A relay whose process runs, while one of its shards does not."""

import ctypes
from pathlib import Path

from lab import session, station
from lab.plan import Options
from lab.runtime import wait_until

SEIZE, INTERRUPT, DETACH = 0x4206, 0x4207, 17


def test_a_relay_is_not_ready_while_a_shard_stands_still() -> None:
    with session.running("stuck", Options(taps=1, relays=1, clients=1, decoys=("news",))) as lab:
        relay, ptrace = lab.plan.relays[0], ctypes.CDLL(None).ptrace
        shard, = (int(task.name)
                  for task in Path(f"/proc/{lab.pid(relay, station.JOB)}/task").iterdir()
                  if (task / "comm").read_text() == "shard0\n")
        assert ptrace(SEIZE, shard, None, None) == 0
        try:
            assert ptrace(INTERRUPT, shard, None, None) == 0
            wait_until(lambda: station.metrics(lab, relay).get("refract_ready") == 0,
                       "the relay to tell its operator")
            assert not station.ready(lab, relay)
        finally:
            ptrace(DETACH, shard, None, None)
        station.wait_ready(lab, relay)
