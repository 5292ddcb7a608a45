"""Whether a survey lists stock servers: nginx on each kernel, behind each kind of network card."""

import sys
from pathlib import Path

from bench.report import Figure, parser, report
from lab import guest, session
from lab.plan import Options
from lab.runtime import BIN


def is_listed(kernel: Path, card: str, control: str, queue: str, seed: int) -> bool:
    options = Options(clients=1, decoys=("docs",), catalogue=2, product=False, seed=seed)
    with session.running("stock", options) as lab:
        name, folder = guest.start(lab, kernel, card, control, queue), lab.dir / "station"
        folder.mkdir()
        for words in (["init"], ["set", "station", "roots", str(lab.ca_file)],
                      ["decoy", "survey", name, *"--visits 20 --pause 0 --seconds 1".split()]):
            done = lab.run("operator", [BIN / "refractctl", *words], cwd=folder, text=True,
                           capture_output=True)
    print(f"{kernel.name}, {card}: {done.stdout}{done.stderr}", file=sys.stderr)
    return done.returncode == 0


def main() -> bool:
    arguments = parser(__doc__)
    arguments.add_argument("kernels", nargs="+", type=Path,
                           help="Debian's linux-image packages; the cloud ones have only virtio")
    arguments.add_argument("--cards", nargs="+", choices=guest.CARDS, default=list(guest.CARDS))
    arguments.add_argument("--control", choices=["cubic", "bbr"], default="cubic")
    arguments.add_argument("--queue", choices=["pfifo_fast", "fq"], default="pfifo_fast")
    options = arguments.parse_args()
    listed = [is_listed(kernel, card, options.control, options.queue, options.seed)
              for kernel in options.kernels for card in options.cards]
    return report("stock", options.seed,
                  [Figure("stock servers listed", sum(listed), "", len(listed), ratio_at_least=1)])


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
