"""From a QR code to a blocked page, and to the whole bundle."""

from lab import fleet, invitations, session, station
from lab.plan import Options
from lab.runtime import wait_until

OPTIONS = Options(taps=1, relays=1, clients=1, decoys=("files", "news", "photos"))


def test_a_scanned_link_brings_a_page_and_the_bundle():
    with session.running("invited", OPTIONS) as lab:
        client = lab.plan.clients[0]
        page = ["curl", "-fsSm", 120, "-x", station.PROXY, "https://blocked.example/"]
        fleet.refractctl(lab, "invite", "--out", lab.dir / "all")
        named = fleet.refractctl(lab, "bundle", "show", lab.dir / "all.txt")
        assert "news" in named and "photos" not in named, "its visits have no room for a bundle"
        link = invitations.scanned(lab, "link", "--decoys", 1)
        state = invitations.uninstall(lab, client)
        invitations.start(lab, client, f"Try this: {link} and tell me", *fleet.client(lab)[2:])
        assert "The Varnia Courier" in lab.output(client, page)
        wait_until(lambda: invitations.has_bundle(lab, client), "the bundle", 120)
        assert (state / "refreshed.bundle").read_text() == fleet.bundle_file(lab).read_text()

        lab.stop(client, station.JOB)
        invitations.start(lab, client)
        assert "The Varnia Courier" in lab.output(client, page)
