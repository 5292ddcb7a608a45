"""The figures of any set of runs, each with its target."""

import math
from collections import Counter

import numpy
from scipy.stats import beta, fisher_exact

from bench.promise_runs.parts import OVERLAPPING, PARTS, ROUTED, Run
from bench.report import Figure
from lab.promises.judge_streams import whole_streams
from lab.promises.record import Load
from lab.promises.verdict import ALLOWED, OTHERS, TELLS, VIOLATIONS

_HANDOFFS_PER_CHECK = 50_000
# Starts the name of a figure whose target is a time or a rate, which P1 to P4 do not name.
GOAL = "goal, "
_MARKS = {"ip_id_skip": "skipped IP IDs", "flow_label_change": "changed their flow label"}


def _counts(runs: list[Run]) -> Counter[str]:
    return sum((run.counts for run in runs), Counter[str]())


def _samples(runs: list[Run], what: str) -> list[float]:
    return [each for run in runs for each in run.samples[what]]


def _percent(part: int, whole: int) -> float:
    return 100 * part / (whole or math.nan)


def _bound(failures: int, trials: int) -> float:
    """The highest failure rate, per million, that these counts leave open at 95% confidence."""
    return 1e6 * float(beta.ppf(0.95, failures + 1, trials - failures))


def _totals(runs: list[Run]) -> list[Figure]:
    counts, is_whole = _counts(runs), {run.part for run in runs} == PARTS.keys()

    def bound(trials: str, *failures: str) -> Figure:
        return Figure(f"bound on the failure rate of {trials}",
                      _bound(sum(counts[what] for what in failures), counts[trials]), "per million")

    return [
        Figure("handoffs", counts["handoffs"], at_least=_HANDOFFS_PER_CHECK if is_whole else 1),
        Figure("refused flows", counts["fallbacks"]),
        Figure("ordinary flows", counts["ordinary"], at_least=1),
        Figure("streams", counts["streams"]),
        Figure("wire checked", counts["wire_bytes"] / 1e9, "GB"),
        Figure("faults", counts["faults"]),
        *(Figure(f"the links' lateness in the worst lab, {which}",
                 1e3 * max(_samples(runs, f"lateness_{which}")), "ms") for which in ("p99", "max")),
        *(Figure(title, counts[what], at_most=0) for what, title in (VIOLATIONS | TELLS).items()),
        Figure("real decoys' flows that the judge says no decoy could have sent",
               counts["tells_of_real_decoys"], at_most=0),
        bound("handoffs", "leak", "rewrite", "old_epoch", "died_without_cause", "unanswered"),
        bound("streams", "corrupt", "lost", "clean_cut", "silent_cut", "long_wait"),
        bound("fallbacks", "broken_fallback", "unclaimed"),
        bound("ordinary", "harmed"),
        Figure("untapped-route: leaks", counts["not_hidden_leak"],
               at_least=1 if any(run.part == OVERLAPPING for run in runs) else None),
        Figure("untapped-route: other flaws",
               sum(counts[f"not_hidden_{what}"] for what in VIOLATIONS | TELLS if what != "leak")),
        *(Figure(title, counts[what]) for what, title in (ALLOWED | OTHERS).items()),
    ]


def _broken(title: str, counts: Counter[str]) -> list[Figure]:
    return [Figure(f"{title}: {text}", counts[what], at_most=0)
            for what, text in (VIOLATIONS | TELLS).items() if counts[what]]


