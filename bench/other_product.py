"""Builds this checkout's load generators around the cores of REFRACT_PRODUCT.

A crowd holds client cores, and the simulator all three kinds, so their own programs would measure
this checkout whatever the variable says. The other checkout must have been built whole.
"""

import hashlib
import json
import shlex
import shutil
from functools import cache
from pathlib import Path

from lab.runtime import BIN, CACHE, CORES, PRODUCT, ROOT, in_parallel, locked, run

_SHARED = ("bench/crowd/waits.?pp", "lab/linksim/stalls.hpp")
# What is taken from this checkout. The rest joins the cores to the bed, and comes with the cores.
_OURS = {"bench-crowd": ("bench/crowd/main.cpp", *_SHARED),
         "bench-design-load": ("bench/design_load/*pp", *_SHARED)}


def _build(name: str, files: list[Path], link: list[str], folder: Path) -> None:
    for file in files:
        copy = folder / file.relative_to(ROOT)
        copy.parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(file, copy)
    commands = {Path(each["file"]): shlex.split(each["command"])
                for each in json.loads((BIN.parent / "compile_commands.json").read_text())}

    def compile_one(source: Path) -> Path:
        compiler, *flags = commands[source][:commands[source].index("-o")]
        copy = folder / source.relative_to(ROOT)
        run([compiler, f"-I{folder}/bench", f"-I{folder}/lab",
             *(flag.replace(f"-I{ROOT}", f"-I{PRODUCT}") for flag in flags),
             "-c", copy, "-o", copy.with_suffix(".o")])
        return copy.with_suffix(".o")

    sources = [file for file in files if file.suffix == ".cpp"]
    replaced = tuple(f"{name}.dir/{source.name}.o" for source in sources)
    compiler, *rest = [word for word in link if not word.endswith(replaced)]
    rest[rest.index("-o") + 1] = str(folder / name)
    run(["env", "--chdir", PRODUCT / "build", compiler, *in_parallel(compile_one, sources, CORES),
         *rest])


@cache
def program(name: str) -> Path:
    if PRODUCT == ROOT:
        return BIN / name
    files = sorted(file for pattern in _OURS[name] for file in ROOT.glob(pattern))
    link = shlex.split(run(["ninja", "-C", PRODUCT / "build", "-t", "commands", "-s",
                            f"bin/{name}"]).split("&&")[1])
    digest = hashlib.sha256()
    for file in (*files, PRODUCT / "build" / "bin" / name):
        digest.update(file.read_bytes())
    folder = CACHE / "other-product" / f"{name}-{digest.hexdigest()[:12]}"
    with locked(folder.with_suffix(".lock")):
        if not (folder / name).exists():
            _build(name, files, link, folder)
    return folder / name
