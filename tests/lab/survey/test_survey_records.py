"""What a later survey makes of the operator's edits, and of sites that it cannot judge."""

import json
import os
import shutil
import signal
import subprocess
import tempfile
import zlib
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest

from lab.runtime import BIN, wait_until
from surveying import QUICK, Operator, closed_to_robots, congestion_control


def amend(operator: Operator, name: str, **fields: Any) -> dict[str, Any]:
    file = operator.folder / f"surveys/{name}.json"
    record: dict[str, Any] = json.loads(file.read_text()) | fields
    file.write_text(json.dumps(record))
    return record


def test_edits_take_no_site_from_the_surveys_and_an_unlisted_one_stays_so(
        operator: Operator) -> None:
    dropped, resting, stale = operator.names[:3]
    fleet = operator.folder / "fleet.toml"
    whole = fleet.read_text()
    for text in ("\n\n".join(part for part in whole.split("\n\n") if f'"{dropped}"' not in part),
                 whole):
        fleet.write_text(text)
        operator.ctl("apply")
    operator.ctl("set", resting, "unlisted", "true")
    amend(operator, stale, profile="one that an older copy of the fleet file lacks")
    said = operator.ctl("decoy", "survey")
    assert f"unchanged  {dropped}" in said and f"relearned  {stale}" in said
    assert resting not in operator.listed()


def test_a_site_that_fails_for_a_week_is_unlisted(operator: Operator) -> None:
    name = operator.names[0]
    operator.resolve(name)
    operator.ctl("decoy", "survey", ok=False)
    assert name in operator.listed()
    amend(operator, name, failing=amend(operator, name).get("failing", 0) - 8 * 86_400)
    operator.ctl("decoy", "survey")
    assert name not in operator.listed()


def test_a_site_that_is_put_off_starts_its_week(operator: Operator, tmp_path: Path) -> None:
    name = operator.names[0]
    operator.outdate(name)
    settings = ('set $asked "$host $http_user_agent $uri"; '
                f'if ($asked ~ "^{name} Mozilla.* /.") {{ return 429; }}')
    with operator.serving(settings, tmp_path / "log"):
        assert "put off" in operator.ctl("decoy", "survey", ok=False)
    assert amend(operator, name)["failing"]


def test_a_broken_visitor_starts_no_sites_week(operator: Operator) -> None:
    name = operator.names[0]
    operator.outdate(name)
    # Visits run as nobody, who cannot enter pytest's folders.
    with tempfile.TemporaryDirectory() as folder:
        curl = Path(folder, "curl")
        curl.write_text('#!/bin/sh\ncase "$*" in *https://*) exit 2;; esac\n/usr/bin/curl "$@"\n')
        for path in (curl, curl.parent):
            path.chmod(0o755)
        command = ["env", f"PATH={folder}:{os.environ['PATH']}", BIN / "refractctl"]
        done = operator.lab.run("operator", [*command, "decoy", "survey"], cwd=operator.folder,
                                capture_output=True, text=True)
    assert "its program made no connection" in done.stdout
    assert not amend(operator, name)["failing"]


def test_a_dead_site_that_was_listed_by_hand_keeps_no_other_listed(operator: Operator,
                                                                   tmp_path: Path) -> None:
    closing, sound, by_hand, *others = operator.names
    table = operator.listed()[by_hand]
    dead = next(address for address in table["addresses"] if ":" in address)
    operator.ctl("decoy", "add", by_hand, "--address", dead, "--profile",
                 shutil.copy(operator.folder / table["profile"], tmp_path))
    for other in others:
        operator.ctl("decoy", "remove", other)
    for name in (closing, sound):
        operator.resolve(name, operator.lab.plan.sites[0].ipv4)
    chain = f"type filter hook output priority 0; ip6 daddr {dead} reject with tcp reset;"
    operator.lab.output("operator", ["nft", "-f", "-"],
                        f"table ip6 gone {{ chain out {{ {chain} }}; }}")
    try:
        with operator.serving(closed_to_robots(closing), tmp_path / "log"):
            operator.ctl("decoy", "survey", ok=False)
    finally:
        operator.lab.output("operator", "nft delete table ip6 gone".split())
    assert set(operator.listed()) == {sound, by_hand}


