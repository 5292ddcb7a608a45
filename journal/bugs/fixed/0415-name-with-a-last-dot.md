# Bug 415: a name with a last dot left its site to the surveys

**Found** by an independent tester (a model) that gave names as `dig` prints them.

**Showed** after `decoy add NAME.`, whose addresses the next survey overwrote, and after `decoy opt-out NAME.`, when each daily survey failed.
By the same cause `decoy check NAME.` went ahead with a site that had opted out, and `decoy remove NAME.` was refused.

**Cause.** Each use of a name tidied it anew, and only the look-up in the fleet file took the dot off. So the site's record was not found.

**Fix.** `config::host_name` spells a name once, where it enters: on the command line, in a list and in the fleet file.

**Cost.** For a row with `NAME.`, `decoy import` reads `NAME.profile`, where it read `NAME..profile`.

**Test.** `tests/operator/test_refractctl.py`: `test_a_name_with_a_last_dot_takes_its_site_from_the_surveys`, `test_a_last_dot_does_not_get_a_check_past_an_opt_out`.
