# Bug 1960: an interrupted survey ended a consent, and kept its POSTs listed

**Found by** a tester (a model), at 4b0cb737.

**How it showed.** After `decoy survey SITE` without `--consent`, and Ctrl-C, `bundle` signed the profile of POSTs again, 3 of 3 times.

**Cause.** A change compared only a newly listed profile with the consent. One that was listed already was left to the survey.

**Fix.** The state notes the end ([bug 1961](1961-a-removal-drops-a-consents-marks.md)), and every change unlists such a site, unless the survey that ended the consent still runs. That survey holds a lock on `surveys/`, which dies with it.
So it is like any other killed command: the next change finishes it, and the daily survey is one.

**What lost,** on paper. To unlist the site in the survey's first step needs no lock. But connected users would drop it at once, and those with no other working decoy would be locked out for good, though the survey passes minutes later.

**Cost.** As before, the old profile is listed while the survey runs, and from a kill until the next change. The survey says so at its start.

**Test.** `test_the_next_change_ends_a_consent_whose_survey_was_cut_short`.
