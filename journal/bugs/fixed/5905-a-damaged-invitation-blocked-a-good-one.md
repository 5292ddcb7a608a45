# Bug 5905: a damaged stored invitation blocked a good one

**Found by** a tester (a model), in 0.6.0.

**How it showed.** With `given.bundle` cut short, the page answered every good invitation with an English message about that file.

**Cause and fix.** The client insisted on a pin that it could not read. A damaged file now counts as none, so the next bundle is a first one, and the user must confirm its publisher. A file that cannot be read at all is still an error.

**Cost.** The publisher is forgotten, as it was when the user deleted the file.

**Tests.** `ForgetsThePublisherOnlyOnceItHasReadADamagedBundle`, `test_a_damaged_invitation_is_replaced_and_the_count_ends_with_its_day`
