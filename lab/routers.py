"""The two BIRD routers of a lab that is `routed`, with every tap on a link between them.

    censor ~ [west] ==tap0== [east] ~ decoys
                    ==tap1==

Each link has BGP and BFD for both address families, and the routers share traffic over all links
that work. East is the carrier's router, and the only one that takes orders.
"""

import json
import tempfile
from pathlib import Path

from lab import hook, network, route_lookup
from lab.network import UPLINK
from lab.plan import EAST, WEST, Host
from lab.routes import Conditions, pair_name
from lab.runtime import CACHE, Lab, in_parallel, locked, run, wait_until

JOB = "bird"
FAMILIES = (4, 6)
# What lies behind each router, by address family.
PREFIXES = {WEST: {4: "198.18.0.0/16", 6: "2001:db8:1::/48"},
            EAST: {4: "198.19.0.0/18", 6: "2001:db8:2::/48"}}
_NUMBERS = {WEST: 1, EAST: 2}
# A link is chosen by a packet's addresses, so that the route of each client to each decoy can be
# looked up and recorded. With the protocol in one hash, the two routers choose independently.
_BY_ADDRESSES, _WITH_PROTOCOL = 0b011, 0b111
_CUSTOM_HASH = 3
# In an untidy lab, a protocol that any `configure` would start again.
_SHUT = "by_hand"


def program(name: str) -> Path:
    """The package is only unpacked, since installing it would start a router on this machine."""
    unpacked = CACHE / "bird2"
    with locked(CACHE / "bird2.lock"):
        if not unpacked.exists():
            with tempfile.TemporaryDirectory(dir=CACHE) as folder:
                run(["env", "--chdir", folder, "sh", "-ec",
                     "apt-get download bird2; dpkg -x bird2_*.deb root"])
                Path(folder, "root").rename(unpacked)
    return unpacked / "usr" / "sbin" / name


def _config_file(lab: Lab, router: Host) -> Path:
    return lab.dir / f"{router.name}.conf"


def _socket(lab: Lab, router: Host) -> Path:
    return lab.dir / f"{router.name}.sock"


def _ask(lab: Lab, router: Host, command: str) -> str:
    return lab.output(router, [program("birdc"), "-s", _socket(lab, router), command])


def _address(router: Host, link: int, family: int) -> str:
    if family == 4:
        return f"198.19.{64 + link // 64}.{4 * (link % 64) + _NUMBERS[router]}"
    return f"2001:db8:3:{link:x}::{_NUMBERS[router]}"


def _session(lab: Lab, router: Host, name: str, ends: list[str], channel: str) -> str:
    peer = EAST if router == WEST else WEST
    bfd = ("graceful; graceful restart on; graceful restart time 1; long lived graceful restart on"
           if lab.plan.options.untidy else "on")
    return (f"protocol bgp {name} {{ local {ends[0]} as {65000 + _NUMBERS[router]};"
            f" neighbor {ends[1]} as {65000 + _NUMBERS[peer]}; bfd {bfd};"
            f" connect delay time 1; connect retry time 1; error wait time 1, 1; {channel}; }}")


def _config(lab: Lab, router: Host, closed: list[str]) -> str:
    peer = EAST if router == WEST else WEST
    lines = [f"router id {_address(router, 0, 4)};", "log stderr all;",
             "protocol device { scan time 1; }",
             f'protocol bfd {{ interface "tap*" {{ interval {lab.plan.options.bfd_ms} ms;'
             " multiplier 3; }; }"]
    is_hooked, is_untidy = router == EAST and bool(lab.plan.wardens), lab.plan.options.untidy
    lines += [f'include "{hook.include_file(lab)}";'] * is_hooked
    for family in FAMILIES:
        lines += [f"protocol static {{ ipv{family}; route {PREFIXES[router][family]} blackhole; }}",
                  f"protocol kernel {{ merge paths on; ipv{family}"
                  f' {{ export where source = RTS_BGP || proto = "{_SHUT}"; }}; }}']
        for link, tap in enumerate(lab.plan.taps):
            policy = ("import none; export none;" if tap.name in closed else
                      f"import filter refract_{tap.name}_import;"
                      f" export filter refract_{tap.name}_export;" if is_hooked else
                      "import all; export where source = RTS_STATIC;")
            lines.append(_session(lab, router, f"{tap.name}_{family}",
                                  [_address(each, link, family) for each in (router, peer)],
                                  f"ipv{family} {{ {policy} }}"))
            if is_untidy and family == 6:
                policy = "import none; export none;" if router == WEST else policy
                lines.append(_session(
                    lab, router, f"{tap.name}_empty",
                    [f"fe80::{_NUMBERS[router]}", f"fe80::{_NUMBERS[peer]}%{tap.name}"],
                    f"ipv6 {{ {policy} }}"))
    if is_untidy and router == EAST:
        lines.append(f"protocol static {_SHUT} {{ check link on; ipv4;"
                     f" route {PREFIXES[WEST][4]} via {_address(WEST, 0, 4)}; }}")
    return "\n".join(lines) + "\n"


def _load(lab: Lab, router: Host, text: str) -> None:
    _config_file(lab, router).write_text(text)
    _ask(lab, router, "configure")
    if lab.plan.options.untidy and router == EAST:
        _ask(lab, router, f"disable {_SHUT}")


def set_announcing(lab: Lab, tap: Host, does: bool) -> None:
    """Whether west has routes over that link. Its sessions stay up."""
    _load(lab, WEST, _config(lab, WEST, [] if does else [tap.name]))


