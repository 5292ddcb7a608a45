"""The whole device on a network whose name server has a link-local address, as many routers do."""

from lab import device, kernel, network, session
from lab.capture import Recorder
from lab.plan import Options
from lab.runtime import run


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
