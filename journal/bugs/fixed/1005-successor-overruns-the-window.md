# Bug 1005: a successor sent data beyond the client's window

**Found** by a tester (a model), on the programs of 0.5.0.

**Showed** when a relay was killed during a download that the client's window limited: 13 flows in 24 kills sent up to ten segments too many. Linux never does.

**Cause.** A successor guesses a window of 65,535 bytes from its own next byte. The guess outlived the truth in two ways.
Writes that had fallen due left before the client's first segment, or a tap's report of it, was read.
And that segment could not make the window smaller, since it passed for no newer than the guess.

**Fix.** The first segment's window is taken before any due write runs, and every segment is newer than the guess.
A successor that has neither a segment nor a report still guesses.

**Cost.** None.

**Test.** `tcp_test`: `SuccessorKeepsToTheWindowOfTheFirstAcknowledgement`.