def _set_hash(lab: Lab, router: Host, reroutes: int) -> None:
    fields = _WITH_PROTOCOL if (_NUMBERS[router] + reroutes) % 2 else _BY_ADDRESSES
    with lab.inside(router):
        for family in FAMILIES:
            settings = Path(f"/proc/sys/net/ipv{family}")
            (settings / "fib_multipath_hash_policy").write_text(str(_CUSTOM_HASH))
            (settings / "fib_multipath_hash_fields").write_text(str(fields))


def _start(lab: Lab, router: Host) -> None:
    commands = [f"route add {prefix} dev {UPLINK}" for prefix in PREFIXES[router].values()]
    for link, tap in enumerate(lab.plan.taps):
        commands += [f"address add {_address(router, link, 4)}/30 dev {tap.name}",
                     f"address add {_address(router, link, 6)}/64 dev {tap.name}"]
        if lab.plan.options.untidy:
            commands.append(f"address add fe80::{_NUMBERS[router]}/64 dev {tap.name}")
    sysctls = {"ipv6.conf.all.disable_ipv6": 0, "ipv6.conf.all.keep_addr_on_down": 1,
               "ipv4.conf.all.ignore_routes_with_linkdown": 1,
               "ipv6.conf.all.ignore_routes_with_linkdown": 1}
    sysctls = {f"ipv6.conf.{tap.name}.accept_dad": 0 for tap in lab.plan.taps} | sysctls
    network.set_up(lab, router.name, sysctls, commands,
                   [f"ethtool -K {tap.name} tx off" for tap in lab.plan.taps])
    route_lookup.prepare(lab, router)
    _config_file(lab, router).write_text(_config(lab, router, []))
    if router == EAST and lab.plan.wardens:
        hook.prepare(lab, _socket(lab, router))
    launch(lab, router)


def launch(lab: Lab, router: Host) -> None:
    _socket(lab, router).unlink(missing_ok=True)
    # A router that waits for a core takes its links for dead.
    lab.spawn(router, JOB, ["nice", "-n", -10, program("bird"), "-f",
                            "-c", _config_file(lab, router), "-s", _socket(lab, router)])
    lab.wait_for(router, JOB, _socket(lab, router).exists)


def start(lab: Lab) -> None:
    in_parallel(lambda router: _start(lab, router), lab.plan.routers)


def _ip(lab: Lab, router: Host, *words: str) -> list[str]:
    return ["ip", "-netns", lab.namespace(router), "-json", *words]


def links_in_use(lab: Lab) -> list[set[str]]:
    """The taps in each forwarding table: one set for each router and address family."""
    # The hook's unreachable routes cross no link.
    words = "route show proto bird type unicast".split()
    tables = (json.loads(run(_ip(lab, router, f"-{family}", *words)))
              for router in lab.plan.routers for family in FAMILIES)
    return [{hop["dev"] for entry in table for hop in entry.get("nexthops", [entry])}
            for table in tables]


def wait_for_links(lab: Lab, taps: list[Host], seconds: float = 60) -> None:
    """Until those carry traffic, and BFD would notice their failure."""
    names = {tap.name for tap in taps}

    def is_watched(router: Host) -> bool:
        rows = map(str.split, _ask(lab, router, "show bfd sessions").splitlines())
        up = [row[1] for row in rows if row[2:3] == ["Up"]]
        return all(up.count(name) == len(hook.sessions(lab, name)) for name in names)

    wait_until(lambda: all(names <= used for used in links_in_use(lab))
               and all(map(is_watched, lab.plan.routers)), "routes over the taps", seconds)


def set_sessions(lab: Lab, tap: Host, are_up: bool) -> None:
    """West starts or ends those of one link. Returns once east has seen that."""
    names = f'"{tap.name}_*"'
    _ask(lab, WEST, f"{'enable' if are_up else 'disable'} {names}")
    wait_until(lambda: _ask(lab, EAST, f"show protocols {names}").count("Established")
               == are_up * len(hook.sessions(lab, tap.name)), f"the sessions over {tap.name}", 60)


def obey(lab: Lab, conditions: Conditions) -> None:
    """Returns once no route crosses a tap that is to be avoided."""
    for router in lab.plan.routers:
        _set_hash(lab, router, conditions.reroutes)
    file, text = _config_file(lab, EAST), _config(lab, EAST, conditions.avoided)
    if text != file.read_text():
        _load(lab, EAST, text)
        wait_until(lambda: not any(used & {*conditions.avoided} for used in links_in_use(lab)),
                   "routes to leave the taps")


def look_up(lab: Lab, before: dict[str, list[str]]) -> dict[str, list[str]]:
    """`Conditions.chosen`. Without a route packets are lost, and pass no tap by, so the last one
    stands: a judge must not take an outage for an untapped route."""
    ends = {pair_name(client, site): (client.addresses[0], site.ipv4 if client.ipv4 else site.ipv6)
            for client in lab.plan.clients for site in lab.plan.sites}
    up = route_lookup.links_for(lab, WEST, ends.values())
    down = route_lookup.links_for(lab, EAST, ((far, near) for near, far in ends.values()))
    return {name: [up.get((near, far), last[0]), down.get((far, near), last[1])]
            for name, (near, far) in ends.items() for last in [before.get(name, ["", ""])]}


def pass_mark_on(lab: Lab, mark: str) -> None:
    """A frame whose source address is `mark` keeps it, and frames to that address are taken."""
    ports = [UPLINK, *(tap.name for tap in lab.plan.taps)]
    hook = f"devices = {{ {', '.join(ports)} }} priority filter"
    rules = f"""table netdev marks {{
        chain received {{
            type filter hook ingress {hook}
            ether saddr {mark} meta mark set 1
            ether daddr {mark} meta pkttype set host
        }}
        chain sent {{
            type filter hook egress {hook}
            meta mark 1 ether saddr set {mark}
        }}
    }}"""
    for router in lab.plan.routers:
        lab.output(router, ["nft", "-f", "-"], rules + "\n")
