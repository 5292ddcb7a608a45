"""Decoys whose starters a bundle has no room for are listed all the same."""

import random
import re
import zlib
from pathlib import Path

from lab import profiles
from lab.fleet import note_passed
from lab.plan import Options
from lab.runtime import BIN, lab_name, run


def with_long_paths(stored: bytes, host: str) -> bytes:
    """For a host whose name is as long. A text stands behind its length, which is a QUIC varint."""
    noise, more = random.Random(host), 2000

    def longer(line: re.Match[bytes]) -> bytes:
        length = (0x4000 + line[0][0] + more).to_bytes(2, "big")
        return length + b"GET /" + noise.randbytes(more // 2).hex().encode()

    body = zlib.decompress(stored[21:]).replace(b"news.example", host.encode())
    body = re.sub(rb"[\x05-\x3f]GET /", longer, body)
    return stored[:17] + len(body).to_bytes(4, "big") + zlib.compress(body)


def test_the_bundle_takes_those_of_the_first_decoys_that_fit(tmp_path: Path) -> None:
    def ctl(*words: object) -> str:
        return run(["unshare", "--net", f"--wd={tmp_path}", BIN / "refractctl", *words])

    news = profiles.learned(f"{lab_name()}-ctl", Options(decoys=("news",)))["news"].read_bytes()
    sites = [f"s{number:03}.example" for number in range(20)]
    ctl("init")
    ctl("set", "station", "persona", "libcurl")
    for host in sites:
        (tmp_path / f"{host}.profile").write_bytes(with_long_paths(news, host))
        note_passed(tmp_path, host, "192.0.2.1")
    (tmp_path / "list").write_text("".join(f"{host} 192.0.2.1\n" for host in sites))
    ctl("decoy", "import", "list")
    ctl("bundle")
    shown = ctl("bundle", "show", "bundle.txt")
    assert "s000.example" in shown and "s019.example" not in shown
