"""The pages for real browsers have the figures that docs/reference/traffic.md gives."""

import pytest

from bench.browsers import corpus, origin
from bench.users import quantile


def depth(page):
    levels = [0]
    for resource in page.resources[1:]:
        levels.append(levels[resource.parent] + 1)
    return max(levels)


@pytest.mark.parametrize("part", corpus.SITES)
@pytest.mark.parametrize("seed", range(3))
def test_every_seed_spans_the_published_figures(seed, part, monkeypatch, tmp_path):
    for name in "ab":
        (tmp_path / f"{name}.html").touch()
    monkeypatch.setattr(corpus, "debian_root", lambda name: tmp_path)
    sites = corpus.sites(seed, part)
    made = [site for site in sites if not site.debian_root]
    assert len(sites) - len(made) == len(sites) // 6
    for measure, median, ninetieth in (
            (lambda site: sum(each.size for each in site.pages[0].resources), 2019e3, 8082e3),
            (lambda site: len(site.pages[0].resources), 70, 168),
            (lambda site: len(site.hosts), 10, 25), (lambda site: depth(site.pages[0]), 3, 6)):
        values = list(map(measure, made))
        assert quantile(values, 0.5) == pytest.approx(median, rel=0.15)
        assert quantile(values, 0.9) == pytest.approx(ninetieth, rel=0.25)
    assert {host.http2 for site in made for host in site.hosts} == {True, False}
    assert sites == corpus.sites(seed, part) != corpus.sites(seed + 1, part)

    origin.write(tmp_path, made[1:2], seed)
    for each in made[1].pages[1].resources[1:]:
        assert origin.file_of(tmp_path, made[1], each.url).stat().st_size == each.size
