"""Real Chromium does what a --lasting site is for, and fails if that does not work.

Arguments: the issuer's certificate, the site's name, and the seconds for which it stays.
"""

import asyncio
import sys
import time
from dataclasses import dataclass
from pathlib import Path

from lab.errors import LabError
from lab.traffic.chromium import trust
from lab.traffic.devtools import DevTools, chromium

_PHOTO = "/usr/share/backgrounds/mate/nature/Storm.jpg"
_PATIENCE = 60


@dataclass(frozen=True)
class Use:
    """Each step is a script, and is tried until it gives true. The last shows that all worked."""

    steps: tuple[str, ...]
    path: str = "/"
    file_field: str = ""  # gets a photo after the first step


_PLAYS = "document.querySelector('video').currentTime > 2"
USES = {
    "notebook": Use(("Jupyter.notebook.kernel.info_reply.status == 'ok'",
                     "Jupyter.notebook.execute_all_cells(), true",
                     "document.body.innerText.includes('Beautiful is better')")),
    "chat": Use(("[...document.querySelectorAll('.buffer a')]"
                 ".find(link => link.innerText.includes('lobby')).click(), true",
                 "document.querySelector('#bufferlines').innerText.includes('talker')")),
    "desktop": Use(("document.documentElement.classList.contains('noVNC_connected')",)),
    "dashboard": Use(("performance.getEntriesByType('resource')"
                      ".filter(call => call.name.includes('api/v1/data')).length > 30",)),
    "radio": Use((_PLAYS,), "/music.ogg"),
    "video": Use((_PLAYS,)),
    "mirror": Use(("fetch([...document.links].find(link => link.text.startsWith('frozen')))"
                   ".then(answer => answer.blob()).then(file => file.size > 1e6)",)),
    "dokuwiki": Use(("!!document.querySelector('.qq-upload-button input')",
                     "document.querySelector('#mediamanager__upload_button').click(), true",
                     "!!document.querySelector('.qq-upload-success')"),
                    "/lib/exe/mediamanager.php", ".qq-upload-button input"),
    "drop": Use(("!!document.forms[0]", "document.forms[0].submit(), true",
                 "document.body.innerText.includes('Storm')"), "/", "input[type=file]"),
}


async def _until_true(tools: DevTools, session: str, script: str) -> None:
    deadline = time.monotonic() + _PATIENCE
    while True:
        result = (await tools.call("Runtime.evaluate", session, expression=script,
                                   awaitPromise=True))["result"]
        if result.get("value") is True:
            return
        if time.monotonic() > deadline:
            raise LabError(f"{script} gave {result.get('description', result.get('value'))}")
        await asyncio.sleep(0.5)


async def main(issuer: Path, name: str, seconds: float) -> None:
    use = USES[name]
    async with chromium([trust(issuer), "--autoplay-policy=no-user-gesture-required"]) as tools:
        target = await tools.call("Target.createTarget", url=f"https://{name}.example{use.path}")
        leaving = time.monotonic() + seconds
        session = (await tools.call("Target.attachToTarget", flatten=True, **target))["sessionId"]
        await _until_true(tools, session, use.steps[0])
        if use.file_field:
            field = await tools.call("Runtime.evaluate", session,
                                     expression=f"document.querySelector('{use.file_field}')")
            await tools.call("DOM.setFileInputFiles", session, files=[_PHOTO],
                             objectId=field["result"]["objectId"])
        for step in use.steps[1:]:
            await _until_true(tools, session, step)
        await asyncio.sleep(leaving - time.monotonic())


if __name__ == "__main__":
    asyncio.run(main(Path(sys.argv[1]), sys.argv[2], float(sys.argv[3])))
