# Bug 5210: a lowered cap left destinations waiting (fixed)

**Found by** a tester (a model), through the library.

**How it showed.** A cap was set over 2 MB below the day's bytes. The destination had no reset after 60 s.

**Cause.** The overdraft, which pays for telling the relay, was counted from the new cap, and so was spent already.

**Fix.** The allowance never falls below what was spent within the former one. The destination was then reset after 0.2 s.

**Test.** `HeldError.ACapThatIsSetFarBelowTheDaysBytesStillHasTheRelayTold`.
