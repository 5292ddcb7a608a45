"""The --lasting sites: real software whose visitors' connections stay open or carry much."""

import shutil
import subprocess
from pathlib import Path

from lab.runtime import ROOT, Lab
from lab.traffic.sites import Site
from lab.traffic.surveyed_pages import write_pages

_PROXY = """proxy_pass http://backend;
            proxy_set_header Host $host;
            proxy_buffering off;"""
# As nginx's manual has it, with the long time-out that these programs' guides ask for.
_SOCKET = f"""{_PROXY}
            proxy_set_header Upgrade $http_upgrade;
            proxy_set_header Connection upgrade;
            proxy_read_timeout 1d;"""
LOCATIONS = {
    "notebook": f"location / {{ {_PROXY} }} location ~ /channels$ {{ {_SOCKET} }}",
    "chat": f"""location = / {{
            return 302 "/index.html#host=chat.example&port=443&password=lab&autoconnect=true";
        }}
        location /weechat {{ {_SOCKET} }}""",
    "desktop": f"""location = / {{ return 302 /vnc.html?autoconnect=1; }}
        location /websockify {{ {_SOCKET} }}""",
    "radio": f"location / {{ {_PROXY} }}",
    "video": "",
    "mirror": "autoindex on;",
    "dokuwiki": r"""index doku.php;
        client_max_body_size 15m;
        location ~ \.php$ {
            include /etc/nginx/fastcgi.conf;
            fastcgi_max_temp_file_size 0;
            fastcgi_pass 127.0.0.1:9000;
        }""",
}
_CLIPS = Path("/usr/share/lebiniou/vue/media")
_PLAYER = """<link rel="stylesheet" href="player/mediaelementplayer.min.css">
<script src="jquery.min.js"></script><script src="player/mediaelement-and-player.min.js"></script>
<video src="clips/%s" controls autoplay muted></video>
<script>$("video").mediaelementplayer()</script>"""
_UPLOAD_PAGES = {"dokuwiki": "/lib/exe/mediamanager.php", "drop": "/"}
_PHOTOS = Path("/usr/share/backgrounds/mate/nature")


def consent_of(name: str) -> list[object]:
    """The survey's words for what the site's owner has agreed to: all that the site is for."""
    if name in _UPLOAD_PAGES:
        return ["--consent", "--upload-page", _UPLOAD_PAGES[name], "--samples", _PHOTOS]
    return ["--consent", "--sockets"] if "Upgrade" in LOCATIONS.get(name, "") else []


def start_software(lab: Lab, site: Site, folder: Path) -> None:
    lab.spawn(site.name, "backend", [Path(__file__).with_name("start.sh"), site.name, folder])
    lab.wait_for(site.name, "backend", lambda: lab.listening(site.name, 9000))


def write(folder: Path) -> None:
    """A page for each clip, and a mirror of the packages that these sites need."""
    clips = sorted(_CLIPS.glob("*.mp4"))
    pages = {clip.stem: _PLAYER % clip.name for clip in clips}
    write_pages(folder / "video", {"index": pages[clips[0].stem]} | pages)
    (folder / "video/clips").symlink_to(_CLIPS)
    (folder / "video/player").symlink_to("/usr/share/javascript/mediaelement")
    shutil.copy("/usr/share/javascript/jquery/jquery.min.js", folder / "video")
    lines = (ROOT / "packaging/lasting-packages.txt").read_text().splitlines()
    names = [name for line in lines if not line.startswith("#") for name in line.split()]
    (folder / "mirror").mkdir()
    subprocess.run(["apt-get", "download", "-qq", "-o", "APT::Sandbox::User=root", *names],
                   cwd=folder / "mirror", check=True)
