# Bug 432: a CUBIC site was refused once it had seen reordering

**Found by** one run of the lab tests. From some point on, every trial of [bug 421](0421-survey-misses-bbr.md) from one address went wrong: CUBIC "kept 15 segments of 10", and Reno 14. A survey would have unlisted that site.

**Cause.** Linux remembers for each client address how far packets were reordered. Such a server waits for a timer before it calls a segment lost, and widens its window at each SACK meanwhile.
The trial sent nine at once. A route with `reordering 4` or `12` gives the same kind of wrong answer every time. That the failing lab's server held such a note is inferred: it was gone before anyone looked.

**Fix.** The trial reports one segment, waits for the repeat, and then reports the rest. Every server then goes by its timer, and its window grows by one at most, which changes neither CUBIC's 7 nor Reno's 5.

**What lost.** Calling such a try spoiled: the site would stay listed, but could never be listed from that address. Switching the servers' memory off in the lab would have hidden the bug.

**Left.** A server without SACK has no such timer, and still gets all reports at once. If it also remembers reordering, it is likely to be refused. That was not tried.

**Test.** `test_a_server_that_remembers_reordering_is_judged_alike`. Four of its six cases fail without the fix.
