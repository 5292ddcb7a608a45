"""A profile that lacks the evidence is not newly listed, and one that is listed is named."""

import re
import shutil
import subprocess
import zlib

import pytest

from lab import profiles
from lab.fleet import note_passed
from lab.plan import Options
from lab.runtime import BIN, lab_name

ADD = ("decoy", "add", "news.example", "--address=192.0.2.1", "--profile")


@pytest.fixture
def ctl(tmp_path):
    def run(*words, ok=True):
        done = subprocess.run(["unshare", "--net", BIN / "refractctl", *words], cwd=tmp_path,
                              capture_output=True, text=True)
        assert done.returncode == (0 if ok else 1), done.stderr
        return done.stderr

    probed = profiles.learned(f"{lab_name()}-ctl", Options(decoys=("news",)))["news"]
    shutil.copy(probed, tmp_path / "probed")
    shutil.copy(str(probed).replace(".probed.", "."), tmp_path / "unprobed")
    run("init")
    run("set", "station", "persona", "libcurl")
    note_passed(tmp_path, "news.example", "192.0.2.1")
    return run


def test_it_is_refused(ctl, tmp_path):
    assert "profile probe unprobed" in ctl(*ADD, "unprobed", ok=False)
    assert "news.example" not in (tmp_path / "fleet.toml").read_text()
    ctl(*ADD, "probed")
    assert "never probed" not in ctl("check")
    assert "never probed" in ctl(*ADD, "unprobed", ok=False)


def test_one_that_is_listed_keeps_working_and_is_named(ctl, tmp_path):
    with (tmp_path / "fleet.toml").open("a") as fleet:
        fleet.write('[[decoy]]\nname = "news.example"\naddresses = ["192.0.2.9"]\n'
                    'profile = "unprobed"\n')
    # As 0.3.0 left it.
    shutil.copy(tmp_path / "fleet.toml", tmp_path / ".fleet.sent")
    (tmp_path / "state.txt").unlink()
    ctl(*ADD, "unprobed")
    for command in ("check", "apply", "status"):
        assert "never probed, so a censor can tell their flows: news.example" in ctl(command)


def test_an_edit_by_hand_does_not_list_it(ctl, tmp_path):
    ctl(*ADD, "probed")
    fleet = tmp_path / "fleet.toml"
    fleet.write_text(re.sub(r'(?m)^profile = .*', 'profile = "unprobed"', fleet.read_text()))
    for words in (["check"], ["apply"], ["bundle"], ["set", "limits", "streams_per_tunnel", "9"]):
        assert "unprobed was never probed" in ctl(*words, ok=False)


@pytest.mark.parametrize("note, cause", [(b"# learned: IDs", "would give users away: IDs"),
                                         (b"", "learn it again")])
def test_no_way_lists_a_profile_that_the_learner_has_not_passed(ctl, tmp_path, note, cause):
    stored, passed = (tmp_path / "probed").read_bytes(), b"# learned: "
    body = zlib.decompress(stored[21:]).replace(bytes([len(passed)]) + passed,
                                                bytes([len(note)]) + note)
    (tmp_path / "news.example.profile").write_bytes(
        stored[:17] + len(body).to_bytes(4, "big") + zlib.compress(body))
    (tmp_path / "list").write_text("news.example 192.0.2.1")
    assert cause in ctl(*ADD, "news.example.profile", ok=False)
    assert cause in ctl("decoy", "import", "list", ok=False)
    ctl(*ADD, "probed")
    assert cause in ctl("set", "news.example", "profile", "news.example.profile", ok=False)


def test_an_address_whose_tcp_was_never_tried_is_not_listed(ctl, tmp_path):
    """The profile was probed at a lab's address, and these cannot be reached."""
    fleet, cause = tmp_path / "fleet.toml", "has not shown at 192.0.2.2:443"
    shutil.copy(tmp_path / "probed", tmp_path / "news.example.profile")
    (tmp_path / "list").write_text("news.example 192.0.2.1 192.0.2.2")
    assert cause in ctl(*ADD, "probed", "--address=192.0.2.2", ok=False)
    assert cause in ctl("decoy", "import", "list", ok=False)
    ctl(*ADD, "probed")
    listed = fleet.read_text()
    assert cause in ctl("set", "news.example", "addresses", "192.0.2.2", ok=False)
    assert "at 192.0.2.1:8443" in ctl("set", "news.example", "port", "8443", ok=False)
    assert fleet.read_text() == listed
    fleet.write_text(listed.replace("192.0.2.1", "192.0.2.2"))
    for command in ("check", "apply", "bundle"):
        assert cause in ctl(command, ok=False)


def test_an_untried_address_stays_only_while_it_is_listed(ctl, tmp_path):
    ctl(*ADD, "probed")
    shutil.rmtree(tmp_path / "passed")
    ctl(*ADD, "probed")
    ctl("set", "news.example", "unlisted", "true")
    assert "has not shown" in ctl("set", "news.example", "unlisted", "false", ok=False)
