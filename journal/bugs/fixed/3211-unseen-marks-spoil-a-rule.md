# Bug 3211: marks that do not show spoiled a rule for a direct site

**Found by** a tester (a model), on the running programs.

**How it showed.** The client said `"bank.example" is no rule`, which showed nothing wrong.

**Cause.** That of [bug 3210](3210-unseen-marks-change-a-password.md), or a byte-order mark where two files were joined.

**Fix.** The same.

**Tests.** `DirectRules.AreReadAsTheyLookOnTheScreen`.
