# Bug 1881: a closed upload still dies in a kernel that the client cannot see

**Eased, and open. Found by** a developer (a model), as the rest of [bug 1703](../fixed/1703-closed-uploads-die-in-the-kernel.md).

**How it showed.** A Linux program on another machine, or in a container, closes with bytes unsent. If the tunnel takes none for five minutes, its server gets a part and a reset. So it does on this machine if a fast transfer has already grown the client's buffer to about half of `tcp_rmem`'s maximum, and has filled it. That was seen with direct uploads of 22 and 30 MB on loopback.

**Cause.** Behind a shut window a close looks like a blocked write.

**Tried.** The client widened every shut window whose program it could not see. In the lab, 36 such programs wrote 1 to 36 MB to a direct server that read nothing, and closed. One run each:

| | Closed with bytes in its own kernel | Still blocked, and so safe |
|---|---|---|
| As it is | 5, 6 and 7 MB | From 8 MB |
| Widened | 22 and 23 MB | From 24 MB |

So the loss only moves to other sizes, and the programs in between can no longer be given an error. It was not kept.

**Why no buffer fixes it.** While the tunnel takes nothing, the client can take only some bounded amount. A program that writes a little more still returns from its write, and closes. Its kernel then gives up by a clock that only an open window restarts.

**What was kept.** That clock can be restarted. After each 90 s in which an unseen program's bytes have not moved, the client lets its socket hold 256 KB more.
In the lab, closed uploads of 5, 6 and 7 MB then arrived whole after a stall of 400 s. Before, each was cut at 4.3 MB.

**Cost.** Such a program gets up to 2.5 MB further ahead in an outage of 15 minutes, and so may close before its error ([bug 1362](1362-closed-program-misses-an-error.md)).

**Left.** It ends where the buffer can grow no further. By calculation that is after about 100 minutes, or 20 with the `tcp_rmem` of older kernels, and at once if a fast transfer has filled it. A client on Windows does nothing.

**Tests.** `ProgramSocketTest.LetsALittleIn*`. What is left shows in the second and third cases of `test_a_closed_programs_bytes_are_not_left_in_its_socket`, expected to fail. So is the first under Wine, where the fix of bug 1703 does nothing, and under QEMU, which likely hides the program's socket.
The kernel's own tuning used to make room now and then. The test now limits what the client can pass on to 64 KB, and its program leaves all of its upload behind at once, so each case is strict.