def test_a_site_that_was_listed_by_hand_is_checked_too(operator: Operator, tmp_path: Path) -> None:
    name = operator.names[0]
    table = operator.listed()[name]
    operator.ctl("decoy", "add", name, "--address", *table["addresses"], "--profile",
                 shutil.copy(operator.folder / table["profile"], tmp_path))
    # The sites share a server, and where all fail none is unlisted.
    for other in operator.names[1:]:
        operator.ctl("decoy", "remove", other)
    assert f"unchanged  {name}" in operator.ctl("decoy", "survey", *QUICK)
    with congestion_control(operator.lab, "reno"):
        assert "keeps 5 segments of 10" in operator.ctl("decoy", "survey", *QUICK, ok=False)
    assert not list(operator.folder.glob("surveys/*"))


def test_a_site_that_sets_no_cookies_for_robots_stays_listed(operator: Operator,
                                                             tmp_path: Path) -> None:
    name = operator.names[0]
    operator.outdate(name)
    # Only the front page sets cookies.
    settings = "if ($http_user_agent !~ ^Mozilla) { rewrite ^/$ /index.html; }"
    with operator.serving(settings, tmp_path / "log"):
        assert f"relearned  {name}" in operator.ctl("decoy", "survey", name, *QUICK)


def test_a_profile_of_an_earlier_learner_is_learned_again(operator: Operator) -> None:
    name = operator.names[0]
    profile = operator.folder / operator.listed()[name]["profile"]
    stored = profile.read_bytes()
    body = zlib.decompress(stored[21:]).replace(b"# learned: ", b"# nothing: ")
    (operator.folder / "old.profile").write_bytes(stored[:21] + zlib.compress(body))
    fleet = operator.folder / "fleet.toml"
    fleet.write_text(fleet.read_text().replace(f"profiles/{profile.name}", "old.profile"))
    amend(operator, name, profile="")
    assert f"relearned  {name}" in operator.ctl("decoy", "survey", name, *QUICK)


def stall_before_the_second_loss(operator: Operator, check: list[Any]) -> list[str]:
    """Options for strace. A connection made by hand sends a SYN and a hello, and then reports."""
    calls = operator.lab.run("operator", ["strace", "-e", "trace=socket,sendto", *check],
                             cwd=operator.folder, capture_output=True, text=True).stderr
    earlier = "".join(calls.split("IPPROTO_RAW")[:2]).count("sendto(")
    return ["-e", "trace=sendto", "-e", f"inject=sendto:delay_enter=400000:when={earlier + 3}"]


@pytest.mark.parametrize("control, reordering, stalls",
                         [("cubic", 6, False), ("reno", 4, False), ("reno", 4, True)])
def test_a_server_without_sack_that_remembers_reordering_is_not_judged(
        operator: Operator, control: str, reordering: int, stalls: bool) -> None:
    lab, name = operator.lab, operator.names[0]
    forget = "ip tcp_metrics flush all".split()
    with congestion_control(lab, control, "reordering", reordering):
        lab.output("docs", forget)
        lab.output("docs", ["sysctl", "net.ipv4.tcp_sack=0"])
        try:
            lab.output("operator", ["curl", "-4so", "/dev/null", f"https://{name}/"])
            wait_until(lambda: "reordering" in lab.output("docs", forget[:2]), "its note")
            check: list[Any] = [BIN / "refractctl", "decoy", "check", name, "--address",
                                lab.plan.sites[0].ipv4]
            if stalls:
                check = ["strace", *stall_before_the_second_loss(operator, check), *check]
            done = lab.run("operator", check, cwd=operator.folder, capture_output=True, text=True)
            assert done.returncode == 1 and "did not show" in done.stdout + done.stderr
        finally:
            lab.output("docs", ["sysctl", "net.ipv4.tcp_sack=1"])
            lab.output("docs", forget)


@pytest.mark.parametrize("control, verdict", [("cubic", "it sends as CUBIC does"),
                                              ("reno", "where CUBIC keeps 6")])
def test_a_server_without_sack_is_judged(operator: Operator, control: str, verdict: str) -> None:
    lab = operator.lab
    with congestion_control(lab, control):
        lab.output("docs", "ip tcp_metrics flush all".split())
        lab.output("docs", ["sysctl", "net.ipv4.tcp_sack=0"])
        try:
            said = operator.ctl("decoy", "check", operator.names[0], "--address",
                                lab.plan.sites[0].ipv4, ok=control == "cubic")
        finally:
            lab.output("docs", ["sysctl", "net.ipv4.tcp_sack=1"])
    assert verdict in said and "did not show" not in said


