# Bug 1451: old profiles keep faults that have been mended

**Found** by a reviewer (a model), among what [bug 421](0421-survey-misses-bbr.md), [bug 791](0791-a-finished-visit-passed-for-abandoned.md) and [bug 401](0401-lost-ack-shortens-the-keep-alive.md) had left. It was once listed as K14.

**Cause.** Nothing looked at a listed profile again for 30 days, and never if it was listed by hand.

**Fix.** A survey at once learns a site again whose profile is from 0.4.0 or earlier, or does not suit the persona. The daily survey also checks the sites that were listed by hand, with handshakes alone.
It unlists one whose TCP is no longer its profile's.

**Cost.** About six connections a day to each such address. The survey exits with 1 if it cannot reach one.

**Open.** A profile that was listed by hand keeps wrong timers until it is learned again. No program can mend it, since it does not hold the capture that they came from.
A probe that loses the first keep-alive on all its connections sees exactly what a server with a longer timer sends.

**Tests.** `test_a_site_that_was_listed_by_hand_is_checked_too`, `test_a_profile_of_an_earlier_learner_is_learned_again`.

## Mended later

**Fix.** The timers come from the probe and not from the capture, so a survey can renew them. It makes one visit of such a profile each day, and waits for the server to end the idle connection. If that comes at another time, it runs the whole probe, and lists the result if that agrees. A profile of 0.4.0 or earlier cannot be listed anew, and gets a warning. A change of another timer alone stays unseen, which the manual says. The cost is one visit a day to each such site, and its idle timeout in the survey's time.

**Test.** `test_a_profile_that_was_listed_by_hand_keeps_no_wrong_timer`.
