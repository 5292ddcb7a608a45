"""What a run on several machines adds to the lab's plan and record."""

import json
from collections import Counter
from ipaddress import ip_address, ip_network

import pytest

from bench import crowds
from bench.spread import breakdown, clocks, crash, inventory, pulse
from bench.spread.inventory import Inventory
from bench.spread.load import Load
from bench.spread.losses import Losses
from bench.spread.phases import Phases
from bench.spread.tables import Tables
from lab.backplane import Handoff, Kind, Step
from lab.errors import LabError
from lab.pcap import FlowKey
from lab.plan import Options, Plan
from lab.promises.history import History
from lab.promises.record import Record
from lab.routes import Conditions, route

SECOND = 10**9


def test_a_route_stays_on_the_taps_that_list_its_client() -> None:
    plan = Plan(Options(taps=6, groups=3, clients=24, first_client=250, routes="split"))
    prefixes = {tap.name: list(map(ip_network, plan.prefixes(tap))) for tap in plan.taps}
    for client in plan.clients:
        address = ip_address(client.addresses[0])
        listing = {tap for tap, own in prefixes.items() if any(address in each for each in own)}
        taps = route(plan, Conditions(), client, plan.decoys[0])
        assert {*taps.up, *taps.down} == listing


def test_a_skew_is_taken_out_only_where_it_applied() -> None:
    start, skew = 1_800_000_000 * SECOND, -3 * 3600 * SECOND + 17
    samples = [{"time_ns": start, "skew_ns": 40}, {"time_ns": start + 10 * SECOND, "skew_ns": skew}]
    assert clocks.unskewed(start + SECOND, samples) == start + SECOND
    assert clocks.unskewed(start + 5 * SECOND + skew, samples) == start + 5 * SECOND


def test_a_claim_that_only_a_relay_recorded_is_put_on_the_edges_clock() -> None:
    flow = FlowKey("198.18.0.10", 40000, "198.19.4.10", 443)

    def won(isn: int, time_ns: int) -> Handoff:
        return Handoff(flow, isn, owners={1: Step(time_ns, "tap0", "relay0")})

    at_gates = clocks.on_gates_clocks([won(1, 1000)], [won(1, 940), won(2, 1940)])
    at_edge = clocks.on_edges_clock(at_gates, {"tap0": 7})
    assert [each.owners[1].time_ns for each in at_edge.values()] == [1007, 2007]


def test_the_first_own_that_any_tap_recorded_is_put_on_the_edges_clock() -> None:
    flow = FlowKey("198.18.0.10", 40000, "198.19.4.10", 443)
    at_gate = Handoff(flow, 1, {Kind.OWN: Step(1300, "relay0", "tap0")},
                      {1: Step(1000, "tap0", "relay0")})
    at_up_tap = Handoff(flow, 1, {Kind.OWN: Step(1200, "relay0", "tap1")})
    at_edge = clocks.on_edges_clock(clocks.on_gates_clocks([at_gate, at_up_tap], []),
                                    {"tap0": 7, "tap1": 30})
    assert at_edge[flow, 1].steps[Kind.OWN].time_ns == 1230


def test_crowds_share_no_user_and_each_lies_in_one_route_group() -> None:
    machines = Inventory({f"crowd{index}": "" for index in range(6)},
                         Options(taps=8, groups=4), users=300)
    plan, users = Plan(machines.each_edge), list(map(machines.users_of, machines.crowds))
    groups = [{plan.route_group(crowds.user(each))[0].name for each in own} for own in users]
    assert groups == [{f"tap{index % 4}"} for index in range(6)]
    assert len({crowds.user(each).addresses[0] for own in users for each in own}) == 6 * 300


