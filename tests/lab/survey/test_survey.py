"""From host names to listed decoys, and what a later survey notices."""

import shutil
import signal
import subprocess
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from lab import fleet
from lab.runtime import BIN, ROOT, wait_until
from surveying import QUICK, Operator, closed_to_robots


def test_a_file_of_names_is_listed_and_a_bad_one_is_named(first_survey):
    operator, said = first_survey
    assert said.count("good for") == 4 and "refused    blocked.example" in said
    assert 'Left out 4 number(s) or word(s) with no dot, such as "rank"' in said
    assert "1 of 5 sites" in said
    assert list(operator.listed()) == sorted(operator.names, reverse=True)


@pytest.mark.parametrize("word", ["localhost", "12", "198.19.4.15"])
def test_only_a_sites_name_is_surveyed(operator, word):
    said = operator.ctl("decoy", "survey", word, *QUICK, ok=False)
    assert f'"{word}" is not a site\'s host name' in said and "Surveying" not in said


def test_every_kind_of_failure_counts_towards_the_fault_being_ours(operator, tmp_path):
    other, before = operator.copy(tmp_path), operator.listed()
    closed, unknown, _ = names = other.names[:3]
    other.resolve(unknown)
    with other.serving(closed_to_robots(closed), tmp_path / "log"):
        said = other.ctl("decoy", "survey", *names, *QUICK, ok=False)
    assert "none was unlisted" in said and other.listed() == before


def test_a_survey_unlists_a_site_while_a_node_is_down_and_says_who_lacks_that(operator, tmp_path):
    name = operator.names[-1]
    for node, address in (("here", "127.0.0.1"), ("away", "127.0.0.2")):
        operator.ctl("relay", "add", node, "--address", address, *fleet.NO_NAT)
    for node in ("here", "away"):
        operator.ctl("export", node, tmp_path / node)
    relay = [BIN / "refract-relay", "--fleet", tmp_path / "here/fleet.toml", "--name", "here"]
    with subprocess.Popen(operator.lab.command("operator", relay)) as here:
        try:
            wait_until(lambda: operator.lab.output("operator", "ss -Htln sport 7300".split()),
                       "the relay")
            with operator.serving(closed_to_robots(name), tmp_path / "log"):
                said = operator.ctl("decoy", "survey", *QUICK, ok=False)
        finally:
            here.terminate()
    assert "away does not have" in said and "refractctl apply" in said
    assert set(operator.names) - set(operator.listed()) == {name}


def test_a_site_that_was_unlisted_comes_back_as_it_was(operator, tmp_path):
    name = operator.names[-1]
    operator.ctl("set", name, "max_flows", 500)
    before = operator.listed()
    with operator.serving(closed_to_robots(name), tmp_path / "log"):
        operator.ctl("decoy", "survey", *QUICK)
    assert name not in operator.listed()
    operator.ctl("decoy", "survey", *QUICK)
    after = operator.listed()
    assert not after[name].pop("unlisted", False)
    assert list(after.items()) == list(before.items())


def test_a_survey_leaves_alone_what_was_changed_meanwhile(operator, tmp_path):
    other = operator.copy(tmp_path)
    removed, added = other.names[:2]
    profile = other.folder / other.listed()[added]["profile"]
    for name in (removed, added):
        other.outdate(name)
    fleet.note_passed(other.folder, added, "192.0.2.1")
    command = other.lab.command("operator", [BIN / "refractctl", "decoy", "survey", *QUICK])
    with subprocess.Popen(command, cwd=other.folder, stdout=subprocess.PIPE, text=True) as survey:
        assert "Surveying" in survey.stdout.readline()
        survey.send_signal(signal.SIGSTOP)
        try:
            other.ctl("decoy", "remove", removed)
            other.ctl("decoy", "add", added, "--address", "192.0.2.1", "--profile", profile)
            ordered = other.listed()
        finally:
            survey.send_signal(signal.SIGCONT)
        survey.communicate()
    assert other.listed() == ordered
    assert {path.stem for path in other.folder.glob("surveys/*")} == set(other.names[2:])


def test_a_site_stays_listed_when_our_own_visits_fail(operator, tmp_path, monkeypatch):
    other, before = operator.copy(tmp_path), operator.listed()
    other.outdate(other.names[0])
    monkeypatch.setenv("TMPDIR", str(tmp_path / "missing"))
    assert "left as they were" in other.ctl("decoy", "survey", *QUICK, ok=False)
    assert other.listed() == before


def test_no_site_is_unlisted_that_no_survey_would_list_again(operator, tmp_path):
    other, name = operator.copy(tmp_path), operator.names[0]
    decoy = other.listed()[name]
    other.ctl("decoy", "add", name, "--address", *decoy["addresses"], "--profile", decoy["profile"])
    with other.serving(closed_to_robots(name), tmp_path / "log"):
        other.ctl("decoy", "survey", *other.names, *QUICK, ok=False)
    assert name in other.listed()


def test_the_daily_survey_keeps_each_sites_options(operator, tmp_path):
    other, name = operator.copy(tmp_path), operator.names[0]
    other.outdate(name)
    assert "20 visits" in other.ctl("decoy", "survey")


