# Bug 1046: a survey went on visiting a site that had opted out

**Found** by a tester (a model), on the programs of 0.5.0.

**Showed** as 11 requests after the opt-out, and with `--upload-page` as 11 uploads of 200 KB. A site that was due to be learned would have got all its visits.

**Cause.** A survey read the opt-outs once, at its start. Only the recorder looked again, and only before each visit.

**Fix.** Every connection, request of the crawler and visit first looks at the opt-outs that were last saved, for the site and for the one that embeds it. That covers `decoy check` and `profile probe` too.
A browser that visits another site still fetched whatever that one embeds, until [bug 1349](1349-embedder-loads-an-opted-out-host.md).

**Cost.** The fleet file is parsed once for each contact.

**Test.** `tests/lab/survey/test_survey.py`: `test_a_survey_stops_at_an_opt_out`.
