"""Writes forged_hellos.txt: how the real Chromium and curl react to odd answers to their hello.

usage: PYTHONPATH=. python3 tests/tls/forge_hellos.py [SEED [MIXES]] >tests/tls/forged_hellos.txt

Each kind of server hello gets each flaw alone, and then some get several, which shows the order of
a library's checks. In an answer's hex, I stands for the client's session id. The first line
explains the other capitals.
"""

import random
import re
import socket
import subprocess
import sys
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from lab.runtime import sealed, wait_until

SHORTHAND = {"R": "cf21ad74e59a6111be1d8c021e65b891c2a211167abb8c5e079e09e2c8a8339c",
             "K": "09" + "00" * 31, "X": "77" * 32,
             "P": "04aa87ca22be8b05378eb1c71ef320ad746e1d3b628ba79b9859f741e082542a38"
                  "5502f25dbf55296c3a545e3872760ab73617de4a96262c6f5d9e98bf9292dc29f8"
                  "f41dbd289a147ce9da3113b5f0b8c00a60b1ce1d7e819d7a431d7c90ea0e5f"}
VERSIONS, COOKIE, SHARE, RENEGOTIATION = 43, 44, 51, 0xff01
TYPES = (*range(58), 0x0a0a, 0x3374, 0x4469, 0x44cd, 0x7550, 0xca34, 0xfd00, 0xfde8, 0xfe0d,
         RENEGOTIATION, 0xffa5)
BODIES = {1: ["01"], 10: ["0002001d"], 11: ["0100", "0101"], 14: ["0002000100"],
          16: ["0003026832", "0003026833", "0006026832026832", "000100"], 18: ["0003000100"],
          41: ["0000"], COOKIE: ["0000", "000178"], 0xfe0d: ["00" * 8], RENEGOTIATION: ["0100"],
          VERSIONS: ["0300", "0301", "0302", "0303", "0304", "0305", "7f1c"],
          SHARE: ["0017", "0018", "0019", "001d", "001e", "0063", "0100", "11ec", "001d0000",
                  "001d0020K", "001d0021K00", "001d0020" + "00" * 32, "00170020K", "11ec0020K",
                  "00180000", "00180061P", "00180062P00", "0018006104XXX"]}
FIELDS = {"record": ["0300", "0301", "0304", "0400"],
          "version": ["0200", "0300", "0301", "0302", "0304", "0305", "0403"],
          "random": ["R", "X", *("77" * 24 + b"DOWNGRD".hex() + last for last in ("00", "01"))],
          "session": ["", "I", "X", "X00"], "compression": ["01"], "tail": ["00"],
          "suite": ["0000", "000a", "002f", "00ff", "1301", "1302", "1304", "c02f"],
          "then": ["08", "08000000"]}
NEW = {"record": "0303", "version": "0303", "random": "X", "session": "I", "suite": "1301",
       "compression": "00", "tail": "", "then": "",
       "extensions": [(VERSIONS, "0304"), (SHARE, "001d0020K")]}
NEW_FOR_CURL = NEW | {"extensions": [(VERSIONS, "0304"), (SHARE, "00180061P")]}
RETRY = NEW | {"random": "R", "extensions": [(VERSIONS, "0304"), (COOKIE, "000178")]}
OLD = NEW | {"session": "X", "suite": "c02f", "extensions": [(RENEGOTIATION, "00"), (23, "")]}


def expand(text, session=bytes(32)):
    return bytes.fromhex(text.translate(str.maketrans(SHORTHAND | {"I": session.hex()})))


def prefixed(size, text):
    return len(expand(text)).to_bytes(size).hex() + text


def record(hello):
    extensions = "" if hello["extensions"] is None else prefixed(2, "".join(
        f"{kind:04x}" + prefixed(2, body) for kind, body in hello["extensions"]))
    body = (hello["version"] + hello["random"] + prefixed(1, hello["session"]) + hello["suite"]
            + hello["compression"] + extensions + hello["tail"])
    return "16" + hello["record"] + prefixed(2, "02" + prefixed(3, body) + hello["then"])


def with_flaw(hello, flaw):
    what, value = flaw
    if isinstance(what, str):
        extensions = hello["extensions"] or []
        return hello | ({"extensions": extensions + extensions[-1:]} if what == "twice"
                        else {what: value})
    others = [each for each in hello["extensions"] or [] if each[0] != what]
    return hello | {"extensions": others if value is None else [*others, flaw]}


