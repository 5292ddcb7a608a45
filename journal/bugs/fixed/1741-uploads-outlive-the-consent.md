# Bug 1741: users went on uploading to a site whose consent had ended

**Found** by a tester (a model), who tried the operator's tools on the real programs.

**Showed** as 6 and 7 uploads in 40 s from one user with the newest bundle, after a survey had unlisted the site. An editor's older copy of the fleet file also listed its profile of POSTs again.

**Cause.** Only a survey compared a profile with the consent (bug 1343), and a client keeps an unlisted site's starter.

**Fix.** Every change compares them. One that would newly list such a profile leaves the site as it is in force. While a site is unlisted with one, the bundle has the marks of its starters, as for an opt-out, which clients of 0.5.0 obey too.

**What lost,** on paper. To mark the old starters also after a survey that passes. Relays then still take those flows over, and they may be a user's only way to the new starter.

**Cost.** A user with no other working decoy needs a bundle by hand once the site is back.

**Tests.** `test_a_consent_ends_though_that_survey_fails`, `test_an_editors_older_copy_brings_no_consent_back`.