def test_one_bad_look_unlists_no_site(operator: Operator) -> None:
    name, other = operator.names[:2]
    operator.resolve(other, operator.lab.plan.sites[1].ipv6)
    words = [BIN / "refractctl", "decoy", "survey", name, other, "--seconds", 3]
    with ExitStack() as spell:
        spell.enter_context(congestion_control(operator.lab, "reno"))
        with subprocess.Popen(operator.lab.command("operator", words), cwd=operator.folder,
                              stdout=subprocess.PIPE, text=True) as survey:
            assert survey.stdout and any(line.startswith("Looking") for line in survey.stdout)
            survey.send_signal(signal.SIGSTOP)
            try:
                spell.close()
            finally:
                survey.send_signal(signal.SIGCONT)
            assert f"unchanged  {name}" in survey.stdout.read()
    assert survey.returncode == 0 and name in operator.listed()


def give_consent(operator: Operator, name: str) -> None:
    stored = (operator.folder / operator.listed()[name]["profile"]).read_bytes()
    body = zlib.decompress(stored[21:]).replace(b"GET /", b"PUT /", 1)
    (operator.folder / "posts.profile").write_bytes(stored[:21] + zlib.compress(body))
    amend(operator, name, consent={"posts": True})
    operator.ctl("set", name, "profile", "posts.profile")
    assert operator.listed()[name]["profile"] == "posts.profile"


@pytest.mark.parametrize("is_last", [False, True])
def test_a_consent_ends_though_that_survey_fails(operator: Operator, is_last: bool) -> None:
    name, *others = operator.names
    for other in others if is_last else []:
        operator.ctl("decoy", "remove", other)
    give_consent(operator, name)
    operator.resolve(name)
    operator.ctl("decoy", "survey", name, *QUICK, ok=False)
    assert not amend(operator, name)["consent"]["posts"] and name not in operator.listed()
    operator.ctl("set", name, "unlisted", "false")
    shown = operator.ctl("bundle", "show", "bundle.txt")
    assert "opted out" in shown and name not in shown.split()


def test_so_does_that_of_a_site_that_was_listed_by_hand(operator: Operator) -> None:
    name = operator.names[0]
    give_consent(operator, name)
    operator.ctl("decoy", "add", name, "--profile", "posts.profile", "--address",
                 *operator.listed()[name]["addresses"])
    operator.resolve(name)
    operator.ctl("decoy", "survey", name, *QUICK, ok=False)
    assert name not in operator.listed() and marks(operator)


def test_an_editors_older_copy_brings_no_consent_back(operator: Operator) -> None:
    name, fleet = operator.names[0], operator.folder / "fleet.toml"
    give_consent(operator, name)
    in_editor = fleet.read_text()
    operator.ctl("decoy", "survey", name, *QUICK)
    in_force = operator.listed()[name]
    fleet.write_text(in_editor)
    operator.ctl("apply")
    for key in ("profile", "earlier_profiles"):
        assert operator.listed()[name][key] == in_force[key]


def marks(operator: Operator) -> set[str]:
    shown = operator.ctl("bundle", "show", "bundle.txt")
    return {line for line in shown.splitlines() if line.startswith("opted out")}


def test_the_next_change_ends_a_consent_whose_survey_was_cut_short(operator: Operator) -> None:
    name = operator.names[0]
    give_consent(operator, name)
    words = [BIN / "refractctl", "decoy", "survey", name, "--pause", 600]
    with subprocess.Popen(operator.lab.command("operator", words), cwd=operator.folder,
                          stdout=subprocess.PIPE, text=True) as survey:
        try:
            assert survey.stdout and any(line.startswith("Surveying") for line in survey.stdout)
            operator.ctl("bundle")
            assert name in operator.listed() and not marks(operator)
        finally:
            survey.kill()
    operator.ctl("bundle")
    assert name not in operator.listed() and marks(operator)
    assert f"relisted   {name}" in operator.ctl("decoy", "survey")
    assert not marks(operator)


