# Bug 286: after two link ports swapped names, the next daemon reversed the tap

**Found** by an independent tester (a model) that tested the operator's tools.

**Showed** on a restart before the fleet file was corrected. The daemon detached a working data path, started empty with its sides reversed, and said `ready`. The decoy was heard, and no user got a page.

**Cause.** A data path on other interfaces than the fleet file's was taken for none. [Bug 239](0239-renamed-port-cut-the-link.md) had mended only the running daemon.

**Fix.** A daemon refuses to start if a pinned link is alive on another interface than the file names, as it does for another id or layout. The data path goes on meanwhile, and `--check` says the same.
To follow the pinned links silently was rejected: it would hide the wrong file until the next reboot.

**Cost.** To move a tap to other interfaces now takes `--detach`. A restart did that unasked before, and killed its flows.

A reboot could swap the names too, by reading. So the tap's record has both link ports' names and Ethernet addresses, and the daemon refuses to start if a name that the fleet file has kept has gone to the other card. At first a reload did not renew the names, and a second tester (a model) reversed a tap by a swap, a corrected file and a reboot. That fix caused [bug 353](0353-exchanged-ports-refused.md).

**Left.** Nothing detects cables that were swapped, a tap that has lost its record, or names that a driver's reload swaps under a running daemon. Such a tap is like a route with no tap ([bug 10](../open/0010-route-leaves-the-taps.md)).

**Test.** `test_no_daemon_starts_with_the_sides_of_a_running_link_reversed`, and `test_nor_after_a_reboot_that_has_swapped_their_names`.
