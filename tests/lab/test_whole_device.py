"""Programs with no proxy setting, through refract-device and a real station."""

import os
import resource
import select
import shutil
import signal
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

import pytest
from test_datagrams import carry
from test_proxy import LEAKY_PAGE
from test_stream_ends import Story, read

from lab import device, faults, fleet, network, session
from lab.capture import Recorder
from lab.datagrams import Plain, Proxied
from lab.device import SCRIPT, remove_proxy, start
from lab.plan import Options
from lab.runtime import run, wait_until

PAGE = "https://www.blocked.example/"
PATIENCE = 60
# The other readers take over half a minute.
QUICK = ("at once", "slowly")
COULD_NOT_CONNECT = 7


@pytest.fixture(scope="module")
def lab():
    with session.running("whole", Options(taps=1, relays=1, clients=8)) as running:
        yield running


@pytest.fixture
def folder():
    with device.folder() as path:
        yield path


def await_end(lab, host, job):
    wait_until(lambda: lab.pid(host, job) is None, "the client's end")
    lab.forget(host, job)


def settings_of(lab, host):
    """But for what keeps the device's addresses off the link after `down`."""
    return lab.output(host, ["sh", "-ec", """
        nft -s list ruleset; ip -br link; ip route show table all
        (ip -4 rule; ip -6 rule) | grep -v '^7[78]:.*unreachable'"""])


def flows_to_decoys(lab):
    """As a filter for tcpdump."""
    decoys = " or ".join(f"host {each}" for decoy in lab.plan.decoys for each in decoy.addresses)
    return f"(tcp port 443 and ({decoys}))"


def connect(lab, host, address, site="origin"):
    """A program's socket and its destination's."""
    with lab.inside(site):
        listener = socket.create_server(("", 8000))
    with listener, lab.inside(host):
        program = socket.create_connection((address, 8000), PATIENCE)
        listener.settimeout(PATIENCE)
        destination = listener.accept()[0]
    destination.settimeout(PATIENCE)
    return program, destination


def exchange_datagrams(lab, host, address, seen_as, site="origin"):
    with lab.inside(host):
        program = socket.socket(socket.AF_INET6 if ":" in address else socket.AF_INET,
                                socket.SOCK_DGRAM)
    with program, closing(Plain(lab, site)) as peer:
        def arrives(send, receiver):
            send()
            return select.select([receiver], [], [], 1)[0]

        program.connect((address, peer.port))
        wait_until(lambda: arrives(lambda: program.send(b"?" * 999), peer.socket), "a datagram")
        payload, source = peer.receive()
        assert payload == b"?" * 999 and source[0] in seen_as.addresses
        wait_until(lambda: arrives(lambda: peer.send(b"!" * 999, source), program), "its answer")
        assert program.recv(2000) == b"!" * 999


@pytest.mark.parametrize("index", [0, 3], ids=["ipv4", "ipv6"])
def test_programs_work_and_only_flows_to_decoys_leave(lab, folder, index):
    host, origin = lab.plan.clients[index], lab.plan.origin

    def curl(*words, seconds=30):
        return lab.run(host, ["curl", "-fsS", "-m", seconds, *words],
                       capture_output=True, text=True)

    def at(address):
        return "--connect-to", f"::[{address}]:" if ":" in address else f"::{address}:", PAGE

    remove_proxy(lab, host)
    (network.ETC / lab.namespace(host) / "hosts").write_text("127.0.0.1 localhost\n")
    # Late packets of the proxy's flows would draw resets, which the filter drops and counts.
    lab.output(host, ["sh", "-ec", """
        echo 10000 29999 >/proc/sys/net/ipv4/ip_local_port_range
        nft 'table inet former { chain input { type filter hook input priority 0
             iifname eth0 tcp dport >= 30000 drop; }; }'"""])
    before = settings_of(lab, host)
    client = start(lab, host, folder, "first")
    wire = Recorder(lab, host, folder / "wire.pcap", 128)

    assert "Courier" in curl(PAGE).stdout
    kept = lab.output(host, ["dig", "+short", "www.blocked.example"]).strip()
    assert lab.output(host, ["dig", "+short", "+tcp", "www.blocked.example"]).strip() == kept
    for address in (kept, *origin.addresses):
        assert "Courier" in curl(*at(address)).stdout
        exchange_datagrams(lab, host, address, lab.plan.relays[0])
    digest = ["sh", "-c", f"curl -fsS -m 60 {PAGE}bytes/1000000/a | sha256sum"]
    assert lab.output(host, digest) == lab.output("abroad", digest)
    assert curl("http://www.blocked.example:8999/").returncode == COULD_NOT_CONNECT
    (folder / "page.html").write_text(LEAKY_PAGE.replace("ORIGIN", origin.ipv4))
    for url, mark in (((folder / "page.html").as_uri(), "iframe"), (PAGE, "Courier")):
        assert mark in lab.output(host, [
            "timeout", 90, "chromium", "--headless", "--no-sandbox", "--disable-gpu",
            "--disable-background-networking", "--disable-component-update", "--dump-dom",
            f"--user-data-dir={folder / mark}", "--ignore-certificate-errors", url])
    assert "Courier" in lab.output(host, [
        "env", "NODE_TLS_REJECT_UNAUTHORIZED=0", "node", "-e",
        f"fetch('{PAGE}').then(answer => answer.text()).then(console.log)"])
    real = origin.ipv4 if host.ipv4 else origin.ipv6
    for way in ("eth0", host.addresses[0]):
        assert curl("--interface", way, *at(real), seconds=1).returncode != 0

    program, destination = connect(lab, host, kept)
    with program, destination:
        os.kill(client, signal.SIGKILL)
        assert read(program) == (b"", "error")
    await_end(lab, host, "first")
    for words in ([PAGE], at(real)):
        assert curl(*words, seconds=0.5).returncode != 0
    start(lab, host, folder, "second")
    assert "Courier" in curl(PAGE).stdout
    assert curl(*at(kept)).returncode == COULD_NOT_CONNECT

    wire.stop()
    # The last packets of the killed client's flows had no owner, and must still have left.
    leaving = lab.output(host, "nft list chain inet refract_device leaving".split())
    assert "l4proto tcp counter packets 0 " in leaving
    lab.output(host, [SCRIPT, "down"])
    await_end(lab, host, "second")
    assert settings_of(lab, host) == before
    flows = flows_to_decoys(lab)
    assert run(["tcpdump", "-nr", wire.path, flows])
    assert run(["tcpdump", "-nr", wire.path, f"not {flows}"]) == ""