def _cost(title: str, counts: Counter[str], binding: bool) -> list[Figure]:
    """What the faults cost where no promise is broken."""
    def fell_back(where: str) -> float:
        plain = counts[f"fallbacks_with_{where}"]
        return _percent(plain, plain + counts[f"handoffs_with_{where}"])

    goal = GOAL if binding else ""
    died = sum(counts[what] for what in ALLOWED if what.startswith("died_"))
    figures = [
        Figure(f"{title}: flows with a gate that fell back", fell_back("a_gate"), "%"),
        Figure(f"{goal}{title}: the same, while no tap had a fault",
               fell_back("sound_taps"), "%", at_most=2 if binding else None),
        Figure(f"{title}: flows that died", _percent(died, counts["handoffs"]), "%"),
    ]
    for mark, text in _MARKS.items():
        ours, theirs = ((counts[f"{kind}_with_{mark}"], counts[f"{kind}_open_to_{mark}"])
                        for kind in ("refracted", "ordinary"))
        chance = fisher_exact([(hit, of - hit) for hit, of in (ours, theirs)], "greater")[1]
        figures.append(Figure(f"{title}: flows that {text}", _percent(*ours), "%",
                              _percent(*theirs)))
        if binding:
            figures.append(Figure(f"{goal}{title}: chance that as many ordinary flows {text}",
                                  chance, at_least=0.01))
    return figures


def _recovery(title: str, waits: list[float], most: float | None = None) -> list[Figure]:
    p50, p99 = numpy.quantile(waits or [math.nan], (0.5, 0.99), method="higher")
    return [
        Figure(f"{title}: users", len(waits), at_least=300 if most else None),
        Figure(f"{title}: new stream, p50", p50, "s"),
        Figure(f"{title}: new stream, p99", p99, "s", at_most=most),
    ]


def _orphans(title: str, counts: Counter[str], lone: bool) -> list[Figure]:
    """The targets speak of one crash, so they bind those that met no other fault."""
    def share(text: str, flaw: str, most: float | None = None) -> Figure:
        percent = 100 * counts[f"orphans_{flaw}"] / (counts["orphans"] or math.nan)
        return Figure(f"{title}: {text}", percent, "%", at_most=most if lone else None)

    return [
        Figure(f"{title}: flows", counts["orphans"], at_least=1),
        Figure(f"{title}: flows with a break in their headers",
               counts["orphans_with_header_break"], at_most=0 if lone else None),
        Figure(f"{title}: flows that closed unlike their decoy's",
               counts["orphans_with_odd_close"], at_most=0 if lone else None),
        Figure(f"{title}: flows with no successor", counts["orphans_abandoned"],
               at_most=0 if lone else None),
        share("client timed out first", "late", 1),
        share("client was answered, but resent", "resent"),
        share("aborted", "aborted", 2),
    ]


def _dips(runs: list[Run]) -> list[Figure]:
    failures = _samples(runs, "failures_after_dip")
    before, after = (float(numpy.median(_samples(runs, f"pages_{when}_dip") or [math.inf]))
                     for when in ("before", "after"))
    return [
        Figure("dip: seeds", len(runs)),
        Figure("dip: pages", _counts(runs)["pages"]),
        Figure("dip: pages that no decoy could carry, as the client said",
               _counts(runs)["failures_told_why"]),
        Figure("dip: pages that failed", len(failures)),
        Figure("dip: pages that failed before it", _counts(runs)["failures_before_dip"], at_most=0),
        Figure("dip: last failure after its end", max([0, *failures]), "s", at_most=10),
        Figure("dip: median page after it, and before", after, "s", before),
        Figure("dip: flows that changed hands", _counts(runs)["moved"]),
    ]


def _requests(part: str, counts: Counter[str]) -> list[Figure]:
    """A kind of request that was never served has not been checked."""
    load = PARTS[part].load
    figures = [Figure(f"{part}: whole streams by {via.name}", counts[whole_streams(via)],
                      at_least=1) for via in load.via if load != Load()]
    if load.calls:
        figures.append(Figure(f"{part}: datagrams echoed",
                              _percent(counts["echoes"], counts["datagrams"]), "%", at_least=1))
    return figures


