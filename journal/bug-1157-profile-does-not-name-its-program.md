# Bug 1157: another program's visits in HTTP/1.1 can be listed (open)

**Found** by a tester (a model), by reading.

**Showed** as a `decoy add` of curl's visits at a station whose persona is chromium. By reading, `add-batch` does the same, and so does a site that was unlisted while the persona changed.

**Cause.** Such a profile does not say which program made it. Its User-Agent does not tell, since surveys give curl a browser's.

**Why it stays open.** The learner would have to note the kind of hello in the profile, which changes a stored format.

**Test.** `tests/operator/test_refractctl.py`: `test_curls_visits_in_http_1_are_not_listed_for_chromium`, which is expected to fail.
