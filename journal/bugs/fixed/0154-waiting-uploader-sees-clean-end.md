# Bug 154: a program that had half-closed saw a clean end of a large, cut upload

**Found** by an independent tester (a model) that tried to break the fix of bug 12.

**Showed** when a program sent 16 MB, half-closed and waited, and the destination then half-closed and gave up. Four of four saw a clean end.

**Cause.** The program's FIN was still behind megabytes in its own send buffer. So it counted as still sending, and got the destination's FIN at once.

**Fix.** Before it passes a FIN on, the client asks the kernel through `sock_diag` for the state of the program's socket, which changes at `shutdown()`.
Holding the FIN while there are bytes to read was rejected: it would stall a program that sends until it sees the end. It costs six system calls, once a stream.

**What cannot be fixed.** A program on another machine has finished only once its FIN arrives, as with plain TCP. The manual says so.

**Tests.** `StreamEndTest.WhoseFinWaitsBehindItsBytesSeesNoCleanEndOfACutStream` and `ProgramSocketTest.SeesAFinThatWaitsBehindItsProgramsBytes`.
