"""Ordinary visitors to the surveyed sites: people who read their pages in real Chromium.

How people read is assumed, and is not how the survey does it. A reader opens one to three pages,
chosen from the whole site by Zipf's law, and stays a few seconds on each. Some come by the front
page, and some have been there before. On a site that keeps talking, a reader stays for a minute or
two.
"""

import argparse
import asyncio
import itertools
import json
import random
import signal
import time
import zlib
from contextlib import suppress
from functools import cache
from pathlib import Path

from lab.errors import LabError
from lab.traffic.assets import document_root
from lab.traffic.chromium import FLAGS, trust
from lab.traffic.devtools import DevTools, chromium
from lab.traffic.sites import ALL, LASTING, SURVEYED

# A reader makes so many connections, on average over the sites.
FLOWS_PER_READER = 3
_MOST_PAGES, _STAY_SECONDS = 3, (1, 6)
_BY_FRONT_PAGE, _RETURNING = 0.3, 0.25
_MOST_READERS, _LONGEST_VISIT_SECONDS = 16, 60
# The --lasting sites that have readers, each with the page on which they stay, if there is one.
_LASTING = {"radio": "/music.ogg", "dashboard": "/", "video": None}
_LONG_STAY_SECONDS = 30, 120
_PROMETHEUS = [f"/classic/{name}" for name in ("graph", "targets", "alerts", "status", "config")]
# A headless browser would name itself.
_USER_AGENT = ("Mozilla/5.0 (X11; Linux x86_64) AppleWebKit/537.36 (KHTML, like Gecko)"
               " Chrome/156.0.0.0 Safari/537.36")
_LOADED = ("new Promise(done => document.readyState == 'complete' ? done()"
           " : addEventListener('load', done))")


def has_readers(site: str) -> bool:
    """The others are visited through the pages that embed their files."""
    return site in _LASTING or (site in SURVEYED and not SURVEYED[site].embedded)


@cache
def _pages_and_odds(site: str) -> tuple[list[str], list[float]]:
    pages = _PROMETHEUS
    if ALL[site].static:
        root = document_root(ALL[site]).resolve()
        pages = sorted((f"/{page.relative_to(root)}" for page in root.rglob("*.html")),
                       key=lambda page: zlib.crc32(page.encode()))
    return pages, list(itertools.accumulate(1 / rank for rank in range(1, len(pages) + 1)))


def draw_pages(site: str, dice: random.Random) -> list[str]:
    if page := _LASTING.get(site):
        return [page] if page == "/" else ["/", page]
    pages, odds = _pages_and_odds(site)
    read = dice.choices(pages, cum_weights=odds, k=dice.randint(1, _MOST_PAGES))
    return ["/", *read[1:]] if dice.random() < _BY_FRONT_PAGE else read


class Readers:
    def __init__(self, tools: DevTools) -> None:
        self._tools = tools
        self._room = asyncio.Semaphore(_MOST_READERS)
        # By site: the browser context of its last reader, with that one's cache and cookies.
        self._last: dict[str, str] = {}

    async def visit(self, site: str, dice: random.Random) -> None:
        line = {"decoy": site, "start_ns": time.time_ns()}
        async with self._room:
            returning = self._last.pop(site, "") if dice.random() < _RETURNING else ""
            context = returning or (
                await self._tools.call("Target.createBrowserContext"))["browserContextId"]
            try:
                await asyncio.wait_for(self._read(site, context, dice), _LONGEST_VISIT_SECONDS
                                       + _LONG_STAY_SECONDS[1] * (site in LASTING))
                context, self._last[site] = self._last.get(site, ""), context
            except (TimeoutError, LabError) as error:
                line["error"] = repr(error)
            if context:
                await self._tools.call("Target.disposeBrowserContext", browserContextId=context)
        print(json.dumps({**line, "ok": "error" not in line}), flush=True)

    async def _read(self, site: str, context: str, dice: random.Random) -> None:
        call = self._tools.call
        tab = await call("Target.createTarget", url="about:blank", browserContextId=context)
        session = (await call("Target.attachToTarget", flatten=True, **tab))["sessionId"]
        for page in draw_pages(site, dice):
            opened = await call("Page.navigate", session,
                                url=f"https://{ALL[site].server_name}{page}")
            if "errorText" in opened:
                raise LabError(f"{page}: {opened['errorText']}")
            # A page may send its reader on before it has loaded.
            with suppress(LabError):
                await call("Runtime.evaluate", session, expression=_LOADED, awaitPromise=True)
            stay = _LONG_STAY_SECONDS if page == _LASTING.get(site) else _STAY_SECONDS
            await asyncio.sleep(dice.uniform(*stay))
        await call("Runtime.evaluate", session, expression="chrome.benchmarking.closeConnections()")
        await call("Target.closeTarget", **tab)


async def main(args: argparse.Namespace) -> None:
    dice = random.Random(args.seed)
    sites = list(filter(has_readers, args.decoy))
    flags = [*FLAGS, trust(args.issuer), f"--user-agent={_USER_AGENT}",
             "--autoplay-policy=no-user-gesture-required"]
    flags.remove("--disable-web-security")
    async with chromium(flags) as tools, asyncio.TaskGroup() as visits:
        readers = Readers(tools)
        await tools.call("Browser.getVersion")
        end = time.monotonic() + args.seconds
        while time.monotonic() < end:
            visits.create_task(readers.visit(dice.choice(sites), random.Random(dice.random())))
            await asyncio.sleep(dice.expovariate(args.rate / FLOWS_PER_READER))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(prog="lab.traffic.readers", description=__doc__)
    parser.add_argument("issuer", type=Path)
    parser.add_argument("--decoy", nargs="+", required=True)
    parser.add_argument("--rate", type=float, required=True, help="connections a second")
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--seconds", type=float, required=True, help="start none after so long")
    signal.signal(signal.SIGTERM, lambda *_: signal.raise_signal(signal.SIGINT))
    with suppress(KeyboardInterrupt):
        asyncio.run(main(parser.parse_args()))
