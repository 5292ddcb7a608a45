# Bug 5004: a hung relay's kernel delivered a request after its error (fixed)

**Found by** a tester (a model), in records of streams.

**How it showed.** A relay was stopped for over 16 minutes while a site read nothing. The programs had their errors at the horizon. The site then read on, and bytes followed four errors of four.

**Cause.** Only the running process dropped its sockets' bytes.

**Fix.** A stream holds a lease while its kernel has bytes of an unfinished upload. The lease ends when its client counts as gone. Each shard keeps a POSIX timer that sends SIGKILL 10 s after the first lease's end, and puts it off for as long as it runs. See [the decision](../../decisions/a-socket-through-an-outage.md).

A killed relay's kernel also delivered the rest of a stream whose two sides had finished, while its program got an error. The relay now lets its kernel go on only once the bytes are delivered, or the program has gone.

**Cost.** The kill is a crash for all of the relay's users. It takes a hang of 15½ minutes, or one of 10 s just as an absent user's stalled upload is due to be dropped. Each write to a destination costs an `ioctl`.

**What remains.** A machine that is itself frozen runs no timer, but sends nothing either. When it thaws, its kernel may send before the timer fires, or its clock may have stood still. Linux does not let this signal kill a container's first process.

**Tests.** `SessionTest.BytesInTheKernelAreLeasedUntilTheirClientCountsAsGone`, `KillTimer.EndsAProcessThatIsStopped` and `SessionTest.ARelayThatDiesLeavesItsKernelNoBytesOfAProgramThatAwaitsItsReceipt`.
