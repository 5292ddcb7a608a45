"""A user who has no terminal: the client's page in Chromium, by mouse, keys and clipboard."""

import asyncio
import base64
import json
import os
import shlex
import shutil
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path
from typing import Any, Iterator

from lab import fleet
from lab.errors import LabError
from lab.runtime import ROOT, Argv, wait_until
from lab.traffic.devtools import DevTools

WORDS = json.loads((ROOT / "src/apps/refract-client/page/words.json").read_text())
LANGUAGES = list(WORDS["language_name"])
PHONE, DESKTOP = (360, 740), (1024, 740)
_PATIENCE_SECONDS = 120


class Desktop:
    """An account's home, with the client's programs installed. Start them in a sealed network."""

    def __init__(self, home: Path) -> None:
        self.home, self.programs = home, home / "bin"
        self.state = home / ".local/state/refract"
        self._opened = home / "opened"
        self.programs.mkdir(parents=True)
        shutil.copy(fleet.CLIENT, self.programs / "refract-client")
        (self.programs / "refract-browser").symlink_to(ROOT / "packaging/refract-browser")
        self.install("xdg-open", f'echo "$1" >{shlex.quote(str(self._opened))}')

    def install(self, name: str, script: str) -> None:
        (self.programs / name).write_text(f"#!/bin/sh\n{script}\n")
        (self.programs / name).chmod(0o755)

    @contextmanager
    def started(self, *words: object,
                before: Argv = ()) -> Iterator[tuple[subprocess.Popen[bytes], str]]:
        """The client, and the address that it gives the user's browser."""
        self._opened.write_text("")
        with subprocess.Popen(
            [*map(str, before), "refract-client", *map(str, words)], stdin=subprocess.DEVNULL,
            env={"HOME": str(self.home), "PATH": f"{self.programs}:{os.defpath}", "DISPLAY": ":77"},
        ) as client:
            try:
                wait_until(lambda: self._opened.read_text().endswith("\n"), "the page",
                           _PATIENCE_SECONDS)
                yield client, self._opened.read_text().strip()
            finally:
                client.terminate()


class Tab:
    def __init__(self, tools: DevTools, session: str) -> None:
        self._tools, self._session = tools, session

    @staticmethod
    async def open(tools: DevTools, url: str, language: str = "en",
                   size: tuple[int, int] = DESKTOP) -> "Tab":
        """As in a browser that is set to this language."""
        target = await tools.call("Target.createTarget", url="about:blank")
        attached = await tools.call("Target.attachToTarget", flatten=True, **target)
        tab = Tab(tools, attached["sessionId"])
        await tab.call("Emulation.setDeviceMetricsOverride", width=size[0], height=size[1],
                       deviceScaleFactor=1, mobile=size == PHONE)
        await tab.call("Emulation.setUserAgentOverride", userAgent="", acceptLanguage=language)
        await tab.call("Page.navigate", url=url)
        return tab

    async def call(self, method: str, **params: object) -> dict[str, Any]:
        return await self._tools.call(method, self._session, **params)

    async def value(self, script: str) -> Any:
        answer = await self.call("Runtime.evaluate", expression=script, awaitPromise=True,
                                 returnByValue=True)
        return answer["result"].get("value")

    async def _until(self, script: str) -> Any:
        deadline = time.monotonic() + _PATIENCE_SECONDS
        while not (value := await self.value(script)):
            if time.monotonic() > deadline:
                raise LabError(f"never true: {script}\n{await self.text()}")
            await asyncio.sleep(0.05)
        return value

    async def text(self) -> str:
        return str(await self.value("document.body.innerText"))

    async def sees(self, text: str) -> None:
        await self._until(f"document.body?.innerText.includes({json.dumps(text)})")

    async def click(self, label: str) -> None:
        """On the one thing in sight that has this label, once there is one."""
        x, y = await self._until(f"""(() => {{
            const found = [...document.querySelectorAll('button, summary, label')].find(
                each => each.checkVisibility() && each.innerText.trim() == {json.dumps(label)});
            found?.scrollIntoView({{block: 'center'}});
            const box = found?.getBoundingClientRect();
            return box && [box.x + box.width / 2, box.y + box.height / 2];
        }})()""")
        for kind in ("mousePressed", "mouseReleased"):
            await self.call("Input.dispatchMouseEvent", type=kind, x=x, y=y, button="left",
                            clickCount=1)

    async def paste(self, text: str) -> None:
        """In place of all that the field with the focus holds."""
        await self._until("document.activeElement?.select && !document.activeElement.select()")
        await self.call("Input.insertText", text=text)

    async def paste_from_clipboard(self, script: str) -> None:
        """What that script makes, as Ctrl+V does."""
        await self._tools.call("Browser.grantPermissions", permissions=[
            "clipboardReadWrite", "clipboardSanitizedWrite"])
        await self.call("Emulation.setFocusEmulationEnabled", enabled=True)
        await self.value(f"navigator.clipboard.writeText({script})")
        await self.paste("")
        await self.call("Input.dispatchKeyEvent", type="keyDown", key="v", commands=["paste"])

    async def drop(self, file: Path) -> None:
        for kind in ("dragEnter", "dragOver", "drop"):
            await self.call("Input.dispatchDragEvent", type=kind, x=100, y=100,
                            data={"items": [], "files": [str(file)], "dragOperationsMask": 1})

    async def press(self, key: str) -> None:
        code, text = {"Tab": (9, ""), "Enter": (13, "\r")}[key]
        for kind in ("keyDown", "keyUp"):
            await self.call("Input.dispatchKeyEvent", type=kind, key=key, text=text,
                            windowsVirtualKeyCode=code)

    async def has_focus_on(self, label: str) -> None:
        await self._until(f"document.activeElement.innerText == {json.dumps(label)}")

    async def photograph(self, path: Path) -> None:
        """Fails if the page is wider than its window."""
        if await self.value("(all => all.scrollWidth > all.clientWidth)(document.documentElement)"):
            raise LabError(f"the page is too wide in {path.name}")
        shot = await self.call("Page.captureScreenshot", captureBeyondViewport=True)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(base64.b64decode(shot["data"]))
