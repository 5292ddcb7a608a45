# Bug 1380: a watch that reached the witness late was lost to a wiped tap

**Found by** the spin model, and once listed as K1. It was never seen on the programs.

**How it showed.** A tap stores a watch, answers, and is wiped. It catches up from a witness that has yet to get that watch. The relay then has every answer and claims, and the first tap lets the decoy be heard.

**Cause.** The model assumed that this cannot happen, and the docs said that the code had no safeguard. That was wrong: it had two halves of one.
A relay claims only if all taps stored the watch within 160 ms, and a witness waited 160 ms before it listed its entries. But the relay's half had no test, and the two bounds were equal.
A relay knows a tap's clock only to half a round trip, so up to 240 ms can pass for 160.

**Fix.** A witness waits 240 ms. The model has both rules in the place of the assumption, and fails without either (`WATCH_SPREAD`, `WITNESS_WAITS`).

**Cost.** A tap that starts empty is ready 30 ms later.

**Test.** `Readiness.AWitnessPassesOnAWatchThatWasStillOnItsWay`, `HandoffTest.Rule1SoIsOneTakenLongAfterAnotherTaps`, and the model.