def _beside_no_warden(counts: Counter[str]) -> list[Figure]:
    """The baselines are of the same seeds with no warden."""
    def figure(title: str, what: str, is_bound: bool = False) -> Figure:
        without = counts[f"without_{what}"]
        return Figure(f"{ROUTED}: {title}", counts[what], baseline=without,
                      at_most=without if is_bound else None)

    return [Figure(f"{ROUTED}: links closed", counts["links_closed"], at_least=1),
            Figure(f"{ROUTED}: links taken back", counts["links_taken-back"]),
            figure("handoffs, against none", "handoffs"),
            figure("ordinary datagrams lost", "datagrams_lost", True),
            figure("of those, not within 1 s of a death", "datagrams_lost_otherwise", True),
            figure("datagrams lost while a router restarted", "datagrams_lost_with_a_router"),
            figure("ordinary flows that lost a packet", "ordinary_on_dark_link")]


def _own_figures(part: str, runs: list[Run]) -> list[Figure]:
    counts = _counts(runs)
    if part == OVERLAPPING:
        return [Figure(f"{part}: faults set off by a step of a handoff", counts["faults_at_steps"]),
                *_orphans(part, counts, lone=False), *_recovery(part, _samples(runs, "recoveries"))]
    if part == "crashes":
        errors = _samples(runs, "errors_after_kill")
        return [*_orphans(part, counts, lone=True),
                *_recovery(part, _samples(runs, "recoveries"), most=2),
                Figure(f"{part}: streams whose relay was killed", len(errors), at_least=1),
                Figure(f"{GOAL}{part}: longest time from a kill until a stream's error",
                       max([0, *errors]), "s", at_most=5)]
    if part == "absences":
        errors = _samples(runs, "errors_after_power_loss")
        return [Figure(f"{part}: flows taken from a paused relay", counts["deposed"], at_least=1),
                Figure(f"{part}: streams whose relay lost power", len(errors), at_least=1),
                Figure(f"{part}: longest time until their error", max([0, *errors]), "s"),
                Figure(f"{GOAL}{part}: the same, from the relay's restart",
                       max([0, *_samples(runs, "errors_after_restart")]), "s", at_most=5),
                Figure(f"{part}: streams that outlived a cut as long",
                       counts["streams_outlived_a_cut"], at_least=1)]
    if part == ROUTED:
        return _beside_no_warden(counts)
    if part == "untidy":
        return [Figure(f"{part}: links closed", counts["links_closed"], at_least=1)]
    if part == "stalls":
        return [Figure(f"{part}: longest", max(_samples(runs, "stalls")), "s"),
                Figure(f"{part}: flows that changed hands", counts["moved"], at_most=0)]
    if part == "cells":
        nodes = PARTS[part].options.taps + PARTS[part].options.relays
        return [Figure(f"{part}: hosts that stalled", counts["hosts_stalled"],
                       at_least=nodes * len(runs)),
                Figure(f"{part}: frames that the lab lost", counts["frames_lost"], at_most=0)]
    if part in ("outages", "egress"):
        return [Figure(f"{part}: streams that outlived one", counts["streams_outlived"],
                       at_least=1)]
    if part in ("crowd", "overload"):
        return [Figure(f"{part}: refused flows", counts["fallbacks_with_a_gate"], at_least=1)]
    if part in ("ends", "http", "direct"):
        return [Figure(f"{part}: streams cut with their proxy", counts["streams_cut_with_proxy"],
                       at_least=1)]
    if part == "busy-profiles":
        return [Figure(f"{part}: streams refused or unfinished, with no true cause given",
                       counts["streams_unserved"], at_most=0)]
    return _dips(runs) if part == "dip" else []


def of(runs: list[Run]) -> list[Figure]:
    figures = _totals(runs)
    for part in PARTS:
        if own := [run for run in runs if run.part == part]:
            counts = _counts(own)
            figures += [Figure(f"{part}: handoffs", counts["handoffs"]),
                        *_broken(part, counts),
                        *_cost(part, counts, binding=part in ("taps", "loss-1")),
                        *_requests(part, counts), *_own_figures(part, own)]
    return figures
