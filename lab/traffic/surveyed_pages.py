"""The only pages that the lab writes for its surveyed sites: a gallery's, and a map's."""

import shutil
from pathlib import Path

from lab.traffic.sites import SURVEYED

_MAP = """<link rel="stylesheet" href="leaflet/leaflet.css">
<script src="leaflet/leaflet.min.js"></script><div id="map" style="height: 90vh"></div>
<script>
const six = number => String(number).padStart(6, "0");
L.tileLayer("https://relief.example/{z}/{row}/{row}_{column}.jpg",
            {row: at => six(at.y), column: at => six(at.x)})
  .addTo(L.map("map", {crs: L.CRS.EPSG4326}).setView(%s, %d));
</script>"""
_VIEWS = {"index": ([0, 0], 1), "africa": ([0, 20], 2), "asia": ([35, 90], 2),
          "americas": ([10, -80], 2), "europe": ([50, 15], 3), "oceania": ([-25, 140], 3)}


def write_pages(folder: Path, pages: dict[str, str]) -> None:
    folder.mkdir()
    links = " ".join(f'<a href="{name}.html">{name}</a>' for name in pages if name != "index")
    for name, body in pages.items():
        (folder / f"{name}.html").write_text(f"<!doctype html><title>{name}</title>{links}{body}")


def write(folder: Path) -> None:
    pictures = {path.stem: f'<img width="100%" src="https://pictures.example/{path.name}">'
                for path in sorted(Path(SURVEYED["pictures"].root).iterdir())}
    write_pages(folder / "gallery", {"index": next(iter(pictures.values()))} | pictures)
    write_pages(folder / "atlas", {name: _MAP % view for name, view in _VIEWS.items()})
    shutil.copytree("/usr/share/javascript/leaflet", folder / "atlas/leaflet")
