# Bug 267: outdated clients hid a relay's dead uplink

**Found** by a reviewer (a model), by reading.

**Showed** in the relay's test rig. A relay with a few misses from clients with an old bundle, which every relay has, reported the same figure with a dead uplink as with a sound one. So it drew the new users, as in bug 212.

**Cause.** A ping carried the larger of the two counts, and dials in vain count for two digits at most.

**Fix.** It carries their sum. A field of their own that outranked the misses would let one user's bad name send everyone to an outdated relay again.

**Cost.** Where a quiet relay has both misses and a user with a bad name, an outdated relay needs up to four times as many refusals before it is passed over. A dead relay that is passed over gets no new misses, so while outdated clients keep coming it still draws some users.

**Test.** `SessionTest.DialsInVainShowBesideTheMissesThatEveryRelayHas`.
