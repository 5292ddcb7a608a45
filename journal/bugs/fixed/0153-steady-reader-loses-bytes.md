# Bug 153: a slow, steady reader lost the bytes before a reset

**Found** by an independent tester (a model) that tried to break the fix of bug 57.

**Showed** when a destination reset behind a backlog, and the program read ten times a second at 8 KB/s or less. Three of six such readers lost 18 to 35 MB.

**Cause.** A reader's progress was a change in what its TCP had acknowledged. On loopback a window reopens in steps of 128 KB or more, so a steady reader showed none for over 30 s.

**Fix.** While an error waits, the client asks the kernel through `sock_diag` how much the program's own socket holds unread, and any change is progress.
A longer patience would only have moved the limit, and kept errors from stuck programs for longer. It costs six system calls a look, and the client's systemd unit now allows `AF_NETLINK`.

**What cannot be fixed.** Of a destination, or a program on another machine, nothing but its TCP can be seen. The manual says so.

**Tests.** `StreamEndTest.AnErrorWaitsForAReaderWhoseWindowStaysShut` and `ProgramSocketTest.SeesEachByteThatItsProgramReads`.
