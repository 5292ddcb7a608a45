"""From a pasted message to a blocked page in two clicks, with no terminal, in each language."""

import asyncio
import shutil

import pytest

from lab import fleet, invitations, session
from lab.local_page import DESKTOP, LANGUAGES, PHONE, WORDS, Desktop, Tab
from lab.plan import Options
from lab.runtime import ROOT, wait_until
from lab.traffic.assets import issuer_file
from lab.traffic.chromium import trust
from lab.traffic.devtools import chromium

OPTIONS = Options(taps=1, relays=1, clients=1, decoys=("files", "news"))
PICTURES = ROOT / "build" / "local-page"


@pytest.fixture(scope="module")
def lab():
    with session.running("page", OPTIONS) as running:
        invitations.uninstall(running, running.plan.clients[0])
        yield running


@pytest.mark.parametrize("language", LANGUAGES)
def test_a_new_user_gets_in(lab, tmp_path, language):
    say = {key: texts[language] for key, texts in WORDS.items()}
    link = invitations.scanned(lab, language, "--decoys", 1).lower()
    desktop, shown = Desktop(tmp_path), tmp_path / "shown.html"
    # The user would type the address.
    desktop.install("chromium", f'exec {shutil.which("chromium")} "$@" --headless --no-sandbox '
                    f'{trust(issuer_file())} '
                    f'--dump-dom https://blocked.example/ >{shown} 2>/dev/null')

    async def user(url):
        async with chromium([]) as tools:
            tab = await Tab.open(tools, url, language, DESKTOP if language == "en" else PHONE)
            await tab.paste(f"Mina, [09.01.2027 22:10]\nسلام! {link}\n\nSent from my phone")
            await tab.sees(str(fleet.client(lab)[-1]))
            assert await tab.value("document.dir") == ("rtl" if language == "fa" else "ltr")
            await tab.photograph(PICTURES / f"{language}-offer.png")
            assert not (desktop.state / "given.bundle").exists()
            await tab.click(say["accept"])
            await tab.sees(say["advice_connected"])
            await tab.click(say["browse"])
            wait_until(lambda: shown.exists() and "The Varnia Courier" in shown.read_text(),
                       "the blocked page", 120)
            await tab.photograph(PICTURES / f"{language}-connected.png")

            await tab.click(say["cap"])
            await tab.paste("۰٫۰۰۱" if language == "fa" else "0.001")
            await tab.click(say["save"])
            await tab.sees(say["state_capped"])
            for key in ("more", "wipe"):
                await tab.click(say[key])
            await tab.photograph(PICTURES / f"{language}-wipe.png")
            await tab.click(say["wipe_yes"])
            await tab.sees(say["state_wiped"])

    with lab.inside(lab.plan.clients[0]), desktop.started("--page") as (client, url):
        asyncio.run(user(url))
        assert client.wait(120) == 0
    assert not desktop.state.exists()
