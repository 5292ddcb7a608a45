"""The lab's web sites and the stock server behind each."""

from dataclasses import dataclass
from typing import Literal


@dataclass(frozen=True)
class Site:
    name: str
    server_name: str
    server: Literal["nginx", "caddy", "apache", "haproxy"]
    protocol: Literal["h2", "http/1.1"]
    key: Literal["rsa", "ecdsa"]
    # A static site is files on disk. The others pass every request to the back end.
    static: bool = False


DECOYS = {
    site.name: site
    for site in (
        Site("news", "news.example", "nginx", "h2", "ecdsa", static=True),
        Site("files", "files.example", "nginx", "http/1.1", "rsa", static=True),
        Site("app", "app.example", "caddy", "h2", "ecdsa"),
        Site("photos", "photos.example", "apache", "http/1.1", "rsa"),
        Site("feed", "feed.example", "nginx", "h2", "ecdsa"),
    )
}

EXTRA = {
    # Kept out of development, to show that a profile can be learned from an unknown server.
    "wiki": Site("wiki", "wiki.example", "haproxy", "h2", "ecdsa"),
    "docs": Site("docs", "docs.example", "nginx", "h2", "ecdsa", static=True),
    "tiles": Site("tiles", "tiles.example", "nginx", "http/1.1", "ecdsa"),
}

ORIGIN = Site("origin", "blocked.example", "nginx", "h2", "ecdsa")
