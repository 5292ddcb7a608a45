from bench import design_load
from lab.runtime import ROOT


def test_a_small_fleet_loads_every_page_through_an_outage_and_a_surge():
    args = design_load.arguments().parse_args(
        "--seed 1 --groups 1 --taps 3 --relays 3 --rate 3 --phases 2 1 3 1 1 0 --threads 1".split())
    decoys = sorted(ROOT.glob("tests/operator/released/0.3.0/station/profiles/*.profile"))
    seconds = list(design_load.simulate(args, decoys))
    found = design_load.figures(seconds, design_load.spans_of(args.phases), args.rate)
    # So short a run has not filled by its calm second.
    assert {figure.name for figure in found if not figure.met} <= {"calm: pages"}
    assert sum(len(second["loads"]) for second in seconds) == 8 * 3 + 9 * 3
    assert seconds[-1]["outcomes"]["succeeded"] > 0
