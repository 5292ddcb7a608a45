"""A WebRTC call between two Chromiums, timed by captures at both ends."""

import json
import math
import queue
import tempfile
import threading
import time
from contextlib import ExitStack, contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Iterator

from lab.capture import Recorder
from lab.errors import LabError
from lab.network import UPLINK
from lab.pcap import frames
from lab.plan import Host
from lab.runtime import Lab

_PORT, _PATIENCE = 8088, 90
# For the last packets to arrive.
_LINGER = 2
# SRTP ends with a tag of at least so many bytes, which names the packet.
_TAG = 10
# RTP's version is 2, which STUN and DTLS do not have there.
_RTP = "(udp[8] & 0xc0 == 0x80 or (ip6[6] == 17 and ip6[48] & 0xc0 == 0x80))"
_PAGE = b"""<script type="module">
const asked = new URLSearchParams(location.search), calls = asked.get("role") == "caller";
const tell = (box, what) => fetch(box, {method: "POST", body: JSON.stringify(what)});
const hear = async box => (await fetch(box)).json();
const until = async is => { while (!is()) await new Promise(wake => setTimeout(wake, 50)); };
const media = await navigator.mediaDevices.getUserMedia({audio: true, video: asked.has("video")});
const peer = new RTCPeerConnection({bundlePolicy: "max-bundle"});
media.getTracks().forEach(track => peer.addTrack(track, media));
if (!calls) await peer.setRemoteDescription(await hear("/offer"));
await peer.setLocalDescription();
await until(() => peer.iceGatheringState == "complete");
await tell(calls ? "/offer" : "/answer", peer.localDescription);
if (calls) await peer.setRemoteDescription(await hear("/answer"));
await until(() => peer.connectionState == "connected");
await tell("/connected", true);
await hear("/over");
await tell("/received", [...(await peer.getStats()).values()]
  .filter(each => each.type == "inbound-rtp").map(each => each.packetsReceived));
</script>"""

Boxes = dict[str, queue.Queue[bytes]]


@contextmanager
def _browser(lab: Lab, host: Host, query: str, boxes: Boxes, folder: Path) -> Iterator[None]:
    """Its page and its signalling come from this process, on the host's loopback."""
    class Signalling(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            boxes[self.path].put(self.rfile.read(int(self.headers["Content-Length"])))
            self._answer(b"")

        def do_GET(self) -> None:
            self._answer(boxes[self.path].get() if self.path in boxes else _PAGE)

        def _answer(self, body: bytes) -> None:
            self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Type: text/html\r\n\r\n" + body)

    with lab.inside(host):
        server = ThreadingHTTPServer(("127.0.0.1", _PORT), Signalling)
    with server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        lab.spawn(host, "browser", [
            "chromium", "--headless", "--no-sandbox", "--disable-gpu",
            "--disable-background-networking", "--disable-component-update",
            "--use-fake-device-for-media-stream", "--use-fake-ui-for-media-stream",
            f"--user-data-dir={folder / host.name}", f"http://127.0.0.1:{_PORT}/?{query}"])
        try:
            yield
        finally:
            lab.stop(host, "browser")
            lab.forget(host, "browser")
            server.shutdown()


def _take(boxes: Boxes, name: str) -> list[bytes]:
    try:
        return [boxes[name].get(timeout=_PATIENCE) for _ in range(2)]
    except queue.Empty:
        raise LabError(f"a browser never came to {name}") from None


def _times(recorder: Recorder) -> dict[bytes, int]:
    with recorder.path.open("rb") as stream:
        return {frame[-_TAG:]: at for at, frame in frames(stream)}


def delays_ms(lab: Lab, client: Host, interface: str, seconds: int,
              video: bool) -> tuple[list[float], list[float]]:
    """Of each media packet up, and of each down. A lost one is infinitely late."""
    origin = lab.plan.origin
    boxes: Boxes = {name: queue.Queue()
                    for name in ("/offer", "/answer", "/connected", "/over", "/received")}
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(ignore_cleanup_errors=True)))
        recorders = {
            (host, way): Recorder(
                lab, host, folder / f"{host.name}-{way}.pcap", interface=where,
                only=f"{_RTP} and ({way} {origin.ipv4} or {way} {origin.ipv6})")
            for host, where in ((client, interface), (origin, UPLINK)) for way in ("dst", "src")}
        for host, role in ((client, "caller"), (origin, "callee")):
            stack.enter_context(
                _browser(lab, host, f"role={role}" + "&video" * video, boxes, folder))
        _take(boxes, "/connected")
        time.sleep(seconds)
        end = time.time_ns()
        time.sleep(_LINGER)
        for _ in range(2):
            boxes["/over"].put(b"true")
        for counts in map(json.loads, _take(boxes, "/received")):
            if len(counts) != 1 + video or not all(counts):
                raise LabError(f"a browser's tracks received {counts} packets")
        if sum(each.stop() for each in recorders.values()):
            raise LabError("a capture missed packets")
        times = {place: _times(recorder) for place, recorder in recorders.items()}

    def delays(sender: Host, receiver: Host, way: str) -> list[float]:
        arrived = times[receiver, way]
        return [(arrived[packet] - at) / 1e6 if packet in arrived else math.inf
                for packet, at in times[sender, way].items() if at < end]

    return delays(client, origin, "dst"), delays(origin, client, "src")
