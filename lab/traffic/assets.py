"""Certificates and static files: made once, then shared by every lab of this checkout."""

import os
import shutil
import subprocess
from functools import cache
from pathlib import Path
from typing import Callable, Iterable

from lab.runtime import BIN, CACHE, locked
from lab.traffic import lasting, surveyed_pages
from lab.traffic.sites import DECOYS, EXTRA, LASTING, ORIGIN, SURVEYED, Site

LAB_WEB = str(BIN / "lab-web")

# Raise the number whenever the content or the certificates change.
_FOLDER = CACHE / "sites-3"

# A file's time is in its ETag, so it changes the lengths of answers. Tests' stored profiles of
# `news` were recorded with this one.
_NEWS_WRITTEN = 1_799_600_673

_KEYS = {"rsa": ["rsa:2048"], "ecdsa": ["ec", "-pkeyopt", "ec_paramgen_curve:P-256"]}
_AUTHORITY = ["basicConstraints=critical,CA:TRUE", "keyUsage=critical,keyCertSign"]

FRONT_PAGE = """<!doctype html>
<title>The Varnia Courier</title>
<h1>The Varnia Courier</h1>
<p>This page is blocked in Varnia.</p>
"""


def ca_file() -> Path:
    return _prepared() / "root.crt"


def issuer_file() -> Path:
    return _prepared() / "issuer.crt"


def key_and_chain(site: Site) -> Path:
    return _folder_of(site) / f"{site.name}.pem"


def document_root(site: Site) -> Path:
    return Path(site.root) if site.root else _folder_of(site) / site.name


def _folder_of(site: Site) -> Path:
    if site.name in SURVEYED:
        return _made(_prepared() / "surveyed-1", _write_surveyed)
    if site.name in LASTING:
        return _made(_prepared() / "lasting-1", _write_lasting)
    return _prepared()


def _prepared() -> Path:
    return _made(_FOLDER, _write_files, _write_certificates)


@cache
def _made(folder: Path, *writers: Callable[[Path], None]) -> Path:
    with locked(folder.with_suffix(".lock")):
        if not folder.exists():
            draft = folder.with_suffix(".draft")
            shutil.rmtree(draft, ignore_errors=True)
            for write in writers:
                write(draft)
            draft.rename(folder)
    return folder


def _write_surveyed(folder: Path) -> None:
    _begin_bed(folder, SURVEYED.values())
    surveyed_pages.write(folder)


def _write_lasting(folder: Path) -> None:
    _begin_bed(folder, LASTING.values())
    lasting.write(folder)


def _begin_bed(folder: Path, sites: Iterable[Site]) -> None:
    folder.mkdir()
    for part in ("issuer.crt", "issuer.key"):
        shutil.copy(_FOLDER / part, folder)
    _certify(folder, sites)


def _write_files(folder: Path) -> None:
    subprocess.run([LAB_WEB, "write-sites", folder], check=True)
    (folder / ORIGIN.name).mkdir()
    (folder / ORIGIN.name / "index.html").write_text(FRONT_PAGE)
    for site in DECOYS.values():
        if site.static:
            (folder / site.name / "index.html").write_text(f"<title>{site.server_name}</title>\n")
    for path in (folder / "news").rglob("*"):
        os.utime(path, (_NEWS_WRITTEN, _NEWS_WRITTEN))


def _write_certificates(folder: Path) -> None:
    _issue(folder, "root", "Lab Root", "ecdsa", _AUTHORITY, None)
    _issue(folder, "issuer", "Lab Issuer", "rsa", _AUTHORITY, "root")
    _certify(folder, (*DECOYS.values(), *EXTRA.values(), ORIGIN))


def _certify(folder: Path, sites: Iterable[Site]) -> None:
    for site in sites:
        extensions = [
            "basicConstraints=critical,CA:FALSE",
            "extendedKeyUsage=serverAuth",
            f"subjectAltName=DNS:{site.server_name},DNS:*.{site.server_name}",
        ]
        _issue(folder, site.name, site.server_name, site.key, extensions, "issuer")
        parts = (f"{site.name}.crt", "issuer.crt", f"{site.name}.key")
        (folder / f"{site.name}.pem").write_text("".join((folder / p).read_text() for p in parts))


def _issue(
    folder: Path, name: str, subject: str, key: str, extensions: list[str], issuer: str | None
) -> None:
    command = ["openssl", "req", "-x509", "-noenc", "-days", "3650", "-subj", f"/CN={subject}"]
    command += ["-newkey", *_KEYS[key], "-keyout", f"{name}.key", "-out", f"{name}.crt"]
    for extension in extensions:
        command += ["-addext", extension]
    if issuer:
        command += ["-CA", f"{issuer}.crt", "-CAkey", f"{issuer}.key"]
    subprocess.run(command, cwd=folder, check=True, capture_output=True)
