"""The lab's users and links in virtual time: the real client against a stand-in for the station."""

import json
import subprocess
from dataclasses import replace
from pathlib import Path

from bench.users import Line, Run
from lab import routes
from lab.plan import CENSOR_TO_TAP, TO_ORIGIN, Host, Link, Options, Plan
from lab.runtime import BIN, CORES, in_parallel

AUDITIONS = 4


def _user(options: Options, profiles: dict[str, Path]) -> Line:
    plan = Plan(options)
    client = plan.clients[0]
    up, down = plan.access(client)

    def round_trip(last: Link) -> float:
        return 2 * (up.delay_ms + CENSOR_TO_TAP.delay_ms + last.delay_ms)

    def gated(decoy: Host) -> bool:
        return bool(routes.route(plan, routes.Conditions(), client, decoy).down)

    def best(kind: Host) -> Host:
        """The one that a client would have settled on: the nearest of the first few that work."""
        working = [site for site in (kind, *plan.sites_on(kind)) if gated(site)][:AUDITIONS]
        return min(working, key=lambda site: plan.tap_to_decoy(site).delay_ms, default=kind)

    return {"seed": plan.seed, "user": f"{plan.seed}-user{options.first_client}", "loss": up.loss,
            "up_mbit_s": up.mbit_s, "down_mbit_s": down.mbit_s,
            "round_trip_ms": round_trip(TO_ORIGIN),
            "decoys": [{"profile": str(profiles[decoy.name]), "gated": gated(best(decoy)),
                        "round_trip_ms": round_trip(plan.tap_to_decoy(best(decoy)))}
                       for decoy in plan.decoys if decoy.name in profiles]}


def users(options: Options, count: int, profiles: dict[str, Path]) -> list[Line]:
    """Each lives in a lab with a seed of its own, so that no one draw of the decoys' distances
    decides."""
    return [_user(replace(options, clients=1, first_client=index % 8, seed=options.seed + index),
                  profiles) for index in range(count)]


def play(tasks: list[Line]) -> list[Line]:
    """A task is a user with an `activity`, its `amount`, a `scheduler` and perhaps a `thrift`."""
    def share(first: int) -> list[Line]:
        text = "".join(json.dumps(task) + "\n" for task in tasks[first::CORES])
        done = subprocess.run([BIN / "pages-model"], input=text, stdout=subprocess.PIPE, text=True,
                              check=True)
        return [json.loads(line) for line in done.stdout.splitlines()]

    shares = in_parallel(share, range(CORES), threads=CORES)
    return [shares[index % CORES][index // CORES] for index in range(len(tasks))]


def runs(answers: list[Line]) -> list[Run]:
    return [Run(answer["lines"], answer["wire_bytes"]) for answer in answers]
