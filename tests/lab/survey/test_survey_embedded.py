"""A host of files is visited by its embedder's pages, so only as far as that site allows."""

import json
from pathlib import Path

from surveying import QUICK, Operator, closed_to_robots


def embed(operator: Operator) -> tuple[str, str]:
    """Gives a site and a host, whose record is as if a survey had found it in that site's pages."""
    site, host = operator.names[1:3]
    record = operator.folder / f"surveys/{host}.json"
    pages = [f"https://{site}/gallery", f"https://{site}/gallery-of-members"]
    record.write_text(
        json.dumps(json.loads(record.read_text()) | {"embedder": site, "pages": pages}))
    return site, host


def test_no_page_is_loaded_that_the_embedder_has_closed(operator: Operator, tmp_path: Path) -> None:
    (site, host), log = embed(operator), tmp_path / "log"
    operator.outdate(host)
    with operator.serving(closed_to_robots(site).replace(r": /\n", r": /gallery-of\n"), log):
        # curl fetches no other host's files, so these visits teach nothing.
        operator.ctl("decoy", "survey", host, *QUICK, ok=False)
    assert "/gallery\n" in log.read_text() and "members" not in log.read_text()
    with operator.serving(closed_to_robots(site), log):
        recorded = operator.ctl("decoy", "record", host, "--pause", 0.5, "--visits", 20,
                                "--rounds", 1, ok=False)
        assert "/gallery" not in log.read_text() and "robots.txt" in recorded
        operator.ctl("decoy", "survey")
    assert "/gallery" not in log.read_text()
    assert set(operator.names) - set(operator.listed()) == {site, host}


def test_a_host_is_followed_after_its_embedder_opts_out(operator: Operator, tmp_path: Path) -> None:
    (site, host), log = embed(operator), tmp_path / "log"
    assert "has opted out, but not" in operator.ctl("decoy", "opt-out", site, ok=False)
    operator.resolve(host, elsewhere := operator.lab.plan.sites[3].ipv4)
    with operator.serving("", log):
        operator.ctl("decoy", "survey")
        assert operator.listed()[host]["addresses"] == [elsewhere]
        operator.outdate(host)
        assert f"{site} has opted out" in operator.ctl("decoy", "survey")
    assert host not in operator.listed() and "/gallery" not in log.read_text()
