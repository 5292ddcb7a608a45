# Bug 1229: the death of a relay that had hung shows late

**Found by** a tester (a model), on the running programs, while trying to break the fix of bug 1100.

**How it showed.** A relay hung for 75 s and was then killed. Its programs got their errors 3.5 to 9 s later, where 5 s are promised.

**Cause.** Only a probe learns of the death, and after 45 s of silence probes keep to the idle budget.

Taps also began their 3.3 s anew at the death, though the relay had long been silent.

**Fix.** When a stalled relay's kernel refuses, the whole stall counts as silence. Probes are more frequent too ([bug 1101](1101-chats-resume-late.md)). In the lab the errors came after 0.4 to 0.6 s.

**Cost.** A refusal that is forged on the backplane ends a paused relay's streams up to 3.3 s sooner than it did.

**Left.** With no light decoy the probes are still too few.

**Tests.** `QuietRelay.LosesThemAtOnceIfItIsKilledAfterALongStall` and `OneLightDecoy.TheDeathOf*`. `NoLightDecoy.TheDeathOf*` is expected to fail.
