"""The quick tools beside the classifier, on made-up visits and flows. They need no lab."""

import json
import subprocess
import sys

import numpy as np
import pytest

from lab.classifier import compare, offline, published, search
from lab.classifier.capture import FLOW, PACKET, RECORD, Capture, Label
from lab.classifier.features.marks import Marks
from lab.runtime import ROOT


def visit(pages):
    """As `lab-scripts real` prints it. Each page's number is also its size."""
    def record(size, **piece):
        return {"size": size + 22, "pieces": [{"size": size, "last": True, **piece}]}

    return json.dumps({
        "http2": False,
        "client": [record(500, kind="head", stream=stream, request=f"GET /{page}", cookie=300)
                   for stream, page in enumerate(pages, 1)],
        "server": [record(page, kind="body", stream=stream)
                   for stream, page in enumerate(pages, 1)]})


@pytest.fixture
def folder(tmp_path):
    """A site of 60 pages, whose visitors each read two."""
    pages = (1000 + 100 * np.random.default_rng(1).integers(60, size=(1200, 2))).tolist()
    (tmp_path / "shop.jsonl").write_text("\n".join(map(visit, pages)))
    return tmp_path


def score(folder, *words):
    return subprocess.run([sys.executable, "-m", "lab.classifier.offline", "score", folder, "shop",
                           "--flows", "600", *words], cwd=ROOT, capture_output=True, text=True)


def test_few_recordings_show_and_a_visit_for_each_flow_does_not(folder):
    row = score(folder, "real:600").stdout.split()
    assert row[2] == "1.0" and abs(float(row[6].rstrip("%")) - 50) < 8
    visits = list(map(offline.parse, (folder / "shop.jsonl").read_text().splitlines()))
    few, _ = offline.tell(offline.measure(visits[:600]), visits[-20:] * 30, [], "shop")
    assert few.overall.accuracy > 85


def test_no_scored_visit_is_ever_a_recording(folder):
    done = score(folder, "real:601")
    assert done.returncode == 1 and "600 are left beside the scored ones" in done.stderr


def test_a_search_finds_visits_that_never_repeat_on_the_wire():
    draw = np.random.default_rng(1)
    real, public = ([{"client": np.array([500]), "server": np.array([size])} for size in half]
                    for half in draw.permutation(np.arange(200, 16_200)).reshape(2, -1)[:, :600])
    blind, searching = (offline.tell(offline.measure(real), public, searched, "shop")[0]
                        for searched in ([], public))
    assert blind.overall.accuracy < 58 and searching.overall.accuracy > 95


def test_a_search_gives_the_share_of_a_flows_tokens_that_were_drawn():
    flows = [Marks({"length": np.array(tokens, int)}, {}) for tokens in ([1, 9], [2], [])]
    found = search.extract(flows, [Marks({"length": np.array([1, 2, 3])}, {})])
    np.testing.assert_equal(found["search.length[found]"], [0.5, 1, np.nan])


@pytest.mark.parametrize("name", published.YARDSTICKS)
def test_a_published_classifier_finds_a_tell_only_where_there_is_one(name):
    rows = np.arange(800)
    labels = [Label(0, str(row // 2 % 8), "news" if row < 400 else "app", "", "", 0)
              for row in rows]
    values = np.random.default_rng(1).normal(size=(len(rows), 3))
    values[:400, 1] += 8 * (rows[:400] % 2)
    decoys = published.judge(published.YARDSTICKS[name], labels, values).decoys
    assert decoys["news"] > 95 and abs(decoys["app"] - 50) < 8


@pytest.fixture
def capture(tmp_path):
    """Tables of 48 flows: a handshake and one answer, which is longer in the refracted ones."""
    flows, packets = np.zeros(48, FLOW), np.zeros((48, 4), PACKET)
    flows["client"][:, 15], flows["client_port"] = np.arange(48) // 12 + 2, np.arange(48)
    flows["packets"], flows["records"] = 4, 1
    packets["time_ns"], packets["from_server"] = np.arange(4) * 10**7, (0, 1, 0, 1)
    packets["flags"], packets["seq"], packets["ack"] = (2, 18, 16, 24), (0, 0, 1, 1), (0, 1, 1, 1)
    packets["length"][:, 3] = 500 + 400 * (np.arange(48) % 2)
    (tmp_path / "tables").mkdir()
    for name, table in (("flows", flows), ("packets", packets), ("records", np.zeros(48, RECORD))):
        table.tofile(tmp_path / "tables" / f"{name}.bin")
    (tmp_path / "tables" / "done").touch()
    (tmp_path / "labels.csv").write_text(
        "client_ip,client_port,decoy_ip,decoy_port,start_ns,label,route\n" + "".join(
            f"::{flow // 12 + 2},{flow},::,443,0,{'refracted' if flow % 2 else 'ordinary'},split\n"
            for flow in range(48)))
    return tmp_path


def test_a_longer_answer_shows_in_sizes_and_not_in_latency(capture):
    shares = published.score(Capture(capture), "refracted", 1)
    assert {name: share.overall.accuracy for name, share in shares.items()} == {
        name: 50 if "latency" in name else 100 for name in published.YARDSTICKS}


def test_features_are_kept_until_the_labels_change(capture):
    def measured():
        count = len(compare.measured(capture, Capture(capture)).flows)
        return count, [path.stat().st_mtime_ns for path in capture.glob("tables/features-*")]

    first = measured()
    assert first[0] == 48 and measured() == first
    labels = capture / "labels.csv"
    labels.write_text("".join(labels.read_text().splitlines(keepends=True)[:11]))
    count, kept = measured()
    assert count == 10 and len(kept) == 1
