# Bug 6091: `relay remove` accepts an idle relay that is not draining (open)

**Found by** a tester (a model), who tried to break the fixes to `refractctl`.

**How it showed.** A tap missed the removal, so the relay took a new stream. The next `apply` reset its program, and 5 s later the site read the whole request.

**Cause.** Its streams are counted once, and the relay that leaves is never sent the change. By reading, a short window exists with no fault too.

**Fix.** None yet. The relay should itself report that it drains, and has no stream. Draining it first avoids the bug.

**Cost.** None.

**Test.** `test_a_relay_that_is_removed_takes_no_more_streams`, an expected failure
