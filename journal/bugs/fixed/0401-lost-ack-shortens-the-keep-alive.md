# Bug 401: one lost ACK makes a probe store the wrong keep-alive

**Found** by an independent tester (a model) that tried to break the fix of [bug 352](0352-no-keep-alive.md), which caused it.

**Showed** with nginx at `so_keepalive=20:3:5`, when the packets of `profile probe` were lost for 2.5 s around the first keep-alive. It stored 3 s and reported no fault in 3 of 3 runs, and 20 s in both runs without loss.
Relays then sent a keep-alive after each 3 s of silence, on 8 of 10 flows in the last run. That lasts until the site is probed again. A survey runs the same code, unattended.
It takes a server that repeats a keep-alive sooner than it sends the first. Caddy's two times are equal.

**Cause.** The probe kept the shortest silence of one connection, on the ground that a loss can only lengthen one. But if our answer is lost, the server asks again after its retry interval.

**The same connection misled it in three more ways,** each shown by a test. A lost first keep-alive stored 6 s for 3 s if the server's timeout came before a third, and none if it came before the repeat.
And if the server's last records were lost, the FIN behind them passed for a keep-alive: 7 s, its timeout, were stored for a server that sends none.

**Fix.** Only a connection's first keep-alive counts, since no loss can bring that one forward, and a segment that comes out of order is none. The probe watches two connections and stores the shorter silence. It stores none only if neither saw one.
The second begins once the odd records are done, so the site sees no more connections at once than before. It falls silent about 5 s or more after the first, which is longer than any outage that a probe survives.
If it sees a keep-alive while the wait for the timeout lasts, a third begins at once. By Linux's timer wheel a long timer is late by up to an eighth, and a timer that is set just after another has fired gives what the later silences of one connection gave. That is reasoned, not measured.

**What lost,** on paper.

| Option | Why not |
|---|---|
| The first silence of one connection | A lost keep-alive lengthens it. |
| A shorter silence only if it recurs | An outage makes repeats recur. And 30 s and then 15 s may be a lost answer or a lost keep-alive. |
| Two connections from the start | One outage hits both, and a site that allows three connections would be refused. |

**Cost.** One or two more visits for each probe. It ends later by the time that the odd records take, or 5 s, and at worst by one keep-alive's silence more. No format changes.

**Limits.** If the first keep-alive is lost on every connection, too long a time or none is stored. The learner reads a capture by the old rule, but a probe that can tell replaces its figure.

**Tests.** `test_a_lost_ack_does_not_shorten_the_keep_alive_that_a_probe_learns`, `test_a_lost_keep_alive_is_not_taken_for_a_later_one_or_none` and `test_a_fin_behind_lost_records_is_not_taken_for_a_keep_alive`.
