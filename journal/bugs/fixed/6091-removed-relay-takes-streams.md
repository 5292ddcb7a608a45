# Bug 6091: `relay remove` accepts an idle relay that is not draining

**Found by** a tester (a model), who tried to break the fixes to `refractctl`.

**How it showed.** A tap missed the removal, so the relay took a new stream. The next `apply` reset its program, and 5 s later the site read the whole request.

**Cause.** Its streams are counted once, and the relay that leaves is never sent the change. By reading, a short window exists with no fault too.

**Fix.** The relay must itself say that it drains, and only then is its count of streams asked for. To have `relay remove` drain it first would have spared scripts a step, but would send the folder's changes to a relay that may be stolen.

**Cost.** A script that removes an idle, running relay must drain it first, as the guide always said. Four tests that removed one on the way to something else now give `--force`.

**Test.** `test_a_relay_that_is_removed_takes_no_more_streams`
