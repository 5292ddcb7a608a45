# Bug 202: a profile of over 8 MB that 0.3.0 had listed blocked every change

**Found** by an independent tester (a model) that tested the operator's tools, by reading.

**Showed** as the upgrade's first `apply` being refused, at a step where no profile may be replaced.

**Cause.** The fix of bug 144 judged every listed profile, not only new ones.

**Fix.** The limit holds for a profile that users do not have yet, and an old one draws a warning. So that this does not bring bug 144 back, a relay no
longer queues a message that is too large to leave. Clients then keep the starter of that decoy.

**Tests.** `test_a_listed_profile_of_any_size_holds_up_no_change` in `tests/operator/test_released.py`, and
`SessionTest.AProfileThatIsTooLargeToSendHoldsUpNoOtherMessage`.

**In a survey** the size check at first refused the whole change, so one large profile also held up another site's move. A tester found that by reading. The survey now checks each profile as it learns it, and leaves
only that site as it was. It was shown before and after in the lab, with 40 pages that each have 40 images with paths of 15,000 random letters. That takes over a minute, so the suite tests only the check, in `SurveyedProfile.*`.
