import pytest

from bench.rules import MUTANTS, Mutant
from lab.runtime import ROOT


@pytest.mark.parametrize("mutant", MUTANTS, ids=lambda mutant: mutant.name)
def test_each_safeguard_is_where_the_benchmark_takes_it_out(mutant: Mutant) -> None:
    assert mutant.text() != (ROOT / "src" / mutant.file).read_text()