@pytest.mark.parametrize("passes", [False, True])
def test_the_end_of_a_consent_outlasts_a_removal(operator: Operator, passes: bool) -> None:
    name, fleet = operator.names[0], operator.folder / "fleet.toml"
    give_consent(operator, name)
    in_editor, addresses = fleet.read_text(), operator.listed()[name]["addresses"]
    if not passes:
        operator.resolve(name)
    operator.ctl("decoy", "survey", name, *QUICK, ok=passes)
    before = marks(operator)
    operator.ctl("decoy", "remove", name)
    after = marks(operator)
    fleet.write_text(in_editor)
    operator.ctl("apply")
    assert name not in operator.listed()
    assert after and before <= after == marks(operator)
    operator.ctl("decoy", "add", name, "--profile", "posts.profile", "--address", *addresses)
    operator.ctl("apply")
    assert name in operator.listed() and not marks(operator)


def test_the_first_survey_after_050_learns_again_what_is_not_unlisted(operator: Operator) -> None:
    resting, name = operator.names[:2]
    for each in (resting, name):
        amend(operator, each, profile="")
    operator.ctl("set", resting, "unlisted", "true")
    assert f"relearned  {name}" in operator.ctl("decoy", "survey")
    assert resting not in operator.listed()


def test_a_site_can_opt_out_of_a_recorder_that_has_outlived_a_restore(operator: Operator,
                                                                      tmp_path: Path) -> None:
    name, log = operator.names[1], tmp_path / "log"
    words = ["decoy", "record", name, "--visits", 100, "--pause", 0.5, "--rounds", 1]
    with operator.serving("", log), ThreadPoolExecutor() as beside:
        recorder = beside.submit(operator.ctl, *words, ok=False)
        wait_until(log.read_text, "the recorder")
        backup = operator.copy(tmp_path).folder
        operator.folder.rename(tmp_path / "aside")
        backup.rename(operator.folder)
        assert "has opted out, but not" in operator.ctl("decoy", "opt-out", name, ok=False)
        assert f"failed     {name}" in recorder.result()


def test_a_notice_at_a_sites_first_survey_is_not_learned(operator: Operator,
                                                         tmp_path: Path) -> None:
    name = operator.names[0]
    operator.ctl("decoy", "remove", name)
    notice = f'add_header Set-Cookie id={"x" * 300}; default_type text/html; return 200 "Soon";'
    with operator.serving(notice, tmp_path / "log"):
        assert f"put off    {name}" in operator.ctl("decoy", "survey", name, *QUICK, ok=False)
        assert name not in operator.listed()
        later = operator.copy(tmp_path)
        amend(later, name, doubted=amend(later, name)["doubted"] - 4 * 86_400)
        assert f"learned    {name}" in later.ctl("decoy", "survey", name, *QUICK)
    assert f"learned    {name}" in operator.ctl("decoy", "survey")


def test_a_profile_that_was_listed_by_hand_keeps_no_wrong_timer(operator: Operator,
                                                                tmp_path: Path) -> None:
    name, *others = operator.names
    table = operator.listed()[name]
    operator.ctl("decoy", "add", name, "--address", *table["addresses"], "--profile",
                 shutil.copy(operator.folder / table["profile"], tmp_path))
    for other in others:
        operator.ctl("decoy", "remove", other)
    with operator.serving("keepalive_timeout 500ms;", tmp_path / "log"):
        assert f"relearned  {name}: its idle timeout" in operator.ctl("decoy", "survey")
        assert f"unchanged  {name}" in operator.ctl("decoy", "survey")
    assert len(operator.listed()[name]["earlier_profiles"]) == 1
    assert not list(operator.folder.glob("surveys/*"))


def test_embedded_hosts_are_unlisted_though_they_are_most_sites(operator: Operator) -> None:
    for host in operator.names[1:]:
        amend(operator, host, embedder="gone.test", pages=["https://gone.test/"], traits="others")
    operator.ctl("decoy", "opt-out", "gone.test")
    operator.ctl("decoy", "survey")
    assert [name for name in operator.names if name in operator.listed()] == operator.names[:1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1452")
def test_a_false_denial_of_a_sites_ipv6_address_takes_none_away(operator: Operator) -> None:
    before = operator.listed()
    operator.resolve(operator.names[0], operator.lab.plan.sites[0].ipv4)
    operator.ctl("decoy", "survey", operator.names[0], *QUICK)
    assert operator.listed() == before


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1454")
def test_a_site_whose_handshake_fills_no_two_windows_passes(operator: Operator) -> None:
    with congestion_control(operator.lab, "cubic", "initcwnd", 100):
        operator.ctl("decoy", "check", operator.names[0], "--address",
                     operator.lab.plan.sites[0].ipv4)