def test_only_a_loss_on_its_own_way_and_at_its_own_time_excuses_a_flow(tmp_path):
    plan = Plan(Options(taps=1))
    addresses = {"edge0": "10.0.0.1", "tap0": "10.0.0.2", "edge1": "10.0.0.3", "relay0": "10.0.0.4"}
    (tmp_path / "10.0.0.2-1").mkdir()
    for fabric, sender in (("internet", "10.0.0.1"), ("backplane", "10.0.0.4")):
        (tmp_path / "10.0.0.2-1" / f"{fabric}.linksim.log").write_text(json.dumps({
            "from": f"{sender}:7201", "datagrams": 1, "after_ns": SECOND, "before_ns": 2 * SECOND,
        }) + "\n{\"from")
    losses = Losses(addresses, tmp_path)
    history = History(Record(plan, [], {}, {}, {}, {}, [], [], [(0, Conditions())]))

    def harm(edge, **events):
        return losses.explain_harm(edge, {"client_ip": plan.clients[0].ipv4, "events": events,
                                          "decoy_ip": plan.decoys[0].ipv4}, history)

    def gap(at, acknowledged):
        return losses.explain_gap("edge0", {
            "owners": {1: Step(at, "tap0", "relay0")}, "events": {"gap": [at + 1]},
            "handoff_offset": 100, "server_acknowledged": acknowledged})

    assert harm("edge0", missing_up=[SECOND], missing_down=[2 * SECOND])
    assert not harm("edge1", missing_up=[SECOND])
    assert not harm("edge0", missing_up=[SECOND, 3 * SECOND])
    assert not harm("edge0", missing_up=[SECOND] * 16)
    assert not harm("edge0", missing_up=[SECOND], decoy_reset=[SECOND])
    assert not harm("edge0", old_connection=[SECOND])
    assert [gap(SECOND, 100), gap(SECOND, 99), gap(3 * SECOND, 100)] == [True, False, False]


def cells(folder):
    (folder / "inventory").write_text(
        "10.0.0.1 crowd0 tap0\n10.0.0.2 relay0 origin0\n10.0.0.3 relay1\n10.0.0.4 edge0\n")
    return inventory.read(folder / "inventory", Options(), users=8)


def test_a_relay_reaches_the_origin_on_its_own_machine_or_else_a_crowds(tmp_path):
    machines = cells(tmp_path)

    def ways(address):
        tables = Tables(machines, address, Plan(machines.options(address)))
        return {(way["from"], way["to"]) for way in tables.both(Conditions())[0]["routes"]}

    assert {("relay0", "origin"), ("origin", "relay0")} <= ways("10.0.0.2")
    assert ways("10.0.0.3") == {("relay1", "origin@10.0.0.1:7201")}
    assert ("origin", "relay1@10.0.0.3:7201") in ways("10.0.0.1")


def test_the_breakdown_counts_only_the_stretch_that_was_asked_for(tmp_path, capsys):
    machines = cells(tmp_path)
    for address in machines.addresses.values():
        (tmp_path / f"{address}-1").mkdir(exist_ok=True)
        (tmp_path / f"{address}-1" / "samples.jsonl").write_text("".join(json.dumps({
            "time_ns": at * SECOND, "programs": {"relay": busy / 10},
            "states": {"programs": busy, "kernel": 0, "disk": 0, "withheld": 0, "idle": at - busy},
        }) + "\n" for at, busy in ((100, 0), (110, 10), (120, 13), (130, 23))))
    (tmp_path / "10.0.0.1-1" / "abroad.crowd0.log").write_text("".join(json.dumps({
        "kind": kind, "page": 1, "start": start, "seconds": seconds, "bytes": 1, "error": "",
        "marks": [0.5, 0.75],
    }) + "\n" for kind, start, seconds in (("direct", 90, 1), ("page", 100, 9), ("page", 115, 3))))
    breakdown.report(machines, tmp_path, 110, 120)
    said = capsys.readouterr().out
    assert "| All that it names | 0.25; 0.25; 0.25; 0.25 | 2.25; 2.25; 2.25; 2.25 |" in said
    assert "| 1 of relay, origin | 30; 30; 30 |" in said
    assert "ms a page on relay, origin: relay 300\n" in said


