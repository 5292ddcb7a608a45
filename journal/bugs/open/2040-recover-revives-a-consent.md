# Bug 2040: `recover --from` revives an ended consent (open)

**Found** by a tester (a model), on the real programs.

**Showed** as 40 and 43 POSTs at the site, in two runs, after a relay that had missed the consent's end was chosen.

**Cause.** The merge of branches never compares survey records.

**Fix.** None has been tried. Survey the site by name again.

**Test.** None yet.
