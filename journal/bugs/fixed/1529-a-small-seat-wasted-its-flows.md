# Bug 1529: a small seat spent its flows on decoys that lead to no relay

**Found** by a developer (a model), in the promise check's record of bug 1545, of which it is one cause.

**How it showed.** A user in line, whose only working decoy was `feed`, sent ten flows in 38 s to the four others, and none to it.

**Cause.** The cheapest room was sought among all decoys. Those with much room won even at their small chance of working, and each try used up the seat's pause.

**Fix.** A small seat takes a decoy that has only ever failed only if no other has room. In the client's model 1,000 bytes then took under 5 s, where they had taken 13 to 24. With a feed that sets no cookie they took 7 to 24 s, against 30 to 43.

**Cost.** A decoy that begins to work while its user is in line may be found only in the next turn.

**Test.** `SmallSeat.ItsFlowsGoToTheDecoyThatWorks*`. The check has not been run again.