@pytest.mark.parametrize("by_name", [True, False])
def test_a_profile_with_another_method_is_learned_anew(operator, by_name):
    """As a survey of 0.3.0 could leave it."""
    name = operator.names[0]
    stored = (operator.folder / operator.listed()[name]["profile"]).read_bytes()
    body = zlib.decompress(stored[21:]).replace(b"GET /", b"PUT /", 1)
    (operator.folder / "old.profile").write_bytes(stored[:21] + zlib.compress(body))
    # No change lists such a profile beside its site's record.
    record = operator.folder / f"surveys/{name}.json"
    aside = record.rename(operator.folder / "aside")
    operator.ctl("set", name, "profile", "old.profile")
    aside.rename(record)
    survey = ["decoy", "survey", *[name] * by_name, *QUICK]
    assert f"relearned  {name}: its profile held requests other than GET" in operator.ctl(*survey)
    assert f"unchanged  {name}" in operator.ctl(*survey)


def test_a_later_survey_changes_only_what_has_changed(operator, tmp_path):
    same, moved, changed, gone = operator.names
    before = operator.listed()
    elsewhere = operator.lab.plan.sites[0].ipv4
    operator.resolve(moved, elsewhere)
    with operator.serving(closed_to_robots(gone), tmp_path / "log"):
        operator.serve(changed, "/usr/share/doc/python3/html/tutorial")
        said = operator.ctl("decoy", "survey", *QUICK)
    after = operator.listed()
    assert after[same] == before[same] and f"unchanged  {same}" in said
    assert after[moved] == before[moved] | {"addresses": [elsewhere]}
    assert after[changed]["earlier_profiles"] == [before[changed]["profile"]]
    assert gone not in after and gone not in operator.ctl("bundle", "show", "bundle.txt")


def test_nothing_is_unlisted_when_the_fault_may_be_ours(operator):
    before = operator.listed()
    for name in operator.names:
        operator.resolve(name, operator.lab.plan.origin.ipv4)
    assert "left as they were" in operator.ctl("decoy", "survey", *QUICK, ok=False)
    assert operator.listed() == before


def test_a_browser_that_distrusts_the_site_is_named_as_the_cause(operator, tmp_path):
    fresh = Operator(operator.lab, tmp_path)
    fresh.ctl("init")
    fresh.resolve(fresh.names[0], fresh.lab.plan.sites[0].ipv4)
    said = fresh.ctl("decoy", "survey", fresh.names[0], *QUICK, ok=False)
    assert "the visits as chromium failed" in said and "`roots`" in said


def test_the_recorder_fills_a_pool_and_stops_at_an_opt_out(operator, tmp_path):
    def record(folder, site, visits, ok):
        return folder.ctl("decoy", "record", site, "--pause", 0.5, "--rounds", 1,
                          "--visits", visits, ok=ok)

    name, leaving = operator.names[1:3]
    other, log = operator.copy(tmp_path), tmp_path / "log"
    bundle = (operator.folder / "bundle.txt").read_text()
    # In two folders at once, since a recorder mostly waits.
    with operator.serving("", log), ThreadPoolExecutor() as beside:
        stopped = beside.submit(record, other, leaving, 200, ok=False)
        wait_until(log.read_text, "the recorder's first request")
        finished = beside.submit(record, operator, name, 20, ok=True)
        assert "another" in record(other, leaving, 20, ok=False)
        assert "has opted out, but not" in other.ctl("decoy", "opt-out", leaving, ok=False)
        assert f"{leaving} has opted out" in stopped.result()
        assert f"recorded   {name}" in finished.result()
    assert (operator.folder / f"pools/{name}/index.txt").read_text().startswith("0 open ")
    assert name in operator.ctl("profile", "show", f"pools/{name}/0.profile")
    assert (operator.folder / "bundle.txt").read_text() == bundle


def test_a_survey_stops_at_an_opt_out(operator: Operator, tmp_path: Path) -> None:
    name, log = operator.names[1], tmp_path / "log"
    operator.outdate(name)
    with operator.serving("", log), ThreadPoolExecutor() as beside:
        survey = beside.submit(operator.ctl, "decoy", "survey", name, "--visits", 20, "--seconds",
                               1, ok=False)
        wait_until(log.read_text, "the survey's first request")
        operator.ctl("decoy", "opt-out", name, ok=False)
        requests = log.read_text().count("\n")
        said = survey.result()
    assert log.read_text().count("\n") <= requests + 1, "one may have been under way"
    assert f"{name} has opted out" in said
    assert "decoy remove" not in said.replace("not opted out, run `refractctl decoy remove", "")


def test_a_listed_profile_of_an_earlier_release_can_be_probed(operator: Operator,
                                                              tmp_path: Path) -> None:
    stored = ROOT / "tests/operator/released/0.4.0/station"
    # With no bundle, no date matters.
    ignore = shutil.ignore_patterns("node-*", "bundle.txt")
    old = Operator(operator.lab, shutil.copytree(stored, tmp_path / "old", ignore=ignore))
    for key in old.folder.glob("keys/*"):
        key.chmod(0o600)
    name, public = operator.names[0], tmp_path / "public"
    profile = shutil.copy(old.folder / old.listed()[name]["profile"], old.folder / "own")
    public.write_text(old.ctl("profile", "show", "--paths", profile))
    operator.ctl("profile", "probe", profile, "--seconds", 1, "--public", public)
    old.ctl("set", name, "profile", "own")
    assert old.listed()[name]["profile"] == "own"
