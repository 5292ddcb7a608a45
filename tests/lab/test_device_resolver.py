"""The whole device resolves names on a full disk, and for queries that are bound to a link."""

import socket

from lab import device, fleet, kernel, network, session
from lab.capture import Recorder
from lab.plan import Options
from lab.runtime import run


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


def ask_by_link(lab, host, by_tcp):
    """As ConnMan does."""
    query = b"id\1\0\0\1" + bytes(6) + b"\7blocked\7example\0\0\1\0\1"
    with lab.inside(host):
        service = socket.socket(type=socket.SOCK_STREAM if by_tcp else socket.SOCK_DGRAM)
    with service:
        service.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"eth0")
        service.settimeout(30)
        service.connect((lab.plan.censor.ipv4, 53))
        service.send(len(query).to_bytes(2) * by_tcp + query)
        return socket.inet_ntoa(service.recv(512)[-4:])


def test_a_query_that_is_bound_to_its_link_is_answered():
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
            assert ask_by_link(lab, host, way == "+tcp") == made_up.strip()
            lab.output(host, "nft flush ruleset".split())
        wire.stop()
        assert run(["tcpdump", "-nr", wire.path, "port 53"]) == ""


def test_a_direct_name_with_no_dot_is_found_behind_a_dns_service(monkeypatch):
    dnsmasq = ["dnsmasq", "--keep-in-foreground", "--conf-file=/dev/null", "--pid-file",
               "--no-resolv", "--no-hosts"]
    with session.running("short-name", Options(taps=1, relays=1, clients=1)) as lab, \
            device.folder() as home:
        host, router = lab.plan.clients[0], lab.plan.censor.ipv4
        device.remove_proxy(lab, host)
        lab.spawn("censor", "dns", [*dnsmasq, "--local=/#/", f"--host-record=printer.lan,{router}"])
        lab.spawn(host, "dns", [*dnsmasq, "--user=daemon", f"--server={router}",
                                "--listen-address=127.0.0.1", "--bind-interfaces"])
        (network.ETC / lab.namespace(host) / "resolv.conf").write_text(
            "nameserver 127.0.0.1\nsearch office.example lan\n")
        lab.wait_for(host, "dns", lambda: lab.run(host, ["getent", "ahostsv4", "printer"],
                                                  capture_output=True).returncode == 0)
        # As libpam-tmpdir leaves it, the client's account cannot enter root's.
        (home / "private").mkdir(0o700)
        monkeypatch.setenv("TMPDIR", str(home / "private"))
        device.start(lab, host, home, "device", "--direct", "printer", "--direct", router)
        with lab.inside("censor"):
            printer = socket.create_server(("", 8000))
        with printer:
            assert lab.run(host, ["nc", "-zx", "127.0.0.1:1081", "printer", 8000]).returncode == 0
