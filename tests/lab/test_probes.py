"""A probe draws from a relay a reaction that the decoy's own kernel gives too."""

from collections import Counter, defaultdict

import pytest

from lab import session, station
from lab.pcap import ACK, FIN, SYN, Segment
from lab.plan import Options
from lab.probes import trial
from lab.probes.catalogue import SEGMENT_PROBES
from lab.probes.handshake import HANDSHAKE_PROBES
from lab.probes.puppet import Puppet


def test_probes_draw_the_same_reaction_from_both_classes() -> None:
    probes = [*SEGMENT_PROBES, "forged record"]
    with session.running("probes", Options(relays=1, decoys=("news",), routes="split")) as lab:
        found = trial.run(lab, probes, 25, least=8)
    assert len(found) == len(probes)
    for name, each in found.items():
        assert each.ordinary.most_common(1)[0][0] == each.refracted.most_common(1)[0][0], name
        assert not each.differ(), (name, each)


def test_a_relay_ignores_the_odd_record_that_its_probed_decoy_ignores() -> None:
    options = Options(relays=1, decoys=("app",), routes="split")
    with session.running("odd", options) as lab:
        found = trial.run(lab, ["late ChangeCipherSpec"], 5, wind_down=35)
    reactions = found["late ChangeCipherSpec (app)"]
    for each in (reactions.ordinary, reactions.refracted):
        assert each and not any("FIN" in reaction for reaction in each), each


def test_an_altered_raced_or_replayed_handshake_gets_what_it_gets_without_a_tag() -> None:
    probes = [*HANDSHAKE_PROBES, *["untouched handshake"] * 4]
    options = Options(relays=1, decoys=("news",), routes="split")
    with session.running("handshakes", options) as lab:
        found = trial.run(lab, probes, 12, least=5)
        counted = station.metrics(lab, lab.plan.relays[0])
    compared = [name for name, each in found.items() if each.ordinary and each.refracted]
    assert len(compared) == len(HANDSHAKE_PROBES)
    for name, each in found.items():
        # With an altered hello the client cannot read the answer, and is the first to hang up.
        goes_on = name.startswith(("untouched handshake", "altered hello", "altered session id"))
        expected = "the server went on" if goes_on else "the server hung up"
        for reactions in (each.ordinary, each.refracted):
            assert reactions.keys() <= {expected}, name
    # The relay did see such handshakes, and takes over others.
    for outcome, reason in (("refused", "no_offer"), ("won", "")):
        assert counted[f'refract_relay_handoffs_total{{outcome="{outcome}",reason="{reason}"}}'] > 0


@pytest.mark.parametrize("before, first", [(16384, "client"), (16383, "server"), (9, "server")])
def test_two_bytes_that_a_full_record_left_over_are_no_alert(before, first) -> None:
    def segment(seq, flags, payload=b""):
        return Segment(0, None, False, seq, 1000, flags, len(payload), payload), bytes(86) + payload

    flow = Puppet(*segment(0, SYN), None, None)
    flow.from_server(*segment(0, SYN | ACK))
    said = b"".join(b"\x17\x03\x03" + (size + 17).to_bytes(2) + bytes(size + 17)
                    for size in (1424, before, 2))
    for start in range(0, len(said), 1448):
        flow.from_server(*segment(1 + start, ACK, said[start:start + 1448]))
    flow.from_client(*segment(1, FIN | ACK))
    assert flow.first_to_end == first


def test_a_liking_for_one_decoy_is_no_reaction_to_an_altered_hello() -> None:
    def differing(*seen):
        found = defaultdict(trial.Reactions)
        for decoy, ordinary, refracted in seen:
            reactions = found[trial.comparison("altered hello", decoy)]
            reactions.ordinary += ordinary
            reactions.refracted += refracted
        return [name for name, each in found.items() if each.differ()]

    app = ("app", Counter(hung_up=26), Counter(hung_up=83))
    assert not differing(app, ("news", Counter(went_on=58), Counter(went_on=28)))
    assert differing(app, ("news", Counter(went_on=58), Counter(hung_up=28))) == [
        "altered hello (news)"]
