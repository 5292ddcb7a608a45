# Bug 181: the client could not see some of its programs' sockets

**Found** by an independent tester (a model) that tried to break the fix of bug 154.

**Showed** as that bug again, a clean end of a cut upload, for a program bound to the loopback device, and when the client had no descriptor to spare.

**Cause.** The question to the kernel named no device, and needed a new socket each time.

**Fix.** It names the loopback device, and the socket is opened once, at the start. A program bound to another device is still seen only by its TCP.

**Tests.** `ProgramSocketTest.SeesAProgramThatIsBoundToTheLoopbackDevice` and `SeesItsProgramWithNoDescriptorToSpare`.
