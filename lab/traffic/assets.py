"""Certificates and static files: made once, then shared by every lab of this checkout."""

import shutil
import subprocess
from functools import cache
from pathlib import Path

from lab.runtime import BIN, CACHE, locked
from lab.traffic.sites import DECOYS, EXTRA, ORIGIN, Site

LAB_WEB = str(BIN / "lab-web")

# Raise the number whenever the content or the certificates change.
_FOLDER = CACHE / "sites-2"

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
    return _prepared() / f"{site.name}.pem"


def document_root(site: Site) -> Path:
    return _prepared() / site.name


@cache
def _prepared() -> Path:
    with locked(_FOLDER.with_suffix(".lock")):
        if not _FOLDER.exists():
            draft = _FOLDER.with_suffix(".draft")
            shutil.rmtree(draft, ignore_errors=True)
            _write_files(draft)
            _write_certificates(draft)
            draft.rename(_FOLDER)
    return _FOLDER


def _write_files(folder: Path) -> None:
    subprocess.run([LAB_WEB, "write-sites", folder], check=True)
    (folder / ORIGIN.name).mkdir()
    (folder / ORIGIN.name / "index.html").write_text(FRONT_PAGE)
    for site in DECOYS.values():
        if site.static:
            (folder / site.name / "index.html").write_text(f"<title>{site.server_name}</title>\n")


def _write_certificates(folder: Path) -> None:
    _issue(folder, "root", "Lab Root", "ecdsa", _AUTHORITY, None)
    _issue(folder, "issuer", "Lab Issuer", "rsa", _AUTHORITY, "root")
    for site in (*DECOYS.values(), *EXTRA.values(), ORIGIN):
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