def test_stalls_are_told_by_their_length_on_each_nodes_worst_core(tmp_path, capsys):
    stalls = [(0, 111, 30), (1, 112, 5), (1, 113, 95), (1, 120, 400)]
    (tmp_path / "tap0.pulse.log").write_text("".join(json.dumps({
        "core": core, "start_ns": at * SECOND, "end_ns": at * SECOND + ms * 10**6,
    }) + "\n" for core, at, ms in stalls))
    (tmp_path / "relay0.pulse.log").touch()
    pulse.report(tmp_path, 110, 115)
    *_, taps, relays = ([cell.split(";")[0] for cell in line.split(" | ")[1:]]
                        for line in capsys.readouterr().out.strip().splitlines())
    assert taps == ["2.0", "1.9", "1.9", "1.9", "0.0", "0.0"] and relays == ["0.0"] * 6


def paired_cells(folder, cells, relays, users=40):
    (folder / "inventory").write_text("".join([
        *(f"10.0.0.{i + 1} crowd{i} tap{i}\n" for i in range(cells)),
        *(f"10.0.1.{i + 1} relay{i} origin{i}\n" for i in range(relays)), "10.0.2.1 edge0\n"]))
    return inventory.read(folder / "inventory", Options(groups=cells // 2), users, split=0.25)


def test_a_cell_keeps_to_its_own_tap_but_for_its_split_routes(tmp_path):
    machines = paired_cells(tmp_path, cells=14, relays=1, users=400)
    plan, users = Plan(machines.each_edge), machines.users_of("crowd9")
    assert not {*users} & {*machines.users_of("crowd2")}

    def ways(**conditions):
        routes = (machines.route("crowd9", plan, Conditions(**conditions), crowds.user(each), decoy)
                  for each in users for decoy in plan.decoys)
        return Counter((*each.up, *each.down) for each in routes)

    usual = ways()
    assert usual.keys() == {("tap9", "tap9"), ("tap9", "tap2"), ("tap2", "tap9")}
    assert 0.7 < usual["tap9", "tap9"] / usual.total() < 0.8
    assert ways(avoided=["tap9"]).keys() == {("tap2", "tap2")}


def test_a_group_with_too_few_addresses_is_refused(tmp_path):
    with pytest.raises(LabError, match="has addresses for 936 users"):
        paired_cells(tmp_path, cells=128, relays=1, users=500)


def test_a_crash_takes_a_third_of_each_group_and_lets_nothing_out(tmp_path):
    machines = paired_cells(tmp_path, cells=12, relays=18)
    plan = Plan(machines.options("10.0.1.1"))
    assert sorted(plan.relays.index(each) % 6 for each in crash.victims(plan)) == [*range(6)]
    tables = Tables(machines, "10.0.1.1", plan)

    def senders(**conditions):
        return [{way["from"] for way in table["routes"]}
                for table in tables.both(Conditions(**conditions))]

    assert senders() == [{"relay0", "origin"}, {"relay0"}]
    assert senders(unplugged=["relay0"]) == [{"origin"}, set()]


def test_a_reloaded_page_has_failed_and_the_warm_up_does_not_count(tmp_path, capsys):
    folder = tmp_path / "10.0.0.1-1"
    folder.mkdir()
    Load(100, 3, 10, [2, 6], [2], [0], []).save(folder)
    (folder / "abroad.crowd0.log").write_text("".join(json.dumps({
        "kind": kind, "page": 1, "start": start, "seconds": seconds, "bytes": 1, "error": "",
        "tries": tries,
    }) + "\n" for kind, start, seconds, tries in (
        ("direct", 90, 0.5, 1), ("page", 95, 2, 3), ("page", 100.5, 1, 1), ("page", 101, 1, 1),
        ("page", 101.5, 1, 1), ("page", 102, 2, 1), ("page", 102.5, 8, 2))))
    judged = Phases(cells(tmp_path), tmp_path, [])
    judged.print_tables()
    assert "| 1 | 2.0 | 1.5 | 1.0; 2.00 | 8.0; 16.00 | 25.00% | 0 |" in capsys.readouterr().out
    figures = {figure.name: figure.ours for figure in judged.figures()}
    assert figures["failed page loads"] == figures["page loads with no record"] == 1
