"""Takes one safeguard at a time out of the real sources, and sees whether the simulator notices."""

import json
import shlex
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

from bench.report import Figure, parser, report
from bench.sim import section, simulate
from lab.runtime import BIN, ROOT, in_parallel

BUILD = BIN.parent
MOST_RUNS = 40
# The one source file that compiles the tap's data path natively.
DATA_PATH = "tap/soft_path.cpp"


@dataclass(frozen=True)
class Mutant:
    name: str
    file: str
    old: str
    new: str
    faults: str

    def text(self) -> str:
        whole = (ROOT / "src" / self.file).read_text()
        if whole.count(self.old) != 1:
            raise ValueError(f"{self.file} no longer has '{self.old}' exactly once")
        return whole.replace(self.old, self.new)


MUTANTS = [
    Mutant("2: a second gate is ignored", "relay/handoff/handoff.cpp",
           "failure_ = Outcome::kManyGates;", "", "none"),
    Mutant("3: any tap forwards the decoy", "tap/path/forward.hpp",
           "entry.has_strayed = 1;", "return Verdict::kToClient;", "reroute"),
    Mutant("4: the gate keeps no will", "tap/path/gate.hpp",
           "raw::assign(entry.will, claim.will);", "", "kill-relay"),
    Mutant("5: a repeated claim is refused", "tap/path/gate.hpp",
           "succeeds || old.is(claimant, claim.epoch)", "succeeds", "none"),
    Mutant("6: the offer is bound to nothing", "crypto/offer.cpp",
           "{server_random, earlier.digest()}", "{}", "alter"),
    Mutant("7: the gate ignores the count", "tap/path/gate.hpp",
           "old.packets == claim.passed", "true", "none"),
    Mutant("8: the decoy is never reset", "tap/path/forward.hpp",
           "turn_into_reset(host, key.client, key.decoy, 64)", "false", "reroute"),
    Mutant("9: a closed entry eats a new connection", "tap/path/forward.hpp",
           "!could_be_of(host.scratch, entry, now)", "false", "reroute"),
    Mutant("A: a reset is sent at once", "relay/speaking/stragglers.cpp",
           "now) + takes -", "now) -", "wipe-tap"),
    Mutant("D: a wiped tap is ready at once", "tap/roll_call.cpp",
           "counts.awaited == 0 && now - alone_at_ >= backplane::kRollCall", "true",
           "wipe-tap"),
    Mutant("12: a tap's clock is taken for ours", "relay/flow.cpp",
           "tap.to_local(message.header.time);", "message.header.time;", "none"),
    Mutant("10: the gate ignores epochs", "tap/path/entry.hpp",
           " && owner == peer && epoch == at_epoch", "", "pause-relay"),
]


def build(mutant: Mutant, folder: Path) -> Path:
    """Compiles one changed file, and links it in front of the libraries."""
    changed = folder / mutant.file
    changed.parent.mkdir(parents=True)
    changed.write_text(mutant.text())

    is_header = changed.suffix == ".hpp"
    source = ROOT / "src" / (DATA_PATH if is_header else mutant.file)
    entries = json.loads((BUILD / "compile_commands.json").read_text())
    compiler, *flags = shlex.split(next(e["command"] for e in entries if e["file"] == str(source)))
    subprocess.run([compiler, f"-I{folder}", *flags[:flags.index("-o")], "-w", "-o",
                    folder / "mutant.o", "-c", source if is_header else changed], check=True)

    commands = subprocess.check_output(["ninja", "-t", "commands", "-s", "bin/refract-sim"],
                                       cwd=BUILD, text=True)
    program = folder / "refract-sim"
    link = commands.replace("-o bin/refract-sim", f"{folder / 'mutant.o'} -o {program}")
    subprocess.run(link, shell=True, cwd=BUILD, check=True)
    return program


def hunt(mutant: Mutant, seed: int) -> tuple[int, list[str]]:
    """The runs that it took to see a violation or a flaw, and its kinds."""
    with tempfile.TemporaryDirectory() as folder:
        program = build(mutant, Path(folder))
        for run in range(1, MOST_RUNS + 1):
            counts = simulate("--seed", seed + run, "--faults", mutant.faults, "--busy", 5,
                              program=program, quiet=True)
            if violations := section(counts, "violation") | section(counts, "flaw"):
                return run, sorted(violations)
    return MOST_RUNS + 1, []


def main() -> bool:
    seed = parser(__doc__).parse_args().seed
    results = in_parallel(lambda mutant: hunt(mutant, seed), MUTANTS, threads=6)
    figures = [Figure(mutant.name, runs, "runs to catch", at_most=MOST_RUNS)
               for mutant, (runs, _) in zip(MUTANTS, results)]
    return report("rules", seed, figures,
                  caught_by={mutant.name: kinds for mutant, (_, kinds) in zip(MUTANTS, results)})


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
