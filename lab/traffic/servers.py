"""Configurations for the stock servers. Whatever shows on the wire is left as Debian ships it."""

from pathlib import Path
from string import Template

from lab.runtime import Lab
from lab.traffic import lasting
from lab.traffic.assets import LAB_WEB, document_root, key_and_chain
from lab.traffic.sites import ALL, LASTING, ORIGIN, SURVEYED, Site

_TEMPLATES = Path(__file__).with_name("templates")
# Ordinary visitors bring a cookie of their own. One who comes by the front page is given one.
_DOCS = f"""gzip on;
        location = / {{
            add_header Set-Cookie "session={'$request_id' * 9}; Max-Age=86400";
            try_files /index.html =404;
        }}"""


def start_decoy(lab: Lab, name: str) -> None:
    _start(lab, ALL[name])


def start_origin(lab: Lab) -> None:
    _start(lab, ORIGIN)


def _start(lab: Lab, site: Site) -> None:
    """The site is ready when its host listens on port 443."""
    if site.name == "monitor":
        lab.spawn(site.name, "backend", ["prometheus", "--web.listen-address=127.0.0.1:9000",
                                         f"--storage.tsdb.path={lab.dir / 'metrics'}"])
        lab.wait_for(site.name, "backend", lambda: lab.run(
            site.name, "curl -fso /dev/null 127.0.0.1:9000/-/ready".split()).returncode == 0)
    elif site.name in LASTING and not site.static:
        lasting.start_software(lab, site, lab.dir / "sites" / site.name)
    elif not site.static:
        checks = ["--check-uploads"] if site is ORIGIN else []
        lab.spawn(site.name, "backend", [LAB_WEB, "backend", *checks])
    lab.spawn(site.name, "server", _server_command(site, lab.dir / "sites" / site.name))


def _server_command(site: Site, folder: Path) -> list[str]:
    """Writes the site's configuration into `folder`. The command stays in the foreground."""
    folder.mkdir(parents=True, exist_ok=True)
    config = folder / f"{site.server}.conf"
    template = Template((_TEMPLATES / config.name).read_text())
    config.write_text(
        template.substitute(
            folder=folder,
            server_name=site.server_name,
            pem=key_and_chain(site),
            root=document_root(site),
            http2="http2" if site.protocol == "h2" else "",
            workers=8 if site is ORIGIN else 2,
            extra=_nginx_locations(site),
        )
    )
    return {
        "nginx": ["nginx", "-c", str(config)],
        "caddy": ["env", f"XDG_CONFIG_HOME={folder}", f"XDG_DATA_HOME={folder}", "GOMAXPROCS=8"]
        + ["caddy", "run", "--adapter", "caddyfile", "--config", str(config)],
        "apache": ["apache2", "-DFOREGROUND", "-f", str(config)],
        "haproxy": ["haproxy", "-db", "-f", str(config)],
    }[site.server]


def _nginx_locations(site: Site) -> str:
    if site.name in lasting.LOCATIONS:
        return f"gzip on; {lasting.LOCATIONS[site.name]}"
    if site.static:
        plain = "gzip on;" if site.name in SURVEYED else ""
        return _DOCS if site.name == "docs" or site.sets_cookie else plain
    if site is not ORIGIN:
        return "location / { proxy_pass http://backend; }"
    return """
        listen 80;
        listen [::]:80;
        keepalive_timeout 600s;
        location ~ ^/[a-z]+/ {
            proxy_pass http://backend;
            proxy_read_timeout 600s;
            proxy_buffering off;
            proxy_buffer_size 128k;
            proxy_buffers 4 128k;
            proxy_request_buffering off;
            client_max_body_size 0;
            client_body_buffer_size 1m;
        }"""
