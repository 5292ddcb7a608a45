"""P5: how well the censor's classifier tells the proxy's flows from ordinary ones."""

import argparse
import json
import math
import subprocess
import sys
import time
from collections import Counter
from functools import partial
from itertools import chain
from pathlib import Path
from statistics import NormalDist, median
from typing import Any

from bench.report import Figure, parser, report
from lab import profiles, session, stalls
from lab.classifier import (budget, builds, counts, in_service, newcomers, pools, scenarios, trial,
                            turns)
from lab.classifier.capture import publish
from lab.errors import LabError
from lab.plan import ROUTE_MODES, STANDARD_DECOYS, Options
from lab.runtime import PRODUCT, RELAY_CORES, ROOT, Lab, lab_name

PROMISE = 52
CAUGHT = 75
TRAINING_FLOWS, TEST_FLOWS, TEST_FLOWS_PER_DECOY = 20_000, 10_000, 1000
# Pairs that give those counts, with room for flows that the capture's ends cut off.
PAIRS, PAIRS_PER_DECOY = 18_500, 2000
# The proxies make about so many flows for those, since half find no partner.
FLOWS, FLOWS_PER_CLIENT_SECOND = 47_040, 1.3
# A capture ends after this many times the seconds that those flows should take.
PATIENCE = 1.2
# As many as 32 cores can carry.
CLIENTS = {"chromium": 24, "libcurl": 48}

# Of the frames, in percent, that the link simulators may deliver over 0.5 ms late.
MOST_OVERDUE = 1
# Of the time of the hosts' cores, in percent. Beyond it, waits for a core raise the score.
MOST_BUSY = 60
SOURCE_TARGETS = {"the product": PROMISE, "plain flows": 52, "schedule alone": 53,
                  "client alone": 52, "relay alone": 57, "script alone": 52}
# An experimental build picks its design by these bits of a visit's seed.
ARM_SHIFT = 20


def arguments() -> argparse.Namespace:
    options = parser(__doc__)
    options.add_argument("--quick", action="store_true",
                         help="half the clients, a minute and no controls: finds strong tells")
    options.add_argument("--flows", choices=("refracted", "fallback", "orphaned"),
                         default="refracted", help="the class to judge; orphans lost their relay")
    options.add_argument("--flows-per-recording", type=float, default=3, metavar="N",
                         help="gives the station so few recordings; 3 is a full pool at full size")
    options.add_argument("--counts", type=int, default=0, metavar="VISITS",
                         help="gives sites of files an access log of so many other visits;"
                         " the build that is judged --against gets none")
    options.add_argument("--surveyed", action="store_true",
                         help="real sites, with a survey's profiles and readers of their pages")
    options.add_argument("--lasting", action="store_true",
                         help="with --surveyed: --decoys may name radio, dashboard and video")
    options.add_argument("--bursts", action="store_true",
                         help="ordinary visits start in bursts, as a page's connections do")
    options.add_argument("--first-minute", action="store_true",
                         help="judge only the flows that a new client starts in its first minute")
    options.add_argument("--budget", action="store_true",
                         help="score schedule, client, relay and script, each alone")
    options.add_argument("--arms", type=int, default=1,
                         help="score so many designs apart, which flows draw by their seeds")
    options.add_argument("--seconds", type=float, help="capture no longer than this")
    options.add_argument("--routes", choices=ROUTE_MODES, default="mixed")
    options.add_argument("--decoys", default=",".join(STANDARD_DECOYS))
    options.add_argument("--persona", choices=list(CLIENTS), default="chromium",
                         help="also the program that makes the ordinary visits")
    options.add_argument("--clients", type=int, help="24 for Chromium, and 48 for libcurl")
    options.add_argument("--first-client", type=int, default=0,
                         help="for a share of the clients, if other machines record the rest")
    options.add_argument("--with", dest="shares", type=Path, nargs="*", default=[],
                         help="the folders that those recorded, to be scored together")
    options.add_argument("--client-flags", default="", help="for each refract-client")
    options.add_argument("--turn", action="append", default=[], metavar="FLAGS",
                         help="more of those, as one arm; each client takes the arms in turn")
    options.add_argument("--queue-ms", type=float, default=0, metavar="MS",
                         help="what other people's queues add to a round trip to a decoy")
    options.add_argument("--sawtooth", action="store_true", help="they grow slowly, and drain fast")
    options.add_argument("--bundle", type=int, default=1, metavar="N",
                         help="links of unequal length in each route")
    options.add_argument("--untapped", type=int, default=0, metavar="N", help="of those links")
    options.add_argument("--stalls", choices=("relays", "taps"), nargs="+", default=[],
                         help="those machines stand still again and again")
    options.add_argument("--stall-ms", type=float, default=stalls.Stalls.ms, metavar="MS",
                         help="for so long each time")
    options.add_argument("--stall-share", type=float, default=stalls.Stalls.share, metavar="SHARE",
                         help="and for this share of the time")
    options.add_argument("--backplane-ms", type=float, default=Options.backplane_ms, metavar="MS",
                         help="the backplane's round trip")
    options.add_argument("--against", metavar="CHECKOUT",
                         help="judge that product and this one at once, each on half the cores")
    options.add_argument("--no-jitter", action="store_true")
    options.add_argument("--out", type=Path, default=ROOT / "build" / "classifier",
                         help="where the tables, scores and plots go")
    options.add_argument("--profiles", type=Path,
                         help="the profiles and batches that an earlier run left in OUT/profiles")
    options.add_argument("--only", choices=("record", "score"),
                         help="one half of the work; scoring needs no quiet machine")
    options.add_argument("--keep-capture", action="store_true", help="it takes about 25 GB")
    args = options.parse_args()
    if not args.flows_per_recording >= 1:
        options.error("--flows-per-recording must be 1 or more")
    if args.against and (args.profiles or args.shares):
        options.error("--against goes with neither --profiles nor --with")
    if args.surveyed and (args.profiles or args.budget or args.persona != "chromium"):
        options.error("--surveyed goes with none of --profiles, --budget and --persona")
    if args.stalls and (args.budget or args.flows != "refracted"):
        options.error("--stalls goes with neither --budget nor --flows, which stop daemons too")
    if not (args.stall_ms > 0 and 0 < args.stall_share < 1):
        options.error("--stall-ms must be over 0, and --stall-share between 0 and 1")
    if args.lasting and not args.surveyed:
        options.error("--lasting goes with --surveyed")
    if args.bursts and args.budget:
        options.error("--bursts does not go with --budget, whose visits repeat the proxy's starts")
    args.clients = args.clients or CLIENTS[args.persona] // (2 if args.quick or args.against else 1)
    return args


