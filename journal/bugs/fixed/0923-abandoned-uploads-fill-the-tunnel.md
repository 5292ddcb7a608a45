# Bug 923: uploads that a program had given up filled the tunnel for good

**Found by** a tester (a model), on the running programs.

**How it showed.** A program sent 150 KB to a server that never read, closed, and tried again. After 512 tries the proxy served nobody, though no program had a connection left.

**Cause.** A finished upload waits for its reader without limit ([bug 171](0171-hung-destination-holds-a-drain.md)), and keeps its place in the tunnel meanwhile. One that was reset kept it for 15 minutes.

**Fix.** Such uploads give way, but only when their places are needed.

- While over three quarters of a tunnel's places are taken, the client resets streams whose programs have gone and that have not moved for 30 s, oldest first.
- It does not know the relay's limits. So if the relay refuses a stream for a limit while eight or more such uploads lie in the tunnel, they give way until a quarter of its streams are gone.
- In a crowded tunnel the relay gives the reader of a reset stream 30 s to take some bytes, not 15 minutes.

**What lost,** on paper. A new tunnel in place of a full one loses no byte, but has no bound and escapes the limits for each tunnel. To let the relay choose alone would cut uploads that a program still waits for, since it cannot tell a close from a half-close.
A notice that the program has gone would let it, but changes the protocol.

**Cost.** A server that wakes up later finds some of these uploads reset, and none ended cleanly. A place comes free about 90 s after its program closed, since a close shows only after a minute.
A user who stays, and opens no more streams, keeps up to 384 of them at a relay that is short of room.

**Since** [bug 1221](1221-refused-association-cuts-uploads.md), the client gives that notice and the relay chooses.

**Tests.** `AbandonedUploads.*` and `AbsenceTest.ResetUploadsToAHungServer*`.
