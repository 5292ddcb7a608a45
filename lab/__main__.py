"""Starts and drives a sealed lab. The environment variable LAB names it."""

import argparse
import json
import os
import secrets
import signal
import sys
from dataclasses import fields
from pathlib import Path
from typing import Callable

from lab import capture, demo, faults, hook, lifecycle, page, session, status, traffic
from lab.errors import LabError
from lab.plan import ROUTE_MODES, WARDEN_MODES, Options
from lab.runtime import Lab, lab_name

Arguments = argparse.Namespace


def _up(arguments: Arguments) -> None:
    given = {f.name: getattr(arguments, f.name, None) for f in fields(Options)}
    lab = session.up(lab_name(), Options(**{k: v for k, v in given.items() if v is not None}))
    print(f"The lab '{lab.name}' is up: {', '.join(lab.plan.hosts)}")


def _exec(arguments: Arguments) -> None:
    lab = Lab()
    if not arguments.command:
        raise LabError("name a command: ./run lab exec HOST -- COMMAND...")
    command = lab.command(lab.plan.host(arguments.host), arguments.command)
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    os.execvp(command[0], command)


def _ordinary(arguments: Arguments) -> None:
    lab = Lab()
    traffic.stop_ordinary(lab)
    if arguments.action == "start":
        traffic.start_ordinary(lab, arguments.rate or len(lab.plan.clients), arguments.seed)


def _status(arguments: Arguments) -> None:
    found = status.collect(Lab())
    print(json.dumps(found) if arguments.json else status.as_text(found))


def _page(_: Arguments) -> None:
    with page.serving(Lab()) as url:
        print(f"The status page is at {url} until Ctrl-C", flush=True)
        signal.pause()


def _positive(text: str) -> float:
    if not 0 < float(text) < float("inf"):
        raise argparse.ArgumentTypeError(f"{text} is not a positive number")
    return float(text)


def _add_options(up: argparse.ArgumentParser) -> None:
    usual = Options()
    for name in ("taps", "relays", "clients", "shards", "groups", "seed"):
        up.add_argument(f"--{name}", type=int, metavar="N", help=f"default {getattr(usual, name)}")
    up.add_argument("--bundle", type=int, metavar="N", help="links of unequal length in each route")
    up.add_argument("--untapped", type=int, metavar="N", help="of those links")
    up.add_argument("--queue-ms", type=float, metavar="MS",
                    help="what other people's queues add to a round trip to a decoy, on average")
    up.add_argument("--sawtooth", action="store_true", help="they grow slowly, and drain fast")
    up.add_argument("--backplane-ms", type=_positive, metavar="MS",
                    help="the backplane's round trip; by default 0.2 to 1")
    up.add_argument("--routes", choices=ROUTE_MODES, help=f"default {usual.routes}")
    up.add_argument("--routed", action="store_true", help="two real routers choose the routes")
    up.add_argument("--warden", choices=WARDEN_MODES,
                    help="with --routed: it holds dead links closed, or also drains working ones")
    up.add_argument("--decoys", type=lambda text: tuple(text.split(",")), metavar="A,B",
                    help=f"default {','.join(usual.decoys)}")
    up.add_argument("--catalogue", type=int, metavar="N", help="list this many sites in all")
    up.add_argument("--get-only", action="store_true", help="only decoys that are sent no POST")
    up.add_argument("--surveyed", action="store_true", help="real sites, listed by a survey")
    up.add_argument("--lasting", action="store_true", help="those, and sites with long connections")
    up.add_argument("--visits", type=int, metavar="N", help="to learn each decoy's profile from")
    up.add_argument("--persona", help=f"default {usual.persona}")
    up.add_argument("--systems", type=lambda text: tuple(text.split(",")), metavar="A,B",
                    help="the clients' TCP headers, in turn: linux, windows or android")
    up.add_argument("--no-jitter", dest="jitter", action="store_false")
    up.add_argument("--no-product", dest="product", action="store_false",
                    help="leave out the taps, relays and proxies")


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="./run lab", description=__doc__)
    commands = parser.add_subparsers(required=True, metavar="COMMAND")

    def add(name: str, summary: str, act: Callable[[Arguments], None]) -> argparse.ArgumentParser:
        command = commands.add_parser(name, help=summary, description=summary)
        command.set_defaults(act=act)
        return command

    _add_options(add("up", "start a lab, and return when it is ready", _up))
    command = add("exec", "run a program on a host", _exec)
    command.add_argument("host")
    command.add_argument("command", nargs=argparse.REMAINDER)
    command = add("fault", "harm or mend a host", lambda a: faults.inject(Lab(), a.fault, a.host))
    command.add_argument("fault", choices=faults.FAULTS)
    command.add_argument("host")
    add("reroute", "move live routes to other taps", lambda _: faults.reroute(Lab()))
    add("take-back", "open the links that a warden holds closed", lambda _: hook.take_back(Lab()))
    command = add("ordinary", "start or stop ordinary visits from the client hosts", _ordinary)
    command.add_argument("action", choices=("start", "stop"))
    command.add_argument("--rate", type=_positive, metavar="FLOWS_PER_S",
                         help="of all clients together; default 1 for each")
    command.add_argument("--seed", type=int, default=secrets.randbelow(10**9))
    command = add("capture", "write wire.pcap as the censor sees it, and labels.csv",
                  lambda a: capture.capture(Lab(), a.dir, a.seconds, a.snaplen))
    command.add_argument("dir", type=Path)
    command.add_argument("--seconds", type=_positive, required=True)
    command.add_argument("--snaplen", type=int, default=capture.WHOLE_FRAME)
    command = add("status", "show hosts, addresses, process ids and counters", _status)
    command.add_argument("--json", action="store_true")
    add("down", "remove the lab and all that runs in it", lambda _: lifecycle.down(lab_name()))
    add("page", "show the fleet's status page on this machine's loopback", _page)
    command = add("demo", "load a blocked page through a small lab", lambda a: demo.run(a.stay))
    command.add_argument("--stay", action="store_true", help="keep it running until Ctrl-C")
    return parser


def main() -> int:
    arguments = _parser().parse_args()
    try:
        arguments.act(arguments)
    except (LabError, OSError) as error:
        print(f"lab: {error}", file=sys.stderr)
        return 1
    except KeyboardInterrupt:
        return 128 + signal.SIGINT
    return 0


if __name__ == "__main__":
    sys.exit(main())
