# Bug 1163: a program that paused for 30 s lost the bytes before a reset

**Found by** a tester (a model).

**How it showed.** A destination sent 1 MB and reset. A program that paused for 45 s got 126 KB, where plain TCP gives it all that was acknowledged.

**Cause.** Since [bug 57](0057-reset-overtakes-bytes.md) a reader on the same machine was given up after 30 s without progress. That it can be seen to read nothing does not show that it never will.

**Fix.** Every reader gets 15 minutes, unless it [goes on writing](1201-slow-writer-gets-no-error.md).

**Cost.** A program that neither reads nor writes meets its error behind its bytes, or after 15 minutes. Two tests expected it unread after 30 s. They now read, and must then meet it: a reset cannot come sooner without destroying those bytes.

**Test.** `StreamEndTest.AnErrorWaitsForAReaderOnThisMachineThatPauses`. In the lab's stories a program now stalls for 35 s before a reset, in place of 5.
