# Bug 1046: a survey went on uploading to a site that had opted out

**Found** by a tester (a model), on the programs of 0.5.0.

**Showed** as 11 further uploads of 200 KB, when `decoy opt-out` was run during `decoy survey --consent --upload-page`.

**Cause.** That of [bug 1151](bug-1151-survey-visits-after-an-opt-out.md): a survey read the opt-outs only at its start.

**Fix.** That of bug 1151, since an upload is part of a visit. The browser's first visit, which only fetches cookies, now looks at the opt-outs too.

**Test.** `tests/lab/survey/test_survey.py`: `test_a_survey_stops_at_an_opt_out`. It visits with curl; only the tester's script tried uploads.
