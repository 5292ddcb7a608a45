"""Loads a blocked page through a small lab, and shows how the handoff went."""

import signal
import subprocess

from lab import backplane, capture, faults, page, session, station, traffic
from lab.backplane import Handoff, Kind
from lab.errors import LabError
from lab.pcap import SYN, Segment, segments
from lab.plan import Options
from lab.runtime import Lab
from lab.traffic.assets import document_root

URL = "https://blocked.example/"
OPTIONS = Options(taps=2, relays=1, clients=1, routes="split", decoys=("news", "files"), visits=48)
_SHOWN = (Kind.TAGGED, Kind.WATCH, Kind.FROM_CLIENT, Kind.CLAIM_REPLY, Kind.EMIT)


def _curl(lab: Lab, *flags: str) -> subprocess.CompletedProcess[bytes]:
    command = ["curl", *flags, URL]
    print(f"\nclient0$ {' '.join(command)}", flush=True)
    done = lab.run("client0", [*command, "-sS", "--max-time", "60"], capture_output=True)
    print((done.stdout + done.stderr).decode(errors="replace").rstrip())
    return done


def _timeline(handoff: Handoff, wire: list[Segment]) -> list[tuple[int, str, str]]:
    steps, won = handoff.steps, handoff.owners[1]
    up_tap, relay, gate = steps[Kind.TAGGED].sender, won.receiver, won.sender
    hello = next(segment for segment in wire if segment.length)
    events = [
        (wire[0].time_ns, "censor", "sees a connection to an allowed site"),
        (hello.time_ns, "censor", "sees a ClientHello with 64 bytes that look random"),
        (steps[Kind.TAGGED].time_ns, up_tap, f"finds a tag in them, and tells {relay}"),
        (steps[Kind.WATCH].time_ns, relay, "has the taps watch the flow, and follows it"),
        (handoff.offer_passed(), up_tap, "passes the first request, which carries the offer"),
        (won.time_ns, gate, f"grants {relay}'s claim: the decoy is heard no more"),
    ]
    if Kind.EMIT in steps:
        events.append((steps[Kind.EMIT].time_ns, relay, "speaks as the decoy"))
    events += [
        (segment.time_ns, "censor", "sees the site's answer, which is the tunnel")
        for segment in wire
        if not segment.from_client and segment.length and segment.seq == handoff.handoff_seq
    ][:1]
    return sorted((time_ns, who, what) for time_ns, who, what in events if time_ns)


def _show_handoff(lab: Lab) -> None:
    won = [handoff for handoff in backplane.read(lab.plan, lab.dir) if 1 in handoff.owners]
    with (lab.dir / "wire.pcap").open("rb") as stream:
        wire = list(segments(stream))
    opened = {segment.flow for segment in wire if segment.flags & SYN}
    first = next((handoff for handoff in won if handoff.flow in opened), None)
    if first is None:
        raise LabError("no handoff was seen")
    decoy = next(host for host in lab.plan.decoys if first.flow.decoy_ip in host.addresses)
    print(f"\nThe first of {len(won)} handoffs, on a connection to {decoy.name}.example:")
    events = _timeline(first, [segment for segment in wire if segment.flow == first.flow])
    for time_ns, who, what in events:
        print(f"{(time_ns - events[0][0]) / 1e6:9.2f} ms  {who:8}{what}")


def _stay(lab: Lab) -> None:
    lab.spawn("client0", "browse", [traffic.LAB_WEB, "browse", "--proxy", station.PROXY,
                                    "--reading", 1, 4, "--seconds", 86400])
    print(f"\nA user is now browsing. Try 'LAB={lab.name} ./run lab fault restart relay0'."
          " Ctrl-C ends the demo.", flush=True)
    signal.pause()


def run(stay: bool) -> None:
    print("Starting a censor, two taps, a relay, two decoys and a blocked site.", flush=True)
    with session.running("demo", OPTIONS) as lab, page.serving(lab) as url:
        print(f"Its status page is at {url}" + ("" if stay else " (--stay keeps it up)"))
        if _curl(lab).returncode == 0:
            raise LabError("the censor did not block the page")
        with backplane.recording(lab, lab.dir, _SHOWN):
            wire = capture.Recorder(lab, lab.plan.censor, lab.dir / "wire.pcap")
            # The page could otherwise come over flows that were taken over before the recording.
            faults.restart(lab, lab.plan.clients[0])
            loaded = _curl(lab, "--proxy", station.PROXY)
            wire.stop()
        if loaded.stdout != (document_root(traffic.ORIGIN) / "index.html").read_bytes():
            raise LabError("the page did not come through the proxy intact")
        print(f"\nAll {len(loaded.stdout)} bytes match the origin's.")
        _show_handoff(lab)
        if stay:
            _stay(lab)
