"""Ordinary visits by real Chromium.

The arguments are the issuer's file, the tabs to open beforehand, and those of `lab-web plan`.
"""

import asyncio
import base64
import hashlib
import json
import signal
import sys
import time
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from lab.errors import LabError
from lab.traffic.assets import LAB_WEB
from lab.traffic.devtools import DevTools, chromium

_SCRIPT = Path(__file__).with_name("visit.js").read_text()
FLAGS = [
    "--enable-benchmarking", "--enable-net-benchmarking",  # For closeConnections().
    "--disable-web-security", "--disable-background-timer-throttling",
    # No tab shows anything, and each would start a second renderer that it never uses.
    "--disable-features=SpareRendererForSitePerProcess,PaintHolding",
    # It asks for its maker's hosts whatever is turned off, which the censor would count as a leak.
    "--host-resolver-rules=MAP * ^NOTFOUND, EXCLUDE *.example",
]
_MOST_TABS = 64
_LONGEST_VISIT_SECONDS = 60


@dataclass
class Tab:
    """A browser context of its own, so that each visit has a connection of its own."""

    session: str
    last_decoy: str = ""


class Visitor:
    def __init__(self, tools: DevTools) -> None:
        self._tools = tools
        self._idle: list[Tab] = []
        self._room = asyncio.Semaphore(_MOST_TABS)
        self._resumptions_owed: Counter[str] = Counter()

    async def open_tabs(self, count: int) -> None:
        """Opening one delays other visits, which then hold their tabs longer and need yet more."""
        self._idle += [await self._open_tab() for _ in range(count)]

    async def visit(self, visit: dict[str, Any]) -> None:
        line = {"decoy": visit["decoy"], "start_ns": time.time_ns()}
        async with self._room:
            try:
                line |= await asyncio.wait_for(self._make(visit), _LONGEST_VISIT_SECONDS)
            except (TimeoutError, LabError) as error:
                line["error"] = repr(error)  # Its tab is not used again.
        print(json.dumps({**line, "ok": "error" not in line}), flush=True)

    async def _make(self, visit: dict[str, Any]) -> dict[str, Any]:
        tab, resumed = await self._take_tab(visit["decoy"], visit["resume"])
        await self._tools.call("Network.setExtraHTTPHeaders", tab.session,
                               headers={"Cookie": visit["cookie"]})
        result = await self._tools.call("Runtime.evaluate", tab.session, awaitPromise=True,
                                        expression=f"({_SCRIPT})({json.dumps(visit)})")
        self._idle.append(Tab(tab.session, visit["decoy"]))
        failure = {"error": result["result"].get("description")}
        return {"resumed": resumed, **(failure if "exceptionDetails" in result else {})}

    async def _take_tab(self, decoy: str, resume: bool) -> tuple[Tab, bool]:
        """A new document has a new opaque origin, and so none of the old one's TLS sessions."""
        self._resumptions_owed[decoy] += resume
        earlier = [tab for tab in self._idle if tab.last_decoy == decoy]
        if earlier and self._resumptions_owed[decoy]:
            self._resumptions_owed[decoy] -= 1
            self._idle.remove(earlier[-1])
            return earlier[-1], True
        tab = self._idle.pop(0) if self._idle else await self._open_tab()
        await self._tools.call("Page.navigate", tab.session, url="about:blank")
        return tab, False

    async def _open_tab(self) -> Tab:
        call = self._tools.call
        context = await call("Target.createBrowserContext")
        target = await call("Target.createTarget", url="about:blank", hidden=True, **context)
        session = (await call("Target.attachToTarget", flatten=True, **target))["sessionId"]
        await call("Network.enable", session, maxTotalBufferSize=0, maxPostDataSize=1)
        return Tab(session)


def trust(issuer: Path) -> str:
    key = x509.load_pem_x509_certificate(issuer.read_bytes()).public_key()
    digest = hashlib.sha256(key.public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo))
    return f"--ignore-certificate-errors-spki-list={base64.b64encode(digest.digest()).decode()}"


async def main(issuer: Path, tabs: int, arguments: list[str]) -> None:
    plans = await asyncio.create_subprocess_exec(LAB_WEB, "plan", *arguments,
                                                 stdout=asyncio.subprocess.PIPE)
    assert plans.stdout
    async with chromium([*FLAGS, trust(issuer)]) as tools, asyncio.TaskGroup() as visits:
        visitor = Visitor(tools)
        await tools.call("Browser.getVersion")
        await visitor.open_tabs(tabs)
        began = time.monotonic()
        async for line in plans.stdout:
            visit = json.loads(line)
            await asyncio.sleep(began + visit["start"] - time.monotonic())
            visits.create_task(visitor.visit(visit))


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: signal.raise_signal(signal.SIGINT))
    with suppress(KeyboardInterrupt):
        asyncio.run(main(Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3:]))
