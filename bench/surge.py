"""What a station of real daemons carries when it has 3 and 10 times the users that fill it.

Each user loads a page, reads it, and loads the next. One in eight only chats. A page that has not
loaded within a minute is given up, and its user goes on to another.
"""

import math
import sys
import time
from collections import Counter
from dataclasses import dataclass

from bench.busy_station import Bed, Relays, add_options, plain_percent, running
from bench.crowds import Load
from bench.report import Figure, parser, report
from bench.users import quantile

GATHERS_SECONDS = 15
USERS_PER_CHAT = 8
LINE_SECONDS = 5


@dataclass
class Surge:
    """All that ended in the time that counts."""
    seconds: float
    pages: list[Load]
    lines: list[Load]
    chatters: int
    outcomes: Counter[str]

    @property
    def rate(self) -> float:
        return sum(not page.error for page in self.pages) / self.seconds


def _play(bed: Bed, users: int) -> Surge:
    crowd, args, relays = bed.crowd, bed.args, Relays(bed)
    began = time.time() + 1
    counts_from, end = began + args.seconds / 2, began + args.seconds
    readers: dict[int, int] = {}

    def read_next(user: int, at: float) -> None:
        readers[page := bed.draw.randrange(1 << 30)] = user
        crowd.order_page(user, page, at)

    for user in range(users):
        at = began + bed.draw.uniform(0, GATHERS_SECONDS)
        crowd.order("join", [(user, at)])
        if user % USERS_PER_CHAT == 0:
            crowd.order("chat", [(user, at + 0.1)])
        else:
            read_next(user, at + 0.1)
    while time.time() < end + LINE_SECONDS:
        time.sleep(1)
        if time.time() < counts_from:
            relays.outcomes.clear()
        relays.look(began)
        for load in crowd.loads("page"):
            if load.page in readers:
                read_next(readers.pop(load.page),
                          load.end + 1 + bed.draw.uniform(0, 2 * (args.reading - 1)))
    lines = crowd.loads("line")
    # A chat counts from its first echo. From then on, a line that is missing is a late one.
    lines = [line for line in lines if counts_from <= line.start < end]
    due = sum(max(0, math.ceil((end - first.start) / LINE_SECONDS)
                  - math.ceil((max(counts_from, first.end) - first.start) / LINE_SECONDS))
              for first in {each.page: each for each in reversed(crowd.loads("first line"))
                            if not each.error}.values())
    missing = Load("line", 0, end, 0, 0, "unanswered")
    surge = Surge(end - counts_from,
                  [page for page in crowd.loads("page") if counts_from <= page.end < end],
                  lines + [missing] * (due - len(lines)), math.ceil(users / USERS_PER_CHAT),
                  relays.outcomes)
    print(f"{users} users: handoffs {dict(+surge.outcomes)}; errors",
          dict(Counter(page.error for page in surge.pages if page.error)), file=sys.stderr)
    crowd.restart()
    return surge


def _figures(load: float, surge: Surge, peak: float) -> list[Figure]:
    title, is_surge = f"{load:g}x", load >= 3
    loaded = [page.seconds for page in surge.pages if not page.error]
    return [
        Figure(f"{title}: pages, to the peak", surge.rate, "/s", peak,
               ratio_at_least=0.9 if is_surge else None),
        Figure(f"{title}: their median", quantile(loaded or [math.inf], 0.5), "s"),
        Figure(f"{title}: pages that ended in an error",
               sum(page.error not in ("", "timed out") for page in surge.pages)),
        Figure(f"{title}: pages still loading when given up",
               sum(page.error == "timed out" for page in surge.pages)),
        Figure(f"{title}: chats admitted, to all",
               len({line.page for line in surge.lines if not line.error}), "", surge.chatters),
        Figure(f"{title}: their lines echoed within {LINE_SECONDS} s",
               100 * sum(line.wait <= LINE_SECONDS for line in surge.lines)
               / max(len(surge.lines), 1), "%", at_least=95),
        Figure(f"{title}: flows left plain", plain_percent(surge.outcomes), "%"),
    ]


def main() -> int:
    arguments = parser(__doc__)
    arguments.add_argument("--users", type=int, required=True, help="who about fill the station")
    arguments.add_argument("--loads", type=float, nargs="+", default=[1, 1.5, 3, 10],
                           help="multiples of those, each on relays that have just started")
    arguments.add_argument("--reading", type=float, default=4, help="mean seconds between pages")
    arguments.add_argument("--seconds", type=float, default=120,
                           help="of each load, of which the second half counts")
    arguments.add_argument("--max-tunnels", type=int, help="of each relay, which refuses the rest")
    add_options(arguments, relays=1)
    args = arguments.parse_args()
    surges = {}
    with running(args, round(args.users * max(args.loads))) as bed:
        if args.max_tunnels:
            bed.limit_relays("max_tunnels", args.max_tunnels)
        for load in args.loads:
            surges[load] = _play(bed, round(load * args.users))
            bed.restart_relays()
    peak = max(surge.rate for surge in surges.values())
    figures = [figure for load, surge in surges.items() for figure in _figures(load, surge, peak)]
    return 0 if report("surge", args.seed, figures) else 1


if __name__ == "__main__":
    sys.exit(main())
