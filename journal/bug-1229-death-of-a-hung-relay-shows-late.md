# Bug 1229: the death of a relay that had hung shows late

**Found by** a tester (a model), on the running programs, while trying to break the fix of bug 1100.

**How it showed.** A relay hung for 75 s and was then killed. Its programs got their errors 3.5 to 9 s later, where 5 s are promised.

**Cause.** Only a probe learns of the death, and after 45 s of silence probes keep to the idle budget.

**Not fixed,** for the reasons of [bug 1101](bug-1101-chats-resume-late.md).

**Test.** `NoLightDecoy.TheDeathOfARelayThatHadHungShowsWithinFiveSeconds` is expected to fail.
