# Bug 2122: a leftover that lacked only its FIN never gave way

**Found by** a model, as a lead from reading. A developer (a model) showed it in a test.

**How it showed.** After an outage of the relay's way out, a destination had taken every byte of a failed stream, but never the FIN. Its socket stayed while someone asked for room, for up to 15 minutes.

**Cause.** Only a stream with bytes to deliver could count as stalled.

**Fix.** Any leftover can. As before, none does while the way out is cut.

**Cost.** If room is needed, such a destination gets a reset behind its bytes sooner.

**Test.** `UplinkTest.AFinThatNobodyTakesGivesWayOnceTheWayOutIsBack`.
