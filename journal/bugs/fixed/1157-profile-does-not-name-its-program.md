# Bug 1157: another program's visits in HTTP/1.1 can be listed

**Found** by a tester (a model), by reading.

**Showed** as a `decoy add` of curl's visits at a station whose persona is chromium. By reading, `add-batch` does the same, and so does a site that was unlisted while the persona changed.

**Cause.** Such a profile does not say which program made it. Its User-Agent does not tell, since surveys give curl a browser's.

**Fix.** The profile did say it: it keeps each request's public fields, and a browser's have `Sec-Fetch-Mode`. A profile of HTTP/1.1 is now judged by that wherever one of HTTP/2 is judged by its settings: new ones, batches, and all at a change of persona.
That made the rule needless that a new persona needs every site learned again.

**What lost,** on paper. A new field for the kind of hello. It would say nothing of stored profiles, and see [the notes of a profile](../../decisions/profile-notes.md) for its price.

**Cost.** A program that is given all of a browser's fields passes for one, and cannot be listed for `libcurl`.

**Test.** `tests/operator/test_refractctl.py`: `test_curls_visits_in_http_1_are_not_listed_for_chromium`.
