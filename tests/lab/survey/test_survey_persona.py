"""A station whose persona was captured, as docs/design/personas.md shows."""

from surveying import QUICK, Operator


def test_a_captured_curl_can_survey(lab, tmp_path):
    ours = Operator(lab, tmp_path)
    ours.start()
    ours.ctl(*"persona capture --name curl --out curl.json -- curl -L --cacert {ca} {url}".split())
    ours.ctl("set", "station", "persona", "curl.json")
    ours.ctl("decoy", "survey", ours.names[0], *QUICK)
    assert list(ours.listed()) == ours.names[:1]
