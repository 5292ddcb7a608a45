"""`refractctl roll` restarts a station that carries streams."""

import json
import shlex
import sys
from dataclasses import replace
from os import environ

from lab import faults, fleet, links, session, station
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


def by_hook(lab, call):
    """A shell command that makes a call of this file's, with the lab and $NODE."""
    folders = shlex.quote(f"{ROOT}:{ROOT}/tests/lab")
    return (f"LAB={lab.name} PYTHONPATH={folders} {sys.executable} -c 'import os, test_roll;"
            " from lab.runtime import Lab;"
            f" test_roll.{call}(lab := Lab(), lab.plan.host(os.environ[\"NODE\"]))'")


def move_routes(lab, tap):
    with links.changing(lab) as conditions:
        conditions.avoided = [name for name in conditions.avoided if name != tap.name]
        conditions.avoided += [tap.name] * (environ["ROUTES"] == "off")


def restart(lab, node):
    faults.kill(lab, node)
    if environ["DETACH"] != "true":
        assert environ["DETACH"].endswith(f"--name {node.name} --detach")
        lab.output(node, [BIN / "refract-tap", "--fleet", fleet.fleet_file(lab), "--name",
                          node.name, "--pin-dir", station.state_dir(lab, node), "--detach"])
    station.launch(lab, node)


def test_taps_start_empty_with_their_routes_off_and_a_lone_one_waits_for_its_relays(tmp_path):
    # A drain waits for its tap's flows, and these decoys' are short.
    options = replace(OPTIONS, relays=2, decoys=("files", "news"))
    with session.running("roll-detach", options) as lab:
        log, fuse = (shlex.quote(str(tmp_path / name)) for name in ("log", "fuse"))
        command = f"{by_hook(lab, 'restart')} && echo $NODE ${{DETACH##* }} >>{log}"
        # Once it kills refractctl before the routes are back.
        routes = f"""if [ $ROUTES = on ] && mkdir {fuse} 2>/dev/null; then kill -9 $PPID; exit; fi
            {by_hook(lab, 'move_routes')} && echo $NODE $ROUTES >>{log}"""
        assert "--detach needs --routes" in ctl(lab, "roll", "--detach", command).stderr
        roll = ["roll", "--detach", "--routes", routes, command]
        with record.watching(lab), record.streaming(lab, 2, 2):
            wait_until(lambda: any(station.outcomes(lab, each)["won"] for each in lab.plan.relays),
                       "a user")
            assert ctl(lab, *roll).returncode == -9
            assert "left the routes off tap0" in ctl(lab, "roll", command).stderr
            done = ctl(lab, *roll)
            assert done.returncode == 0, done.stderr
        assert (tmp_path / "log").read_text().splitlines() == [
            "relay0 true", "relay1 true",
            *(f"{tap.name} {step}" for tap in lab.plan.taps for step in ("off", "--detach", "on"))]
        counts = trial.judge(lab, []).counts
        assert counts["streams"] > 0
        assert [counts[what] for what in ("corrupt", "lost", "clean_cut", "leak", "not_hidden_leak",
                                          "died_without_cause")] == [0] * 6

        assert ctl(lab, "tap", "remove", "tap1").returncode == 0
        tap = lab.pid(lab.plan.taps[0], station.JOB)
        faults.kill(lab, lab.plan.relays[0])
        left = ctl(lab, *roll, "--wait", 1)
        assert "tap0: a relay is down or has just restarted" in left.stderr
        assert lab.pid(lab.plan.taps[0], station.JOB) == tap and not links.conditions(lab).avoided
