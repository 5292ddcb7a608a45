"""Writes the corpus's files, and has nginx serve them on the lab's origin."""

import base64
import json
import random
from pathlib import Path
from typing import Sequence
from urllib.parse import unquote, urlsplit

from bench.browsers.corpus import Page, Resource, Site
from lab.runtime import Lab
from lab.traffic import assets
from lab.traffic.sites import ORIGIN

_JOB = "corpus"
_LOADER = Path(__file__).with_name("loader.js").read_text()
# One grey dot. Browsers ignore what follows its end.
_GIF = (b"GIF89a\1\0\1\0\x80\0\0\x80\x80\x80\0\0\0"
        b",\0\0\0\0\1\0\1\0\0\2\2D\1\0;")


def _padded(text: str, opening: str, closing: str, size: int, dice: random.Random) -> bytes:
    """Nothing is compressed on the way, so a file's size stands for the compressed one."""
    room = max(size - len(text + opening + closing), 0)
    return (text + opening).encode() + base64.b64encode(dice.randbytes(room))[:room] + \
        closing.encode()


def _document(page: Page, dice: random.Random) -> bytes:
    """The loader asks for what has no tag."""
    head, body = [], []
    later: dict[str, list[str]] = {}
    for each in page.resources[1:]:
        if each.parent or each.kind == "bin":
            later.setdefault(page.resources[each.parent].url, []).append(each.url)
        elif each.kind == "css":
            head.append(f'<link rel=stylesheet href="{each.url}">')
        elif each.kind == "gif":
            body.append(f'<img width=8 height=8 src="{each.url}">')
        elif each.blocks:
            head.append(f'<script src="{each.url}"></script>')
        else:
            body.append(f'<script async src="{each.url}"></script>')
    text = (f'<!doctype html><meta charset=utf-8><link rel=icon href="data:,">'
            f'<script>const later = {json.dumps(later)};\n{_LOADER}</script>{"".join(head)}'
            f'<body>{"".join(body)}<script>ran(location.href)</script>')
    return _padded(text, "<!--", "-->", page.resources[0].size, dice)


def _content(resource: Resource, dice: random.Random) -> bytes:
    if resource.kind in ("gif", "bin"):
        return _GIF + dice.randbytes(resource.size - len(_GIF))
    code = "ran(document.currentScript.src);" if resource.kind == "js" else ""
    return _padded(code, "/*", "*/", resource.size, dice)


def _root(folder: Path, site: Site) -> Path:
    return site.debian_root or folder / site.name


def file_of(folder: Path, site: Site, url: str) -> Path | None:
    """None for what a page of Debian's names in vain."""
    path = _root(folder, site) / unquote(urlsplit(url).path).lstrip("/")
    is_own = any(url.startswith(f"{host.url}/") for host in site.hosts)
    return path if is_own and path.is_file() else None


def write(folder: Path, sites: Sequence[Site], seed: int) -> None:
    for site in (each for each in sites if not each.debian_root):
        dice, root = random.Random(f"{seed} {site.name}"), _root(folder, site)
        root.mkdir()
        for page in site.pages:
            (root / page.resources[0].path).write_bytes(_document(page, dice))
        for each in dict.fromkeys(each for page in site.pages for each in page.resources[1:]):
            (root / each.path).write_bytes(_content(each, dice))


def _server(folder: Path, site: Site) -> str:
    """The fields let the site's pages time what they have loaded, and read it from the cache."""
    listen = "".join(f"listen [::]:{host.port} ssl {'http2' * host.http2} ipv6only=off;\n"
                     for host in site.hosts)
    return f"""server {{
        {listen} root {_root(folder, site)}; gzip {'on' if site.debian_root else 'off'};
        add_header Access-Control-Allow-Origin {site.hosts[0].url};
        add_header Access-Control-Allow-Credentials true;
        add_header Timing-Allow-Origin *;
    }}"""


def serve(lab: Lab, folder: Path, sites: Sequence[Site]) -> None:
    key, config = assets.key_and_chain(ORIGIN), lab.dir / f"{_JOB}.conf"
    config.write_text(f"""
        daemon off; user root; pid {lab.dir}/{_JOB}.pid; error_log stderr;
        worker_processes 2; worker_rlimit_nofile 16384; events {{ worker_connections 8192; }}
        http {{
            include /etc/nginx/mime.types; access_log off; expires 1h;
            ssl_protocols TLSv1.3; ssl_certificate {key}; ssl_certificate_key {key};
            gzip_types text/css application/javascript image/svg+xml;
            {"".join(_server(folder, site) for site in sites)}
        }}""")
    lab.spawn(lab.plan.origin, _JOB, ["prlimit", "--nofile=16384", "nginx", "-c", config])
    lab.wait_for(lab.plan.origin, _JOB,
                 lambda: lab.listening(lab.plan.origin, sites[-1].hosts[-1].port))
