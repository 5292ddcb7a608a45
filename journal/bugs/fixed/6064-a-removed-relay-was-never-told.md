# Bug 6064: a relay that ran from its own folder never read of its removal (fixed)

**Found by** a tester (a model), who tried to break the first half of the fix of bug 3470.

**How it showed.** `relay remove` of a relay with a stalled request exited with 0. The program was reset, and the site read the whole request ten seconds later.

**Cause.** A change goes only to the nodes that it lists. In the lab all nodes share one folder, which hid that.

**Fix.** The second half of that fix, which came later: `relay remove` refuses a relay that has streams. The tester's script now stops at that refusal. With `--force` such a relay is still not told, which is part of [bug 3300](../open/3300-acknowledged-bytes-follow-a-clients-own-error.md).

**Test.** `test_a_relay_is_removed_only_once_it_has_nothing_to_deliver`.