def test_rules_send_only_their_sites_direct_and_streams_end_as_on_plain_tcp(lab, folder):
    host, origin, relay = lab.plan.clients[1], lab.plan.origin, lab.plan.relays[0]
    site, abroad = lab.plan.decoys[0], lab.plan.hosts["abroad"]
    remove_proxy(lab, host)
    (network.ETC / lab.namespace(host) / "hosts").write_text(
        f"{site.ipv4} www.bank.example\n127.0.0.1 localhost inner.bank.example\n")
    (folder / "rules").write_text("# Mine\nbank.example\n")
    earlier = connect(lab, host, site.ipv4, site)
    printer = "192.168.7.7"
    lab.output(host, ["sh", "-ec", f"""
        ip link add lan up type veth peer lan netns {lab.namespace(abroad)}
        ip route add {printer} dev lan src {host.ipv4}"""])
    lab.output(abroad, ["sh", "-ec", f"ip link set lan up; ip address add {printer} dev lan; "
                                     f"ip route add {host.ipv4} dev lan"])
    start(lab, host, folder, "ruled", "--direct-file", folder / "rules", "--direct", printer,
          "--direct", f"{site.ipv4}/32", "--listen", "127.0.0.1:1080")
    with earlier[0], earlier[1]:
        earlier[0].send(b"secret")
        assert read(earlier[0]) == (b"", "error")
        assert not select.select([earlier[1]], [], [], 0)[0]

    for name in ("www.bank.example", site.ipv4):
        with closing(Proxied(lab, host, 1081)) as program, closing(Plain(lab, site)) as peer, \
                closing(Proxied(lab, host)) as page:
            page.send(b"stray", (name, peer.port))
            source = carry(program, b"?", (name, peer.port), peer)
            assert source[0] == host.ipv4
            assert carry(peer, b"!", source, program) == (name, peer.port)
    bank = lab.output(host, ["dig", "+short", "www.bank.example"]).strip()
    with lab.inside(abroad):
        spooler = socket.create_server(("", 8000))
    for closed in ((bank, 443), (site.ipv4, 443), (printer, 8000)):
        with lab.inside(host), pytest.raises(ConnectionRefusedError):
            socket.create_connection(closed, PATIENCE)
    with spooler:
        assert lab.run(host, ["nc", "-zx", "127.0.0.1:1081", printer, 8000]).returncode == 0
    assert [lab.run(host, ["nc", "-zx", "127.0.0.1:1081", f"{name}.bank.example", port]).returncode
            for name, port in (("www", 443), ("www", 8999), ("inner", 1080))] == [0, 1, 1]

    stories = [story for story in map(Story.draw, range(64)) if story.stayer_reads in QUICK]
    with ThreadPoolExecutor(6 * len(stories)) as pool:
        def play(story, seen_as, *way):
            program, destination = connect(lab, *way)
            assert destination.getpeername()[0] == seen_as.ipv4
            leaver, stayer = (program, destination)[::1 if story.program_leaves else -1]
            return pool.submit(story.leave, leaver), pool.submit(story.stay, stayer)

        plays = [(play(story, abroad, abroad, origin.ipv4), play(story, relay, host, origin.ipv4))
                 for story in stories]
    lab.stop(host, "ruled")
    for story, ways in zip(stories, plays):
        plain, tunnelled = ([part.result() for part in way] for way in ways)
        assert tunnelled == plain, story


