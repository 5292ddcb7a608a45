# Bug 248: one user's bad name sent new users to a relay that was out of date

**Found** by an independent tester (a model) that tried to break the fix of bug 212, which caused it.

**Showed** when a program asked once a second for a name that does not exist. Taps passed over the only good relay, and a new user had no page in 60 s.

**Cause.** Dials in vain were reported in the same field as bug 135's misses, and could outnumber any of those.

**Fix.** They count for three misses at most. That still loses to a relay with none, and wins once the outdated relay has turned eight flows away.

**Test.** `SessionTest.TapsAreToldOfDialsInVainUntilADestinationAnswers`.
