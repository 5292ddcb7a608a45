"""What it costs to wait for pushes, to chat, and to fetch a small page now and then."""

import statistics
import threading
import time
from typing import Callable

from bench import users
from bench.page_parts.beds import Trial
from bench.report import Figure
from bench.users import Run, lines, quantile, seconds
from lab.plan import Host
from lab.runtime import Argv, in_parallel

# A chat is idle once the visits that its last message started have ended.
CHAT_SILENCE, CHAT_SETTLING = 75, 15
# The client knows small talk by its first few lines.
TALK_SECONDS, TALK_SETTLING = 150, 30
SMALL_PAGE_BYTES, SMALL_PAGES = 30_000, 4


def _rates(trial: Trial, since: float, until: float,
           play: Callable[[], list[Run]]) -> tuple[list[Run], list[float]]:
    """The bytes a second on each user's link between those times."""
    samples = []
    timers = [threading.Timer(at, lambda: samples.append(
        [users.wire_bytes(trial.lab, client) for client in trial.clients]))
        for at in (since, until)]
    for timer in timers:
        timer.start()
    runs = play()
    timers[-1].join()
    return runs, [(b - a) / (until - since) for a, b in zip(*samples)]


def _hourly(name: str, ours: list[float], direct: list[float], most: float) -> list[Figure]:
    """From bytes a second."""
    return [Figure(f"{name}, {label}", quantile(ours, share) * 3.6e-3, "MB/h",
                   quantile(direct, share) * 3.6e-3, at_most=bound)
            for label, share, bound in (("median user", 0.5, most), ("costliest user", 1, None))]


def chat(trial: Trial) -> list[Figure]:
    """One long silence, and then a push."""
    lab, clients = trial.lab, trial.clients

    def silent(span: float) -> Argv:
        return ["chat", "--seconds", span + 5, "--silence", span, span]

    direct, quiet = _rates(trial, 5, 10,
                           lambda: users.direct(lab, clients, silent(10), len(clients)))
    ours, rates = _rates(trial, CHAT_SETTLING, CHAT_SILENCE,
                         lambda: users.through_proxy(lab, clients, silent(CHAT_SILENCE)))

    def delay(kind: str, share: float) -> tuple[float, str, float]:
        mine, theirs = (quantile([seconds(line) for line in lines(runs) if line["kind"] == kind],
                                 share) for runs in (ours, direct))
        return mine, "s", theirs

    return [Figure("idle tunnel, median", statistics.median(rates) * 8e-3, "kbit/s",
                   statistics.median(quiet) * 8e-3, at_most=10),
            Figure("idle tunnel, most", max(rates) * 8e-3, "kbit/s", max(quiet) * 8e-3),
            Figure("push, median", *delay("push", 0.5)),
            Figure("push, p99", *delay("push", 0.99), at_most=2)]


def talk(trial: Trial) -> list[Figure]:
    """A line of 50 bytes every 5 s. It has arrived once its answer is back."""
    lab, clients = trial.lab, trial.clients
    direct, plain = _rates(
        trial, 2, 12, lambda: users.direct(lab, clients, ["talk", "--seconds", 16], len(clients)))
    ours, rates = _rates(trial, TALK_SETTLING, TALK_SECONDS, lambda: users.through_proxy(
        lab, clients, ["talk", "--seconds", TALK_SECONDS]))
    mine, theirs = (statistics.mean(seconds(line) <= 2 for line in lines(runs)) * 100
                    for runs in (ours, direct))
    return [*_hourly("chat", rates, plain, 25),
            Figure("chat, lines answered within 2 s", mine, "%", theirs, at_least=90)]


def small_pages(trial: Trial) -> list[Figure]:
    """One a minute, from one site. The first, when that is still unknown, is left out."""
    lab = trial.lab
    page: Argv = ["download", "--bytes", SMALL_PAGE_BYTES]

    def user(client: Host) -> list[Run]:
        runs: list[Run] = []
        for _ in range(1 + SMALL_PAGES):
            began = time.monotonic()
            runs += users.through_proxy(lab, [client], page)
            time.sleep(max(began + 60 - time.monotonic(), 0) * (len(runs) <= SMALL_PAGES))
        return runs[1:]

    direct = users.direct(lab, trial.clients, page)
    ours = in_parallel(user, trial.clients, threads=len(trial.clients))
    mine, theirs = (quantile([seconds(line) for line in lines(runs)], 0.5)
                    for runs in ([run for each in ours for run in each], direct))
    rates = [statistics.mean(run.wire_bytes for run in runs) / 60 for runs in ours]
    return [*_hourly("a small page a minute", rates, [run.wire_bytes / 60 for run in direct], 30),
            Figure("a small page, median", mine, "s", theirs)]
