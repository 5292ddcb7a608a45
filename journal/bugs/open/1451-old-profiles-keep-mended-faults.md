# Bug 1451: old profiles keep faults that have been mended (partly open)

**Found** by a reviewer (a model), among what [bug 421](../fixed/0421-survey-misses-bbr.md), [bug 791](../fixed/0791-a-finished-visit-passed-for-abandoned.md) and [bug 401](../fixed/0401-lost-ack-shortens-the-keep-alive.md) had left. It was once listed as K14.

**Cause.** Nothing looked at a listed profile again for 30 days, and never if it was listed by hand.

**Fix.** A survey at once learns a site again whose profile is from 0.4.0 or earlier, or does not suit the persona. The daily survey also checks the sites that were listed by hand, with handshakes alone.
It unlists one whose TCP is no longer its profile's.

**Cost.** About six connections a day to each such address. The survey exits with 1 if it cannot reach one.

**Open.** A profile that was listed by hand keeps wrong timers until it is learned again. No program can mend it, since it does not hold the capture that they came from.
A probe that loses the first keep-alive on all its connections sees exactly what a server with a longer timer sends.

**Tests.** `test_a_site_that_was_listed_by_hand_is_checked_too`, `test_a_profile_of_an_earlier_learner_is_learned_again`.
What is left shows in `test_a_profile_that_was_listed_by_hand_keeps_no_wrong_timer`, which is expected to fail.
