# Bug 1508: a censor sees calls, the daily cap and a persona from another system (open)

**Found by** models, in checks of 0.5.0 and earlier, and once listed as K13.

**How it shows.** It also sees empty handshakes to a decoy that has changed its HTTP version, and a site may answer the made-up cookie differently.

**No fix has been tried since.** The [threat model](../../../docs/design/threat-model.md) has each case.

**Test.** `CallTest.TheRateOfVisitsDoesNotShowACall` is expected to fail. The other cases have none.
