"""Plays made-up days to Prometheus's own engine, and sees which of the shipped alerts fire."""

import json
import subprocess

import pytest

from lab.runtime import ROOT

WON = 'refract_relay_handoffs_total{outcome="won"}'
FOLLOWED, TAKEN = (f'refract_relay_decoy_{what}_total{{decoy="news"}}'
                   for what in ("followed", "won"))
SHED = 'refract_tap_shed_total{reason="%s"}'
ON = 'refract_tap_processor_packets_total{processor="%d", from="%s"}'
FAST = "0+6000000x420"
SETTINGS = 'refract_settings_info{node="%s", fleet="%s", state="%s"}'
BUILD = 'refract_build_info{instance="%s", version="%s"}'
# Each has a sample about once a minute for seven hours, of which the last half hour may differ.
# As with real scrapes, samples do not fall on the ends of a rule's window.
STEADY, ENDS = "0+600x420", "0+600x390 234000x30"
SOUND = {WON: STEADY, FOLLOWED: STEADY, TAKEN: STEADY, "refract_tap_hellos_total": STEADY,
         "refract_relay_tunnels": "100x420", "refract_stopped": "0x420",
         BUILD % ("a", "0.6.0"): "1x420", 'refract_ready{instance="a"}': "1x420",
         SETTINGS % ("a", "1", "1"): "1x420", SETTINGS % ("keyless", "1", ""): "1x420"}
NOBODY = {WON: ENDS, FOLLOWED: ENDS, TAKEN: ENDS}
HANDOFFS = 'refract_relay_handoffs_total{outcome="%s", reason="%s"}'
# The relays restart twice, and their counts begin anew.
RESTARTS = "0+600x199 _x2 0+600x202 stale 0+600x15"
ENDS_AND_RESTARTS = "0+600x390 234000x14 _x2 0x14"


def claims(*counts):
    return {f'refract_relay_claim_seconds_bucket{{le="{bound}"}}': f"0+{count}x420"
            for bound, count in zip(("0.003", "0.004", "0.005", "+Inf"), counts)}


@pytest.mark.parametrize("changes, alerts", [
    ({}, []),
    (dict.fromkeys(NOBODY, RESTARTS), []),
    (dict.fromkeys(NOBODY, ENDS_AND_RESTARTS), ["HandoffsFall", "DecoyIsAbandoned"]),
    ({HANDOFFS % ("refused", "fleet_differs"): STEADY}, ["FleetFilesDiffer"]),
    ({HANDOFFS % ("refused", "fleet_differs"): "0x412 5x8"}, []),
    ({HANDOFFS % ("refused", "no_gate"): STEADY}, ["FlowsMissTheTaps"]),
    ({HANDOFFS % ("lost", "gate_silent"): STEADY}, ["ClaimsLose"]),
    (claims(0, 100, 100, 100), []),
    (claims(0, 90, 100, 100), ["ClaimsSlow"]),
    ({'up{job="refract"}': "1x410 0x10"}, ["NodeDown"]),
    ({'refract_ready{instance="a"}': "1x410 0x10"}, ["NodeNotReady"]),
    ({"refract_tap_relays_up": "1x410 0x10"}, ["TapHearsNoRelay"]),
    ({"refract_relay_tap_narrow": "0x410 1x10"}, ["BackplaneTooNarrow"]),
    ({SHED % "table_full": STEADY}, ["TapIsFull"]),
    ({"refract_tap_link_drops_total": STEADY}, ["TapLosesFrames"]),
    ({"refract_relay_load": "0.9x420"}, ["RelayNearCapacity"]),
    ({"refract_relay_decoy_learned_seconds": "-4000000x420"}, ["ProfilesOld"]),
    (NOBODY, ["HandoffsFall", "DecoyIsAbandoned"]),
    ({"refract_relay_tunnels": "100x410 20x10"}, ["UsersFall"]),
    ({TAKEN: "0+100x420"}, ["DecoyLosesFlows"]),
    ({SETTINGS % ("b", "0", "1"): "1x420"}, ["NodesDiffer"]),
    ({SETTINGS % ("b", "1", "0"): "1x420"}, ["NodesDiffer"]),
    ({BUILD % ("b", "0.7.0"): "1x420"}, ["VersionsDiffer"]),
    ({'refract_ready{instance="older"}': "1x420"}, ["VersionsDiffer"]),
    (NOBODY | {"refract_stopped": "0x390 1x30", SHED % "withheld": STEADY}, ["Stopped"]),
    ({SHED % "too_old": STEADY}, ["TapShedsHellos"]),
    ({ON % (0, "link"): FAST, ON % (1, "relays"): FAST, ON % (1, "link"): STEADY}, []),
    ({ON % (0, "link"): FAST, ON % (0, "relays"): FAST}, ["TapSharesProcessors"]),
    ({'refract_relay_tap_silent{tap="a"}': "1x420"}, ["TapSilent"]),
    ({'refract_relay_tap_silent{tap="a"}': "1x420", 'refract_warden_stands_in{tap="a"}': "1x420",
      'refract_warden_link{tap="a", state="closed"}': "1x420"}, ["LinkHeldClosed"]),
    ({'refract_warden_link{tap="a", state="taken_back"}': "1x420"}, ["LinkTakenBack"]),
    ({'refract_warden_take_backs_total{tap="a"}': "0x410 1x10"}, ["LinkTakenBack"]),
    ({'refract_warden_take_backs_total{tap="a"}': "0x10 1x410"}, []),
])
def test_each_trouble_fires_its_own_alerts_and_no_other(tmp_path, changes, alerts):
    play(tmp_path, SOUND | changes, "7h7m", alerts)


def test_handoffs_that_stay_away_for_over_a_day_still_fire(tmp_path):
    play(tmp_path, {WON: "0+600x60 36000x1600"}, "28h", ["HandoffsFall"])


def test_a_relay_reports_what_the_rules_need_before_its_first_flow(ctl):
    page = ctl.page("relay0", "metrics")
    assert 'claim_seconds_bucket{le="0.004' in page
    assert 'decoy_followed_total{decoy="news.example"} 0' in page


def play(tmp_path, samples, until, alerts):
    check = {"expr": 'count by (alertname) (ALERTS{alertstate="firing"})', "eval_time": until,
             "exp_samples": [{"labels": f'{{alertname="Refract{name}"}}', "value": 1}
                             for name in alerts]}
    series = [{"series": name, "values": values} for name, values in samples.items()]
    (tmp_path / "day.yml").write_text(json.dumps({
        "rule_files": [str(ROOT / "packaging/alerts.yml")],
        "tests": [{"interval": "61s", "input_series": series, "promql_expr_test": [check]}]}))
    done = subprocess.run(["promtool", "test", "rules", tmp_path / "day.yml"], text=True,
                          capture_output=True)
    assert done.returncode == 0, done.stdout + done.stderr
