"""What a real browser asked for on each page, and what each request waited for.

A file has one site a line, as a list of its two pages. A page has the `site`'s name, whether each
host speaks `http2`, the time from its last byte to its end, and its `requests`, each a row of:

    host, bytes, parent, behind, think, delayable

A request is made `think` ms after its `parent` has run. It runs once its answer is in, and the one
that it is `behind` has run. Both are places in the list, or -1. A cached file has 0 bytes.
"""

import json
import random
from pathlib import Path
from typing import Sequence

from bench.browsers import corpus
from bench.browsers.corpus import Page, Resource, Site
from bench.users import Line

_FOLDER = Path(__file__).parent.parent / "traces"
# There the browsers have refract-browser's settings, and nothing of ours delays them.
_WAY, _LINK = "shadowsocks", "good"
# Bytes with TLS. How many images and scripts that block nothing may be under way at once. The time
# that it takes to act on an answer, and for which it keeps a connection that HTTP/2 does not need.
# Only `lag_ms` is fitted: see journal/decisions/browser-bed.md.
HABITS = {
    "chromium": {"hello": 1990, "http1_request": 590, "http2_request": 60, "delayable": 1000,
                 "lag_ms": 35, "spare_lasts_ms": 60_000},
    "firefox": {"hello": 1909, "http1_request": 470, "http2_request": 70, "delayable": 1000,
                "lag_ms": 35, "spare_lasts_ms": 0}}
Trace = list[Line]


def _observed(page: Page, requests: Sequence[Line]) -> list[Resource]:
    """Of a page of Debian's: the document names all that is asked for before any other answer."""
    document, *others = sorted(requests, key=lambda each: int(each["asked"]))
    host, found = page.resources[0].host, [page.resources[0]]
    for request in others:
        path = request["url"].removeprefix(f"{host.url}/")
        before = [(each["ended"], place) for place, each in enumerate(others[:len(found) - 1], 1)
                  if found[place].blocks and each["bytes"] and each["ended"] <= request["asked"]]
        parent = max(before)[1] if before else 0
        found.append(Resource(host, path, request["bytes"], parent,
                              path.partition("?")[0].endswith((".css", ".js"))))
    return found


def _page(site: Site, page: Page, load: Line) -> Line:
    times = {request["url"]: request for request in load["requests"]}
    resources = _observed(page, load["requests"]) if site.debian_root else page.resources
    head = [place for place, each in enumerate(resources) if each.blocks and not each.parent]
    # Each row comes after those that it names.
    order = [0, *head, *(place for place in range(1, len(resources)) if place not in head)]
    rows, ran = [], [0]
    for row, each in enumerate(resources[place] for place in order):
        is_top = row > 0 and not each.parent
        parent = len(head) if is_top and each.kind == "bin" else order.index(each.parent)
        behind = min(row - 1, len(head)) if is_top and (each.blocks or each.kind == "js") else -1
        request = times.get(each.url, {"asked": 0, "ended": 0, "bytes": 0})
        if row == 0:
            parent, think, ran = -1, min(request["dialled"], request["sent"]), [request["ended"]]
        else:
            think = max(request["asked"] - ran[parent], 0)
            ran.append(max(request["ended"], ran[parent], ran[max(behind, 0)]))
        rows.append([site.hosts.index(each.host), request["bytes"], parent, behind, think,
                     int(row > 0 and not each.blocks and each.kind != "bin")])
    return {"site": site.name, "http2": [int(host.http2) for host in site.hosts],
            "tail_ms": max(round(1e3 * load["seconds"]) - max(ran), 0),
            "reading_ms": round(1e3 * load["reading"]), "requests": rows}


def of_record(record: Line, browser: str) -> list[Trace]:
    """From what `bench pages --record` wrote. A site with a load that failed is left out."""
    loads = {load["page"]: load for load in record["ways"].get(_WAY, {}).get("loads", [])
             if (load["browser"], load["link"]) == (browser, _LINK) and load["ok"]}
    return [[_page(site, page, loads[page.name]) for page in site.pages]
            for site in corpus.sites(record["seed"], record["part"])
            if all(page.name in loads for page in site.pages)]


def write(traces: Sequence[Trace], browser: str, part: str) -> None:
    (_FOLDER / f"{browser}-{part}.jsonl").write_text(
        "".join(json.dumps(trace, separators=(",", ":")) + "\n" for trace in traces))


def read(browser: str, part: str) -> list[Trace]:
    return [json.loads(line)
            for line in (_FOLDER / f"{browser}-{part}.jsonl").read_text().splitlines()]


def _drawn_page(site: Site, page: Page, dice: random.Random) -> Line:
    """As if a browser had asked for each file soon after it could, and had got it at once."""
    kept = {each.url for each in site.pages[0].resources} if page.cached else set()
    requests = [{"url": each.url, "bytes": 0 if each.url in kept else each.size,
                 **dict.fromkeys(("asked", "dialled", "sent", "ended"), 0)}
                for each in page.resources]
    trace = _page(site, page, {"requests": requests, "seconds": 0, "reading": dice.uniform(2, 12)})
    parsing = dice.randint(10, 40)
    for row in trace["requests"]:
        row[4] = parsing if row[2] == 0 else dice.randint(1, 12)
    return trace


def drawn(seed: int) -> list[Trace]:
    """New tuning sites, with typical times in place of a browser's own. Debian's are left out."""
    dice = random.Random(seed)
    return [[_drawn_page(site, page, dice) for page in site.pages]
            for site in corpus.sites(seed, "tuning") if not site.debian_root]
