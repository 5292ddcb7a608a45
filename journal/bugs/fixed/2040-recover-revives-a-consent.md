# Bug 2040: `recover --from` revives an ended consent

**Found** by a tester (a model), on the real programs.

**Showed** as 40 and 43 POSTs at the site, in two runs, after a relay that had missed the consent's end was chosen.

**Cause.** The merge of branches never compares survey records.

**Fix.** The end of a consent is in the state's [log of refusals](../../decisions/refusals.md), which every merge unites, and which outranks the site's record.

**Test.** `test_a_consent_that_only_a_tap_saw_end_stays_ended`, `Branches.EveryNoWinsAndNoOtherTapIsLost`.
