# Bug 1346: the recorder opened a batch of the old persona

**Found** by a tester (a model), who tried the operator's tools on the real programs.

**Showed** for a site of HTTP/1.1, when the persona changed during a round.

**Cause.** Nothing judged such a batch against the persona.

**Fix.** That of [bug 1157](1157-profile-does-not-name-its-program.md). A round also ends if a survey has learned its site again, since the old server's visits would be dealt too.

**Cost.** That round's visits.

**Test.** `test_curls_visits_in_http_1_are_not_listed_for_chromium` covers the rule that batches share.
