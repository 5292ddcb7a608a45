# Bug 1632: a fault of the operator's machine unlists sound sites one after another

**Found** by a tester (a model), who tried to break the fixes that followed 0.5.0.

**Showed** with a broken curl: 3 of 4 sites were unlisted in 29 days.

**Cause.** The week of [bug 1453](1453-survey-keeps-a-dead-site.md) began when most other sites passed. But those were unchanged, so they had not been visited.

**Fix.** A failure in the visits or probes starts the week only if the same survey learned another site.

**Cost.** A site that cannot be learned stays listed until a week after another is learned, which takes up to 30 days. Each survey meanwhile exits with 1.

**Test.** `tests/lab/survey/test_survey_records.py`: `test_a_broken_visitor_starts_no_sites_week`.
