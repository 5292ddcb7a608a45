"""An upgraded station hands out no profile that its users' clients cannot read, unless told to."""

import shutil
import subprocess
from pathlib import Path

from lab import profiles
from lab.fleet import note_passed
from lab.plan import Options
from lab.runtime import BIN, lab_name
from test_released import contents, sealed

RELEASE = "5b999a08"
VERSION_AT = len("refract profile\n")


def test_sites_are_learned_in_the_bundles_version_until_the_operator_raises_it(tmp_path):
    folder = shutil.copytree(Path(__file__).with_name("released") / RELEASE / "station",
                             tmp_path / "station")
    for key in folder.glob("keys/*"):
        key.unlink() if key.name.startswith("node-") else key.chmod(0o600)
    newest = profiles.learned(f"{lab_name()}-ctl", Options(decoys=("news",)))["news"]
    note_passed(folder, "news.example", "192.0.2.1")

    def ctl(*words, ok=True):
        done = subprocess.run(sealed(RELEASE, BIN / "refractctl", *words), cwd=folder,
                              capture_output=True, text=True)
        assert done.returncode == (0 if ok else 1), done.stderr
        return done.stderr

    def learned_version():
        ctl("profile", "learn", "--capture", newest.parent / "client0.pcap", "--keylog",
            newest.parent / "client0.keys", "--host", "news.example", "--out", tmp_path / "out")
        return (tmp_path / "out").read_bytes()[VERSION_AT]

    add = "decoy", "add", "news.example", "--address=192.0.2.1", "--profile", newest
    ctl("apply")
    before = contents(folder)
    assert learned_version() == 5
    (folder / "bundle.txt").rename(tmp_path / "public.txt")
    assert learned_version() == 5
    assert "would cut off clients" in ctl(*add, ok=False)
    (tmp_path / "public.txt").rename(folder / "bundle.txt")
    for words in (add, ("decoy", "add-batch", newest)):
        assert "would cut off clients" in ctl(*words, ok=False)
    assert contents(folder).items() >= before.items()
    assert "set station profile_version 7" in ctl("status")
    assert "must be 5 or 7" in ctl("set", "station", "profile_version", "8", ok=False)

    ctl("set", "station", "profile_version", "7")
    assert learned_version() == 7
    ctl(*add)
    assert "profile_version" not in ctl("status")
