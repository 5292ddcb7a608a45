# Bug 3470: a relay that is removed while it runs delivers a request after its error (open)

**Found by** a tester (a model), on the running programs, in [a record under faults](../../runs/record-after-final-errors.md).

**How it shows.** A site has stopped reading, so the relay holds most of a request of 600 KB. The relay loses the backplane, and the operator, who takes that for a loss of power, removes it. The program is reset 2.4 s later.
The site reads again 38 s after that error, and gets the whole request, 2 of 2. A program that has asked again has it done twice.

**Cause.** Taps take a removal for [proof of death](../../decisions/final-errors.md), but it stops nothing. A relay that reads a fleet file without its own name keeps its old settings and its streams. One that is cut off may never get that file.

**Not fixed.** A relay could reset its streams when it reads of its removal, which helps only if the file reaches it. The manual says to switch a relay off before removing it. With the relay killed first, nothing followed the errors.

**Test,** expected to fail: `test_no_request_follows_the_error_that_a_removal_gives`.
