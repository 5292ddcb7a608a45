"""One command restarts a fleet that has a dead relay, while users' checked streams go on."""

import shlex
import sys
import time

from bench import report
from bench.report import Figure
from lab import faults, fleet, session, station
from lab.plan import Options
from lab.promises import record, trial
from lab.promises.verdict import VIOLATIONS
from lab.runtime import BIN, ROOT, wait_until

_STREAMS_EACH = 2


def main() -> int:
    parser = report.parser(__doc__)
    parser.add_argument("--relays", type=int, choices=range(3, 201), default=30, metavar="N")
    parser.add_argument("--clients", type=int, default=8)
    arguments = parser.parse_args()
    options = Options(taps=2, relays=arguments.relays, clients=arguments.clients,
                      seed=arguments.seed)
    with session.running("roll", options) as lab:
        *relays, dead = lab.plan.relays
        faults.kill(lab, dead)
        before = {node: lab.pid(node, station.JOB) for node in (*relays, *lab.plan.taps)}
        command = (f"cd {shlex.quote(str(ROOT))} &&"
                   f" LAB={lab.name} {sys.executable} -m lab fault restart $NODE")
        with record.watching(lab), record.streaming(lab, arguments.seed, _STREAMS_EACH):
            wait_until(lambda: any(station.outcomes(lab, each)["won"] for each in relays), "a user")
            began = time.monotonic()
            said = lab.run(lab.plan.operator, [BIN / "refractctl", "--fleet", fleet.fleet_file(lab),
                                               "roll", command], capture_output=True, text=True)
            seconds = time.monotonic() - began
        restarted = sum(lab.pid(node, station.JOB) != pid for node, pid in before.items())
        station.launch(lab, dead)
        counts = trial.judge(lab, []).counts
    print(said.stderr, file=sys.stderr)
    figures = [
        Figure("nodes restarted", restarted, at_least=len(before)),
        Figure("the dead relay is named", f"{dead.name}: it is down" in said.stderr, at_least=1),
        Figure("time", seconds, "s"), Figure("streams", counts["streams"], at_least=1),
        Figure("streams refused", counts["streams_refused"]),
        *(Figure(title, counts[what], at_most=0) for what, title in VIOLATIONS.items()
          if counts[what] or what in ("lost", "corrupt", "leak"))]
    return 0 if report.report("roll", arguments.seed, figures) else 1


if __name__ == "__main__":
    sys.exit(main())