def answers(seed, mixes):
    fields = [(name, value) for name, values in FIELDS.items() for value in values]
    fields += [("twice", None), ("extensions", None),
               *((kind, None) for kind in (VERSIONS, COOKIE, SHARE, RENEGOTIATION))]
    filled = [(kind, body) for kind, bodies in BODIES.items() for body in bodies]
    bare = [(kind, body) for kind in TYPES for body in ("", "00")]
    stages = [(before, hello) for before in ("", record(RETRY))
              for hello in (NEW, NEW_FOR_CURL, RETRY, OLD)]
    for before, hello in stages:
        for flaw in fields + filled + (bare if not before else []):
            yield before + record(with_flaw(hello, flaw))
    draw = random.Random(seed)
    for _ in range(mixes):
        before, hello = draw.choice(stages + stages[:4])
        for _ in range(draw.randint(2, 3)):
            hello = with_flaw(hello, draw.choice(draw.choice([fields, filled, bare])))
        yield before + record(hello)
    messages = [f"{kind:02x}{rest}" for kind in (0, 1, 2, 4, 11, 12, 14, 20, 22)
                for rest in ("000000", "000003000000", "000010", "019000", "019001")]
    others = ["160303" + prefixed(2, message) for message in messages]
    others += [f"{kind:02x}{version}" + prefixed(2, body) for kind in range(20, 25)
               for version in ("0301", "0303", "0400") for body in ("", "01", "0170", "0228")]
    others += [f"{kind:02x}0303{size:04x}" for kind in (22, 23)
               for size in (16385, 16640, 16641, 16704, 16705)]
    others += [f"{kind:02x}{version}0010" for kind in range(20, 25)
               for version in ("0301", "0303", "0400")]
    for before in ("", *map(record, (RETRY, NEW, NEW_FOR_CURL, OLD))):
        yield from (before + other for other in others)


def words_for(data):
    """Each record's type and version, and an alert's number."""
    while data:
        end = 5 + int.from_bytes(data[3:5])
        yield f"{data[0]}.{data[2]}" + (f":{data[end - 1]}" if data[0] == 21 else "")
        data = data[end:]


def react(peer, forged, seen):
    with peer:
        hello = peer.recv(5, socket.MSG_WAITALL)
        hello += peer.recv(int.from_bytes(hello[3:]), socket.MSG_WAITALL)
        name = re.search(rb"case(\d+)\.example", hello)
        # A browser tries again after some failures.
        if not name or seen.setdefault(int(name[1]), peer) is not peer:
            return
        peer.sendall(expand(forged[int(name[1])], hello[44:76]))
        peer.settimeout(3)
        data, last = b"", "ends"
        try:
            with suppress(ConnectionResetError):
                while more := peer.recv(65536):
                    data += more
        except TimeoutError:
            last = "waits"
        seen[int(name[1])] = ",".join([*words_for(data), last])


def reactions(forged, visit):
    def serve():
        with suppress(OSError):
            while True:
                threading.Thread(target=react, args=(server.accept()[0], forged, seen),
                                 daemon=True).start()

    seen = {}
    with socket.create_server(("127.0.0.1", 0), backlog=512) as server:
        threading.Thread(target=serve, daemon=True).start()
        visit(server.getsockname()[1], len(forged), lambda: wait_until(
            lambda: all(isinstance(seen.get(case), str) for case in range(len(forged))),
            "every reaction", 300))
    return [seen[case] for case in range(len(forged))]


def curl(port, count, finish):
    subprocess.run(["curl", "-qsk", "--noproxy", "*", "--parallel", "--parallel-immediate",
                    "--parallel-max", "100", "--connect-to", f"::127.0.0.1:{port}",
                    f"https://case[0-{count - 1}].example/"], timeout=300, capture_output=True)
    finish()


def chromium(port, count, finish):
    page = ("data:text/html,<script>let n = 0; for (let i = 0; i < 60; ++i) (async () => {"
            f"while (n < {count}) await fetch(`https://case${{n++}}.example/`).catch(() => 0)"
            "})()</script>")
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as profile, subprocess.Popen(
            ["chromium", "--headless", "--no-sandbox", "--disable-gpu", "--no-proxy-server",
             "--remote-debugging-port=0", f"--user-data-dir={profile}",
             f"--host-resolver-rules=MAP * 127.0.0.1:{port}", page],
            stderr=subprocess.DEVNULL) as browser:
        try:
            finish()
        finally:
            browser.terminate()


def main(seed=1, mixes=600):
    forged = list(dict.fromkeys(answers(seed, mixes)))
    print(*(f"{letter}={value}" for letter, value in SHORTHAND.items()))
    with sealed(), ThreadPoolExecutor() as pool:
        for line in zip(forged, *pool.map(reactions, [forged] * 2, [chromium, curl])):
            print(*line)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