def test_a_program_that_only_reads_gets_an_error_when_the_script_is_killed_too(lab, folder):
    host = lab.plan.clients[4]
    remove_proxy(lab, host)
    start(lab, host, folder, "doomed")
    program, destination = connect(lab, host, lab.plan.origin.ipv4)
    with program, destination:
        os.killpg(lab.pid(host, "doomed"), signal.SIGKILL)
        with pytest.raises(ConnectionError):
            program.recv(1)
    await_end(lab, host, "doomed")


def test_the_block_outlives_a_reload_of_the_firewall_and_a_new_gateway_is_no_device(lab):
    host = lab.plan.clients[5]
    remove_proxy(lab, host)
    lab.output(host, ["env", "REFRACT_ACCOUNT=nobody", SCRIPT, "block"])
    lab.output(host, ["sh", "-ec", "nft flush ruleset; ip address add fe80::2/64 dev eth0 nodad; "
                                   "ip address add 192.0.2.2/24 dev eth0; "
                                   "ip route replace default via 192.0.2.1"])
    assert "dev eth0" in lab.output(host, "ip route show default".split())

    def ask_a_link_local_server():
        with lab.inside(host), socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as program:
            program.sendto(b"?", ("fe80::53", 853, 0, socket.if_nametoindex("eth0")))

    with pytest.raises(PermissionError):
        ask_a_link_local_server()
    lab.output(host, [SCRIPT, "down"])
    ask_a_link_local_server()


def test_the_device_holds_as_many_connections_as_it_should_and_refuses_the_next(lab, folder):
    host, site = lab.plan.clients[6], (lab.plan.origin.ipv4, 8002)
    resource.setrlimit(resource.RLIMIT_NOFILE, [
        max(limit, 8192) for limit in resource.getrlimit(resource.RLIMIT_NOFILE)])
    remove_proxy(lab, host)
    start(lab, host, folder, "crowded")
    with ExitStack() as held, ThreadPoolExecutor(256) as pool:
        def dial(_):
            with lab.inside(host):
                return held.enter_context(socket.create_connection(site, PATIENCE))

        with lab.inside("origin"):
            held.enter_context(socket.create_server(site, backlog=4096))
        assert len(list(pool.map(dial, range(2048)))) == 2048
        with pytest.raises(ConnectionRefusedError):
            dial(None)
    lab.stop(host, "crowded")


def test_a_lost_relay_resets_more_connections_than_the_devices_queue_holds(lab, folder):
    host, site = lab.plan.clients[7], (lab.plan.origin.ipv4, 8003)
    remove_proxy(lab, host)
    start(lab, host, folder, "queued")
    with ExitStack() as held:
        with lab.inside("origin"):
            listener = held.enter_context(socket.create_server(site))
        listener.settimeout(PATIENCE)
        programs = []
        for _ in range(40):
            with lab.inside(host):
                programs.append(held.enter_context(socket.create_connection(site, PATIENCE)))
            held.enter_context(listener.accept()[0]).send(b"!")
            assert programs[-1].recv(1) == b"!"
        lab.output(host, "ip link set refract0 txqueuelen 16".split())
        faults.kill(lab, lab.plan.relays[0])
        faults.restart(lab, lab.plan.relays[0])
        for program in programs:
            with pytest.raises(ConnectionResetError):
                program.recv(1)
    lab.stop(host, "queued")


def test_an_unprivileged_client_is_sent_its_device(lab, folder):
    host = lab.plan.clients[2]
    remove_proxy(lab, host)
    program, bundle, *words = fleet.client(lab)
    copies = [shutil.copy(each, folder) for each in (program, bundle)]
    lab.output(host, ["env", "REFRACT_ACCOUNT=nobody", SCRIPT, "block"])
    with socket.create_server(str(folder / "parent"), family=socket.AF_UNIX) as parent:
        for each in (folder, folder / "parent", *copies):
            shutil.chown(each, "nobody")
        lab.spawn(host, "child", [
            "setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups", *copies, *words,
            "--state", folder / "state", "--tun-socket", folder / "parent"])
        parent.settimeout(PATIENCE)
        with lab.inside(host), device.attached() as tun, parent.accept()[0] as child:
            socket.send_fds(child, [b"x"], [tun.fileno()])
    assert "Courier" in lab.output(host, ["curl", "-fsS", "-m", PATIENCE, PAGE])
    assert not lab.listening(host, 1080)
    lab.stop(host, "child")
