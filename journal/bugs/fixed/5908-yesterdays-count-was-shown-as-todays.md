# Bug 5908: the page showed yesterday's count as today's

**Found by** a tester (a model), in 0.6.0.

**How it showed.** A page that stayed open and disconnected over midnight said "18.9 of 5 MB".

**Cause and fix.** With no client running, the count was read only when the page was opened. It is now read again when the date changes, at no cost.

**Test.** `test_a_damaged_invitation_is_replaced_and_the_count_ends_with_its_day`
