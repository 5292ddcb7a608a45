# Bug 1934: a full disk at the first `up` made every later one fail

**Found by** a tester (a model), in the fix of [bug 1327](1327-a-broadcast-shows-the-client-after-down.md).

**Cause.** The failed write left an empty count of addresses, which the client's account could not read.

**Fix.** The count is written under another name, and then renamed. That has no cost.

**Test.** `test_up_works_once_a_full_disk_has_room_again`.
