# Bug 180: a tap that is catching up drops servers' resets

**Open.** Found by an independent tester (a model) that tried to break the fix of bug 166.

**Shows** on an ordinary connection that the tap has seen begin. If its server has closed, the client's next request hangs, since the reset is dropped.

**Cause.** Such a connection is known by the client's numbers, and a closed socket's reset carries only the server's. To pass it by the ports alone could let a refracted flow's decoy be heard.

**To do.** Keep the server's number too. Not tried yet.

**Test.** `CatchingUp.ANewConnectionHearsItsServersReset`, expected to fail.
