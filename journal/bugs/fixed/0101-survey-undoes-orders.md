# Bug 101: a running survey undid `decoy remove` and `decoy add`

**Found** by an independent tester (a model) that tried the operator's tools by the guides.

**Showed** when either ran while a survey relearned that site. The survey replaced the operator's profile, and the next listed the removed site again.

**Cause.** At its end the survey compared only whether the site was listed, and wrote its record outside the folder's lock.

**Fix.** Under the lock, a job is dropped if the site's record, listing, addresses or profile have changed since it began. Records are written with
the rest of the change, and are part of the state, so that a restored folder brings none back.

**Test.** `tests/lab/survey/`: `test_a_survey_leaves_alone_what_was_changed_meanwhile`.
