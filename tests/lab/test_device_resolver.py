"""The whole device resolves names on a full disk, and for a router's link-local name server."""

import pytest

from lab import device, fleet, kernel, network, session
from lab.capture import Recorder
from lab.plan import Options
from lab.runtime import run


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2027: it has no spare")
def test_the_device_resolves_a_name_on_a_full_disk():
    with session.running("full-disk", Options(taps=1, relays=1, clients=1)) as lab, \
            device.folder() as home:
        host, state = lab.plan.clients[0], home / "state"
        device.remove_proxy(lab, host)
        state.mkdir()
        client = fleet.client(lab)
        run(["cp", client[0], home])
        pid = lab.spawn(host, "device", [
            "unshare", "--mount", "sh", "-ec", 'mount -t tmpfs -o size=4m none $0; exec "$@"',
            state, "env", "REFRACT_ACCOUNT=nobody", f"REFRACT_STATE={state}",
            f"REFRACT_CLIENT={home}/refract-client", device.SCRIPT, "up", *client[1:]])
        lab.wait_for(host, "device", lambda: "connected" in lab.log(host, "device").read_text())
        run(["sh", "-c", f"! head -c 5M /dev/zero >/proc/{pid}/root{state}/filler"])
        assert lab.output(host, ["dig", "+short", "blocked.example"]).startswith("24")


def test_a_query_to_a_link_local_name_server_is_answered():
    kernel.need_packet_copies()
    with session.running("link-local", Options(taps=1, relays=1, clients=1)) as lab, \
            device.folder() as home:
        host, dig = lab.plan.clients[0], ["dig", "+short", "blocked.example"]
        device.remove_proxy(lab, host)
        lab.output(host, "ip address add fe80::2/64 dev eth0 nodad".split())
        device.start(lab, host, home, "device")
        made_up = lab.output(host, dig)
        wire = Recorder(lab, host, home / "wire.pcap", 128)
        (network.ETC / lab.namespace(host) / "resolv.conf").write_text("nameserver fe80::53%eth0\n")
        assert lab.output(host, "getent hosts other.example".split()).startswith("24")
        for way in ("+notcp", "+tcp"):
            assert lab.output(host, [*dig, way, "@fe80::53%eth0"]) == made_up
            lab.output(host, "nft flush ruleset".split())
        wire.stop()
        assert run(["tcpdump", "-nr", wire.path, "port 53"]) == ""
