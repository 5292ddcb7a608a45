"""The bed of `bench pages --only browsers`: both browsers load whole pages, and a flaw is seen."""

from bench.browsers import corpus, origin
from bench.browsers.drivers import BROWSERS
from bench.browsers.tour import Tour, walk
from lab import session
from lab.plan import Options
from lab.runtime import in_parallel

SEED = 1


def test_browsers_load_and_check_pages_through_the_proxy(tmp_path):
    made, debian = corpus.sites(SEED, "tuning", 4)[1::2]
    assert debian.debian_root and any(each.parent for each in made.pages[0].resources)
    origin.write(tmp_path, [made], SEED)
    # The origin serves a copy in which one byte of the second page is wrong.
    served = tmp_path / "served"
    served.mkdir()
    origin.write(served, [made], SEED)
    spoiled = next(each for each in made.pages[1].resources
                   if each.kind == "gif" and each not in made.pages[0].resources)
    path = origin.file_of(served, made, spoiled.url)
    path.write_bytes(path.read_bytes()[:-1] + bytes([path.read_bytes()[-1] ^ 1]))

    with session.running("browser-bed", Options(clients=2, links=("good",))) as lab:
        origin.serve(lab, served, [made, debian])
        walks = in_parallel(
            lambda pair: walk(lab, pair[0], tmp_path, Tour(pair[1], "good", [made, debian], (0, 0)),
                              proxied=True), zip(lab.plan.clients, BROWSERS))
    for first, second, cold, cached in walks:
        assert first["bytes_down"] >= sum(each.size for each in made.pages[0].resources)
        assert first["wire"] > first["bytes_down"] and first["connections"] >= len(made.hosts)
        assert (second["ok"], second["error"]) == (False, f"{spoiled.url} differs")
        assert all(request["bytes"] for request in cold["requests"][:2])
        assert any(not request["bytes"] for request in cached["requests"])
