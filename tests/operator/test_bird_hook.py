"""The hook that ships, with a real BIRD that has no neighbours."""

import socket
import subprocess
import sys
from contextlib import ExitStack

from lab import routers
from lab.runtime import ROOT, wait_until

HOOK = [sys.executable, ROOT / "packaging" / "refract-bird-hook"]
CONFIG = """router id 192.0.2.1;
include "{include}";
protocol bgp west0 {{ local as 64512; neighbor 192.0.2.2 as 64513;
  ipv4 {{ import filter refract_tap0_import; export filter refract_tap0_export; }}; }}
"""


def listens(path):
    with socket.socket(socket.AF_UNIX) as line:
        return line.connect_ex(str(path)) == 0


def test_a_session_that_bird_lacks_does_not_keep_the_hook_from_taking_a_link_back(tmp_path):
    include, settings = tmp_path / "refract.conf", tmp_path / "hook.toml"
    settings.write_text(f'include = "{include}"\ncontrol = "{tmp_path}/ctl"\n' + "".join(
        f'[links.tap{n}]\ninterface = "eth{n}"\nprotocols = ["west{n}"]\n'
        'import_where = "true"\nexport_where = "true"\n' for n in (0, 1)))
    include.write_text("# link tap0 closed\n")
    subprocess.run([*HOOK, settings, "--write"], check=True)
    # The carrier has deleted one link's session, and has given the closed one a filter of its own.
    (tmp_path / "bird.conf").write_text(
        CONFIG.format(include=include).replace("import filter refract_tap0_import", "import all"))
    with ExitStack() as stack:
        for name, command in (("ctl", [routers.program("bird"), "-f", "-c", "bird.conf", "-s"]),
                              ("hook", [*HOOK, settings, "--socket"])):
            process = stack.enter_context(
                subprocess.Popen(["unshare", "--net", *command, name], cwd=tmp_path))
            stack.callback(process.kill)
            wait_until(lambda: listens(tmp_path / name), f"a listener at {name}", 60)
        wait_until(lambda: "# link tap0 taken-back" in include.read_text(), "a take-back", 60)
        with socket.socket(socket.AF_UNIX) as line:
            line.settimeout(60)
            line.connect(str(tmp_path / "hook"))
            line.sendall(b"status tap1\n")
            assert line.makefile().readline() == "unknown down BIRD has no protocol west1\n"
