"""For each file, a lab of its own in which an operator has surveyed every site."""

import pytest

from lab import session
from lab.plan import Options
from surveying import QUICK, Operator

OPTIONS = Options(relays=1, clients=1, decoys=("docs",), catalogue=4, product=False)


@pytest.fixture(scope="module")
def lab(request):
    name = request.module.__name__.removeprefix("test_").replace("_", "-")
    with session.running(name, OPTIONS) as running:
        Operator(running, None).lookups("files")
        yield running


@pytest.fixture(scope="module")
def first_survey(lab, tmp_path_factory):
    """An operator who has listed every site from an untidy file, and what the survey said."""
    ours = Operator(lab, tmp_path_factory.mktemp("survey"))
    ours.start()
    first, *others = sorted(ours.names, reverse=True)
    lines = ["\ufeff# ours", "rank,site", f"1.0,HTTPS://{first.upper()}/",
             ", ".join(["#N/A", *others]), first, "blocked.example"]
    (ours.folder / "names").write_text("\r\n".join(lines))
    said = ours.ctl("decoy", "survey", "--file", "names", *QUICK, ok=False)
    ours.ctl("bundle")
    return ours, said


@pytest.fixture
def operator(first_survey, tmp_path_factory):
    """A test may change its folder, and how names resolve."""
    ours = first_survey[0].copy(tmp_path_factory.mktemp("operator"))
    hosts = ours.hosts.read_text()
    yield ours
    ours.hosts.write_text(hosts)
    ours.lookups("files")
