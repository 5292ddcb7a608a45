# Bug 6183: a decoy whose route begins to cross a tap is found late (open)

**Found by** a developer (a model), by reading what the client remembers.

**How it shows.** A decoy that answers and has never been taken over rests for up to 8.5 minutes. If its route then crosses a tap, a new client would use it at once, and this one does not. A client that says `little room` tries it sooner.

**Why it is left.** Most such decoys stay untapped, and each try costs a whole visit. A try a minute for each would be eight times the waste, for every user with mixed routes. That was not measured.

**Test.** `AssessmentTest.NoDecoyRestsForTwoMinutes`, expected to fail.
