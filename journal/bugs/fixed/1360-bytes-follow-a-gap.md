# Bug 1360: bytes of an upload followed a gap

**Found by** a reviewer (a model), by reading. A test then showed it.

**How it showed.** A stream was cut while its tunnel lived, as after a malformed `http://` answer. Its program was not reading. 1,000 of its bytes were dropped, and the 500 that it wrote next reached the destination. It was not tried on the running programs.

**Cause.** After 30 s, `StreamEnd` drops unread input to learn whether more follows. Nothing kept its owner from passing later bytes on.

**Fix.** The drop seals the stream, which then has no room for any byte. That also replaced the count of bytes that a lost tunnel still took.

**Cost.** None is known.

**Test.** `StreamEndTest.NoByteFollowsThoseThatWereDroppedAfterACut`.
