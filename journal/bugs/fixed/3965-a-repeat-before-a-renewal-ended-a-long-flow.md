# Bug 3965: a client's repeat just before a renewal ended a long flow (fixed)

**Found by** the promise check, as 7 `died_without_cause` in `lasting` 910039.

**How it showed.** Minutes after the last fault, the machine stalled for 0.5 s, and some clients sent a segment again. One relay then released seven flows at once, and their clients drew bare resets. Each had been that relay's for 160 or 240 s.

**Cause.** An owner renews its notice every 40 s. It gives up a flow that is over 140 s old if a tap has not answered the last renewal, since that tap will forget the flow.
But a tap that sees a client repeat itself doubts the owner, which then owes it a notice within 100 ms. Both waited in one list, so a doubt just before a renewal passed for a tap that had been silent for 40 s.

No stall is needed. A censor could have made clients repeat themselves, and seen only refracted flows end so.

**Fix.** Only the taps that have not answered since the renewal count. One that falls silent later is caught at the second renewal after its last answer, as before, which is 40 s inside its lease.

**Test.** `VoiceTest.AnOldFlowOutlivesATapsDoubtJustBeforeItsRenewal`.
