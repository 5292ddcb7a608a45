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
    # For a surveyed site: its files, unless the lab writes them.
    root: str = ""
    sets_cookie: bool = False
    bbr: bool = False
    # The survey must find it in another site's pages.
    embedded: bool = False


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

_DOC = "/usr/share/doc"
# Software and content from Debian. Nothing may be tuned to httpd or sqlite.
SURVEYED = {
    site.name: site
    for site in (
        Site("python", "python.example", "nginx", "h2", "ecdsa", True, f"{_DOC}/python3-doc/html"),
        Site("postgres", "postgres.example", "nginx", "http/1.1", "rsa", True,
             f"{_DOC}/postgresql-doc-15/html", sets_cookie=True, bbr=True),
        Site("httpd", "httpd.example", "nginx", "h2", "rsa", True, f"{_DOC}/apache2-doc/manual"),
        Site("sqlite", "sqlite.example", "nginx", "http/1.1", "ecdsa", True, f"{_DOC}/sqlite3",
             bbr=True),
        Site("ikiwiki", "ikiwiki.example", "nginx", "h2", "ecdsa", True, f"{_DOC}/ikiwiki/html",
             sets_cookie=True),
        Site("gallery", "gallery.example", "nginx", "h2", "ecdsa", True, sets_cookie=True),
        Site("pictures", "pictures.example", "nginx", "h2", "ecdsa", True,
             "/usr/share/backgrounds/mate/nature", bbr=True, embedded=True),
        Site("atlas", "atlas.example", "nginx", "h2", "ecdsa", True, sets_cookie=True),
        Site("relief", "relief.example", "nginx", "http/1.1", "rsa", True,
             "/usr/share/marble/data/maps/earth/srtm", embedded=True),
        Site("monitor", "monitor.example", "caddy", "h2", "ecdsa"),
    )
}
# Software from Debian whose connections last. Nothing may be tuned to chat or drop.
LASTING = {
    site.name: site
    for site in (
        Site("notebook", "notebook.example", "nginx", "h2", "ecdsa"),
        Site("chat", "chat.example", "nginx", "h2", "ecdsa", root="/usr/share/glowing-bear"),
        Site("desktop", "desktop.example", "nginx", "http/1.1", "rsa", root="/usr/share/novnc"),
        Site("dashboard", "dashboard.example", "caddy", "h2", "ecdsa"),
        Site("radio", "radio.example", "nginx", "http/1.1", "rsa"),
        Site("video", "video.example", "nginx", "h2", "ecdsa", True, bbr=True),
        Site("mirror", "mirror.example", "nginx", "http/1.1", "rsa", True),
        Site("dokuwiki", "dokuwiki.example", "nginx", "h2", "ecdsa", root="/usr/share/dokuwiki"),
        Site("drop", "drop.example", "apache", "http/1.1", "rsa"),
    )
}
ALL = DECOYS | EXTRA | SURVEYED | LASTING

ORIGIN = Site("origin", "blocked.example", "nginx", "h2", "ecdsa")
