"""`refractctl roll` restarts a station that carries streams."""

import json
import shlex
import sys

from lab import faults, fleet, session, station
from lab.plan import Options
from lab.promises import record, trial
from lab.runtime import BIN, ROOT, wait_until

OPTIONS = Options(taps=2, relays=3, clients=2)


def ctl(lab, *words):
    return lab.run(lab.plan.operator, [BIN / "refractctl", "--fleet", fleet.fleet_file(lab),
                                       *words], capture_output=True, text=True)


def test_a_roll_goes_past_a_dead_relay_outlives_a_kill_and_loses_no_stream(tmp_path):
    with session.running("roll", OPTIONS) as lab:
        *relays, dead = lab.plan.relays
        faults.kill(lab, dead)
        log, fuse = (shlex.quote(str(tmp_path / name)) for name in ("log", "fuse"))
        # Once it kills refractctl at its second node, and once it fails at the last.
        command = f"""cd {shlex.quote(str(ROOT))}
            if [ -s {log} ] && mkdir {fuse}1 2>/dev/null; then kill -9 $PPID; exit; fi
            if [ $NODE = tap1 ] && mkdir {fuse}2 2>/dev/null; then exit 1; fi
            LAB={lab.name} {sys.executable} -m lab fault restart $NODE
            echo $ROLE $NODE >>{log}"""
        with record.watching(lab), record.streaming(lab, 2, 2):
            wait_until(lambda: any(station.outcomes(lab, each)["won"] for each in relays), "a user")
            assert ctl(lab, "roll", command).returncode == -9
            assert "stopped at tap1, since the command failed" in ctl(lab, "roll", command).stderr
            done = ctl(lab, "roll", command)
            assert done.returncode == 1 and f"as they were:\n{dead.name}: it is down" in done.stderr
            nodes = json.loads(ctl(lab, "status", "--json").stdout)["nodes"]
            assert [node["name"] for node in nodes if node["state"] != "ready"] == [dead.name]
        restarted = (tmp_path / "log").read_text().splitlines()
        assert sorted(restarted[:len(relays)]) == sorted(f"relay {each.name}" for each in relays)
        assert restarted[len(relays):] == [f"tap {each.name}" for each in lab.plan.taps]
        station.launch(lab, dead)
        verdict = trial.judge(lab, [])
    assert verdict.counts["streams"] > 0
    assert [verdict.counts[what] for what in ("corrupt", "lost", "clean_cut", "leak")] == [0] * 4
