# Bug 1960: an interrupted survey ends a consent, and keeps its POSTs listed (open)

**Found by** a tester (a model), at 4b0cb737.

**How it showed.** After `decoy survey SITE` without `--consent`, and Ctrl-C, `bundle` signed the profile of POSTs again, 3 of 3 times.

**Cause.** By reading, `end_consents` writes only the record, and `keep_ended_consents` skips a site that stays listed.

**Fix.** None has been tried.

**Test.** None yet.
