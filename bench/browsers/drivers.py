"""Headless Chromium and Firefox on a lab's host, steered by channels that pass no proxy.

With a proxy they are started by `refract-browser`, and so have its settings. Without, they have
their own defaults.
"""

import asyncio
import json
import os
import signal
import socket
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from typing import Any, AsyncIterator, Awaitable, Callable

from lab.errors import LabError
from lab.plan import Host
from lab.runtime import PRODUCT, Argv, Lab, run
from lab.traffic import assets
from lab.traffic.chromium import trust
from lab.traffic.devtools import DevTools

# Goes to an address, evaluates an expression there, and returns the string that it promises.
Browser = Callable[[str, str], Awaitable[str]]

_MARIONETTE_PORT = 2828
_LONGEST_MESSAGE = 2**24
# The lab has none of the makers' servers, so the browsers would keep asking for them.
_CHROMIUM_FLAGS = ["--disable-background-networking", "--disable-component-update"]
_FIREFOX_PREFERENCES = {
    "network.captive-portal-service.enabled": False, "network.connectivity-service.enabled": False,
    "dom.push.connection.enabled": False, "app.normandy.enabled": False,
    "services.settings.server": "data:,#remote-settings-dummy/v1", "browser.region.network.url": "",
    "browser.newtabpage.enabled": False, "browser.safebrowsing.phishing.enabled": False,
    "browser.safebrowsing.malware.enabled": False, "browser.safebrowsing.downloads.enabled": False,
    "browser.safebrowsing.blockedURIs.enabled": False, "extensions.update.enabled": False,
    "extensions.getAddons.cache.enabled": False, "extensions.systemAddon.update.enabled": False,
    "media.gmp-manager.updateEnabled": False, "browser.newtab.preload": False,
    "browser.newtabpage.activity-stream.showSponsored": False,
    "browser.newtabpage.activity-stream.showSponsoredTopSites": False,
    # Otherwise Marionette changes how Firefox connects.
    "remote.prefs.recommended": False}


def _profile(home: Path, name: str) -> Path:
    (home / "refract" / name).mkdir(parents=True, exist_ok=True)
    return home / "refract" / name


def _launcher(name: str) -> Argv:
    return [PRODUCT / "packaging" / "refract-browser", "--keep-profile", name]


@asynccontextmanager
async def _started(lab: Lab, host: Host, home: Path,
                   argv: Argv) -> AsyncIterator[asyncio.subprocess.Process]:
    """The browser has the two pipes as descriptors 3 and 4."""
    process = await asyncio.create_subprocess_exec(
        *lab.command(host, ["sh", "-c", 'exec "$@" 3<&0 4>&1 </dev/null >"$0" 2>&1',
                            lab.log(host, "browser"), *argv]),
        stdin=asyncio.subprocess.PIPE, stdout=asyncio.subprocess.PIPE, limit=_LONGEST_MESSAGE,
        env={**os.environ, **dict.fromkeys(("HOME", "XDG_DATA_HOME", "XDG_RUNTIME_DIR", "TMPDIR"),
                                           str(home)),
             "MOZ_REMOTE_SETTINGS_DEVTOOLS": "1"},
        start_new_session=True)
    try:
        yield process
    finally:
        with suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        await process.communicate(b"\0")


@asynccontextmanager
async def chromium(lab: Lab, host: Host, home: Path, proxied: bool) -> AsyncIterator[Browser]:
    plain = ["chromium", "--no-first-run", f"--user-data-dir={_profile(home, 'chromium')}"]
    async with _started(lab, host, home, [
            *(_launcher("chromium") if proxied else plain), *_CHROMIUM_FLAGS, "--headless",
            "--no-sandbox", "--disable-gpu", "--disable-dev-shm-usage", "--remote-debugging-pipe",
            trust(assets.issuer_file()), "about:blank"]) as process:
        tools = DevTools(process)
        listener = asyncio.create_task(tools.listen())
        try:
            tab = await asyncio.wait_for(tools.call("Target.createTarget", url="about:blank"), 120)
            session = (await tools.call("Target.attachToTarget", flatten=True, **tab))["sessionId"]

            async def visit(url: str, expression: str) -> str:
                if error := (await tools.call("Page.navigate", session, url=url)).get("errorText"):
                    raise LabError(error)
                answer = await tools.call("Runtime.evaluate", session, awaitPromise=True,
                                          expression=expression)
                if "exceptionDetails" in answer:
                    raise LabError(answer["result"].get("description", "the page failed"))
                return str(answer["result"]["value"])

            yield visit
        finally:
            listener.cancel()


class _Marionette:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader, self._writer, self._number = reader, writer, 0

    async def read(self) -> Any:
        size = int((await self._reader.readuntil(b":"))[:-1])
        return json.loads(await self._reader.readexactly(size))

    async def call(self, command: str, **parameters: object) -> Any:
        self._number += 1
        message = json.dumps([0, self._number, f"WebDriver:{command}", parameters]).encode()
        self._writer.write(b"%d:%s" % (len(message), message))
        # A command that was given up on may still be answered.
        while (answer := await self.read())[1] != self._number:
            pass
        if answer[2]:
            raise LabError(answer[2]["message"])
        return answer[3]


@asynccontextmanager
async def firefox(lab: Lab, host: Host, home: Path, proxied: bool) -> AsyncIterator[Browser]:
    profile = _profile(home, "firefox")
    run(["certutil", "-N", "--empty-password", "-d", profile])
    run(["certutil", "-A", "-n", "lab", "-t", "C,,", "-i", lab.ca_file, "-d", profile])
    (profile / "prefs.js").write_text("".join(f'user_pref("{key}", {json.dumps(value)});\n'
                                              for key, value in _FIREFOX_PREFERENCES.items()))
    plain = ["firefox", "--no-remote", "--profile", profile]
    async with _started(lab, host, home, [*(_launcher("firefox") if proxied else plain),
                                          "--headless", "--marionette", "about:blank"]):
        with lab.inside(host):
            link = socket.socket()
        with link:
            async with asyncio.timeout(120):
                while link.connect_ex(("127.0.0.1", _MARIONETTE_PORT)):
                    await asyncio.sleep(0.2)
            reader, writer = await asyncio.open_connection(sock=link)
            marionette = _Marionette(reader, writer)
            await marionette.read()
            await marionette.call("NewSession", timeouts={"script": 3_600_000})

            async def visit(url: str, expression: str) -> str:
                await marionette.call("Navigate", url=url)
                return str((await marionette.call("ExecuteScript", args=[],
                                                  script=f"return {expression}"))["value"])

            try:
                yield visit
            finally:
                writer.close()


BROWSERS = {"chromium": chromium, "firefox": firefox}