def enough(pairs: Counter[str]) -> bool:
    return pairs.total() >= PAIRS and min(pairs.values()) >= PAIRS_PER_DECOY


def lab_options(args: argparse.Namespace) -> Options:
    # A shard has a core to itself, as in service. The scenario of dying relays counts on four.
    relays = 4 if args.flows == "orphaned" else min(RELAY_CORES, 4)
    return Options(taps=4, relays=relays, clients=args.clients,
                   first_client=args.first_client, routes=args.routes, seed=args.seed,
                   decoys=tuple(args.decoys.split(",")), jitter=not args.no_jitter,
                   queue_ms=args.queue_ms, sawtooth=args.sawtooth, bundle=args.bundle,
                   untapped=args.untapped, surveyed=args.surveyed, bursts=args.bursts,
                   lasting=args.lasting, persona=args.persona, apart=True,
                   backplane_ms=args.backplane_ms, client_flags=tuple(args.client_flags.split()))


def record_sources(lab: Lab, args: argparse.Namespace, seconds: float) -> None:
    """Makes four classes at once: ordinary, echoed, fallback and refracted."""
    echoes, taps = scenarios.Echoes(lab), scenarios.DeafTaps(lab)

    def wait(spell: float) -> None:
        echoes.feed()
        taps.wait(spell)

    for _ in range(scenarios.ECHO_SECONDS // 5):
        wait(5)
    trial.record(lab, args.out, seconds, lambda _: False, wait=wait, keep_capture=args.keep_capture)
    echoes.relabel(args.out)


def record(args: argparse.Namespace) -> None:
    (args.out / pools.USE_FILE).unlink(missing_ok=True)  # It is written last.
    full_size = round(PATIENCE * FLOWS / FLOWS_PER_CLIENT_SECOND / args.clients)
    seconds = args.seconds or (60 if args.quick else 300 if args.budget else full_size)
    options = lab_options(args)
    if not args.profiles and not args.quick and not args.surveyed:
        args.profiles = args.out / "profiles"
        flows = min(FLOWS, FLOWS_PER_CLIENT_SECOND * options.clients * seconds)
        recordings = int(flows / args.flows_per_recording / len(options.decoys))
        in_service.learn(args.profiles, options, recordings, args.keep_capture)
    listed = (in_service.paths(args.profiles, options) if args.profiles
              else profiles.learned(lab_name(), options))
    batches = {decoy: pools.batches(args.profiles, decoy) if args.profiles else []
               for decoy in listed}
    if args.counts or args.surveyed:
        listed, batches = counts.copies(args.out / "counted", listed, batches, args.counts,
                                        args.seed)
    pooled = list(chain(*batches.values()))
    publish([*listed.values(), *pooled] if args.profiles or args.surveyed else [], args.out)
    with session.running("classifier", options, listed) as lab:
        if pooled:
            pools.fill(lab, pooled)
            newcomers.reinstall(lab)
        capture = partial(trial.record, lab, args.out, seconds, keep_capture=args.keep_capture)
        for host in (host for kind in args.stalls for host in getattr(lab.plan, kind)):
            stalls.start(lab, host, stalls.Stalls(args.stall_ms, args.stall_share),
                         seconds + 10 * trial.WARM_UP_SECONDS)
        trial.start_load(lab, seconds + 2 * trial.WARM_UP_SECONDS + scenarios.ECHO_SECONDS)
        time.sleep(trial.WARM_UP_SECONDS)
        if args.budget:
            record_sources(lab, args, seconds)
        elif args.turn:
            arms = turns.Turns(lab, args.turn, seconds)
            capture(lambda _: False, wait=arms.wait)
            arms.relabel(args.out)
        elif args.flows == "orphaned":
            dying = scenarios.DyingRelays(lab)
            capture(lambda _: False, wait=dying.wait)
            dying.relabel(args.out)
        elif args.first_minute:
            new = newcomers.Newcomers(lab)
            capture(lambda _: False, wait=new.wait)
            new.relabel(args.out)
        else:
            wait = scenarios.DeafTaps(lab).wait if args.flows == "fallback" else time.sleep
            # As many again as the warm-up has ended are cut by the capture's start.
            wanted = FLOWS + 2 * len(scenarios.proxied(lab))
            capture(lambda pairs: enough(pairs) and len(scenarios.proxied(lab)) >= wanted,
                    args.flows, wait)
        if args.arms > 1:
            scenarios.relabel(args.out, args.flows, (
                (row, f"{args.flows}/{(row['visit'] >> ARM_SHIFT) % args.arms}")
                for row in scenarios.proxied(lab)))
    pools.note_use(args.out, {decoy: [listed[decoy], *batches[decoy]] for decoy in listed})


def use_figures(folders: list[Path], least: float | None) -> list[Figure]:
    uses = [json.loads((folder / pools.USE_FILE).read_text()) for folder in folders]
    flows, recordings = (sum((Counter({decoy: use[decoy][what] for decoy in use}) for use in uses),
                             Counter[str]()) for what in ("flows", "recordings"))
    return [Figure("recordings", recordings.total()),
            Figure("flows for each recording", flows.total() / recordings.total(), at_least=least),
            *(Figure(f"flows for each recording: {decoy}", flows[decoy] / count)
              for decoy, count in recordings.items())]


def lab_figures(folders: list[Path]) -> list[Figure]:
    shares = [json.loads((folder / trial.LATENESS_FILE).read_text()) for folder in folders]
    pages = [seconds for folder in folders
             for seconds in json.loads((folder / trial.PAGES_FILE).read_text())]
    return [*(Figure(f"{fabric}: frames over 0.5 ms late",
                     100 * sum(each[fabric]["overdue"] for each in shares)
                     / sum(each[fabric]["frames"] for each in shares), "%", at_most=MOST_OVERDUE)
              for fabric in shares[0]),
            Figure("hosts' cores busy", max(json.loads((folder / trial.BUSY_FILE).read_text())
                                            for folder in folders), "%", at_most=MOST_BUSY),
            Figure("median page", median(pages or [math.nan]), "s")]


def turn_figures(folders: list[Path], settings: list[str]) -> list[Figure]:
    shares = [json.loads((folder / turns.PAGES_FILE).read_text()) for folder in folders
              if settings]
    return [Figure(f"median page in arm {arm}, {flags}",
                   median(seconds for share in shares for seconds in share[flags]), "s")
            for arm, flags in enumerate(settings)]


def budget_figures(folders: list[Path]) -> list[Figure]:
    subprocess.run([sys.executable, "-m", "lab.classifier.budget", *folders], check=True)
    return [Figure(name, share["overall"]["accuracy"], "%", 50, at_most=SOURCE_TARGETS.get(name))
            for name, share in json.loads((folders[0] / budget.FILE).read_text()).items()]


def above_promise(name: str, score: dict[str, float], comparisons: int) -> Figure:
    """A group misses when it is significantly above the promise, allowing for many groups."""
    margin = NormalDist().inv_cdf(1 - 0.05 / comparisons) * 50 / math.sqrt(score["flows"])
    return Figure(name, score["accuracy"], "%", 50, at_most=round(PROMISE + margin, 1))


def class_figures(kind: str, scores: dict[str, Any], judged: bool) -> list[Figure]:
    overall = scores["overall"]
    groups = {name: score for group in scores["groups"].values() for name, score in group.items()}
    figures = [
        Figure(f"{kind}: accuracy", overall["accuracy"], "%", 50, at_most=PROMISE)
        if judged else above_promise(f"{kind}: accuracy", overall, 1),
        *(above_promise(f"{kind}: {name}", score, len(groups)) for name, score in groups.items()),
        Figure(f"{kind}: caught at 0.1% false alarms", scores["hits_at_rare_alarms"], "%", 0.1),
        Figure(f"{kind}: 20 flows pooled", scores["pooled"]["accuracy"], "%", 50),
    ]
    fewest = min(score["flows"] for score in scores["groups"]["decoy"].values())
    for name, count, least in (("training flows", scores["training_flows"], TRAINING_FLOWS),
                               ("test flows", overall["flows"], TEST_FLOWS),
                               ("test flows of the rarest decoy", fewest, TEST_FLOWS_PER_DECOY)):
        figures.append(Figure(f"{kind}: {name}", count, at_least=least if judged else None))
    return figures


def control_figure(name: str, score: dict[str, float]) -> Figure:
    if name != "no flaw":
        return Figure(f"control: {name}", score["accuracy"], "%", 50, at_least=CAUGHT)
    margin = round(3 * 50 / math.sqrt(score["flows"]), 1)
    return Figure("control: ordinary against ordinary", score["accuracy"], "%", 50,
                  at_least=50 - margin, at_most=50 + margin)


def classify(args: argparse.Namespace) -> dict[str, Any]:
    """In a process of its own, which is given the capture and the labels and nothing else."""
    command = [sys.executable, "-m", "lab.classifier", args.out, *args.shares]
    command += ["--seed", str(args.seed), "--classes", *dict.fromkeys([args.flows, "fallback"])]
    subprocess.run(command + ["--no-controls"] * args.quick, check=True)
    results: dict[str, Any] = json.loads((args.out / "scores.json").read_text())
    return results


def in_arms(args: argparse.Namespace) -> bool:
    """Runs this benchmark again for each build, with the same seed and options."""
    command = [sys.executable, "-m", "bench.classifier", *sys.argv[1:],
               f"--seed={args.seed}", f"--clients={args.clients}", "--against="]
    arms = [builds.Arm(Path(args.against), args.out / "theirs", ("--counts=0",)),
            builds.Arm(PRODUCT, args.out / "ours")]
    passed = [] if args.only == "score" else builds.side_by_side(arms, [*command, "--only=record"])
    if args.only != "record":
        # One after the other, since scoring would disturb an arm that still records.
        passed = [builds.side_by_side([arm], [*command, "--only=score"])[0] for arm in arms
                  if (arm.out / pools.USE_FILE).exists()]
    return len(passed) == len(arms) and all(passed)


def main() -> bool:
    args = arguments()
    if args.against:
        return in_arms(args)
    if args.only != "score":
        record(args)
    folders = [args.out, *args.shares]
    figures = lab_figures(folders) + turn_figures(folders, args.turn)
    least_use = None if args.quick or args.surveyed else args.flows_per_recording
    figures += use_figures(folders, least_use)
    if args.only == "record":
        return report("classifier", args.seed, figures)
    if args.budget or args.arms > 1 or args.turn:
        return report("classifier", args.seed, figures + budget_figures(folders))
    results = classify(args)
    if args.flows not in results["classes"]:
        figures.append(Figure(f"{args.flows}: test flows", 0, at_least=TEST_FLOWS))
    for kind, scores in results["classes"].items():
        figures += class_figures(kind, scores, judged=kind == args.flows and not args.quick)
    figures += [control_figure(name, score) for name, score in results["controls"].items()]
    figures += [Figure(f"for comparison: {name}", score["accuracy"], "%", 50)
                for name, score in results["published"].items()]
    figures.append(Figure("all of one user's flows", results["users"]["accuracy"], "%", 50))
    print()
    return report("classifier", args.seed, figures, quick=args.quick, scores=results)


if __name__ == "__main__":
    try:
        sys.exit(0 if main() else 1)
    except LabError as error:
        sys.exit(f"classifier: {error}")
