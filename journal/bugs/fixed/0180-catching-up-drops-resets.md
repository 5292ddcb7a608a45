# Bug 180: a tap that is catching up drops servers' resets

**Found** by an independent tester (a model) that tried to break the fix of bug 166.

**Shows** on an ordinary connection that the tap has seen begin. If its server has closed, the client's next request hangs, since the reset is dropped.

**Cause.** Such a connection is known by the client's numbers, and a closed socket's reset carries only the server's. To pass it by the ports alone could let a refracted flow's decoy be heard.

**Fix.** A second word for each connection follows the server's numbers, as the first follows the client's. A segment with no ACK flag is judged by it.

**Cost.** The table holds half as many connections, 25 million at the default size. A tap that is catching up reads one more cache line for each packet of a decoy; a ready one does no more than before.

**Test.** `CatchingUp.ANewConnectionHearsItsServersReset`, natively and in the kernel.
