"""One user with one browser goes from site to site. Each page gives a line, as lab-web's do."""

import asyncio
import hashlib
import json
import os
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Sequence

from bench import users
from bench.browsers import origin
from bench.browsers.corpus import Page, Site
from bench.browsers.drivers import BROWSERS, Browser
from bench.users import Line
from lab.errors import LabError
from lab.plan import Host
from lab.runtime import Lab
from lab.traffic.sites import ORIGIN

_TIMING = Path(__file__).with_name("timing.js").read_text()
_TIMES = "asked", "dialled", "connected", "sent", "first", "ended"
_PATIENCE_SECONDS = 280


@dataclass(frozen=True)
class Tour:
    browser: str
    link: str
    sites: Sequence[Site]
    # The least and the most seconds between one page and the next.
    reading: tuple[float, float]


def flaw(folder: Path, site: Site, page: Page, timing: Line) -> str:
    """Why the browser does not hold exactly the page's files, if it does not."""
    digests = timing["digests"]
    for url in [*(each.url for each in page.resources),
                *(request["url"] for request in timing["requests"])]:
        if not (path := origin.file_of(folder, site, url)):
            continue
        if digests.get(url) != hashlib.sha256(path.read_bytes()).hexdigest():
            return f"{url} {'differs' if digests.get(url) else 'did not come'}"
        if url in timing["again"]:
            return f"{url} was not in the cache, so its bytes were not checked"
    return ""


def _kept(request: Line, path: Path) -> Line:
    """Firefox hides the size of another host's file, which is never a compressed one."""
    size = 0 if request["cached"] else request["bytes"] or path.stat().st_size
    return {"url": request["url"], "bytes": size, **{key: round(request[key]) for key in _TIMES}}


async def _load(browser: Browser, folder: Path, site: Site, page: Page) -> Line:
    urls = [each.url for each in page.resources]
    try:
        timing = json.loads(await asyncio.wait_for(
            browser(urls[0], f"({_TIMING})({json.dumps(urls)})"), _PATIENCE_SECONDS))
    except (LabError, TimeoutError) as error:
        return {"ok": False, "error": repr(error)}
    if found := flaw(folder, site, page, timing):
        # An image that fails does so silently, so only its request tells that from a cache's miss.
        return {"ok": False, "error": found, "seen": [
            request for request in timing["requests"] if found.startswith(f"{request['url']} ")]}
    requests = [_kept(request, path) for request in timing["requests"]
                if (path := origin.file_of(folder, site, request["url"]))]
    return {"ok": True, "bytes_down": sum(request["bytes"] for request in requests), "bytes_up": 0,
            "seconds": max(timing["loaded"], *(request["ended"] for request in requests)) / 1e3,
            "requests": requests}


def ticks() -> list[int]:
    """Of this process's cores: all, idle, and withheld by the machine's host."""
    mine = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [list(map(int, row.split()[1:9])) for row in Path("/proc/stat").read_text().splitlines()
            if row.split()[0] in mine]
    sums = [sum(column) for column in zip(*rows)]
    return [sum(sums), sums[3] + sums[4], sums[7]]


def _connections(lab: Lab, client: Host, proxied: bool) -> int:
    """Those that the browser has opened so far."""
    with lab.inside(client):
        names, values = (line.split() for line in
                         Path("/proc/thread-self/net/snmp").read_text().splitlines()
                         if line.startswith("Tcp:"))
    return int(values[names.index("PassiveOpens" if proxied else "ActiveOpens")])


async def _walk(lab: Lab, client: Host, folder: Path, tour: Tour, proxied: bool,
                home: Path) -> list[Line]:
    def counts() -> dict[str, int]:
        return {"wire": users.wire_bytes(lab, client),
                "connections": _connections(lab, client, proxied),
                "flows": users.flows(lab, client) if lab.plan.options.product else 0}

    lines, marks = [], []
    async with BROWSERS[tour.browser](lab, client, home, proxied) as browser:
        # What a browser does when it starts is no part of a page.
        await asyncio.wait_for(browser(f"https://{ORIGIN.server_name}/", "0"), _PATIENCE_SECONDS)
        await asyncio.sleep(tour.reading[1])
        for site in tour.sites:
            for page in site.pages:
                marks.append(counts())
                reading = lab.plan.random("reading", page.name).uniform(*tour.reading)
                began, load = ticks(), await _load(browser, folder, site, page)
                total, _, stolen = (now - then for now, then in zip(ticks(), began))
                lines.append({"page": page.name, "cached": page.cached, "reading": reading,
                              "stolen": stolen / max(total, 1), **load})
                await asyncio.sleep(reading)
        marks.append(counts())
    return [{**line, **{key: after[key] - before[key] for key in before}}
            for line, before, after in zip(lines, marks, marks[1:])]


def walk(lab: Lab, client: Host, folder: Path, tour: Tour, proxied: bool) -> list[Line]:
    """A page's wire bytes, flows and connections are all until the next page begins."""
    # refract-browser keeps a profile in memory too. A busy disk would stall the browser's cache.
    with tempfile.TemporaryDirectory(dir="/dev/shm", ignore_cleanup_errors=True) as home:
        lines = asyncio.run(_walk(lab, client, folder, tour, proxied, Path(home)))
    return [{"browser": tour.browser, "link": tour.link, "user": client.name, **line}
            for line in lines]
