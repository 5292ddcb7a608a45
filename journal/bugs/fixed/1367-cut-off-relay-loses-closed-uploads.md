# Bug 1367: a relay's cut lost uploads whose programs had closed

**Found by** a developer (a model), on the running programs, beside [bug 1102](1102-cut-off-relay-loses-its-streams.md).

**How it showed.** A relay was cut off for 24 s. Two programs wrote 1 KB and 1 MB meanwhile, and closed with no error. Their servers got no byte, though nothing had crashed.

**Cause.** The client gave the tunnel up so that programs would have their errors in 5 s. These could have none.

**Fix.** Such a stream is spared, and its tunnel is kept for 15 minutes, as one with a gap is. Both uploads then arrived whole.

**Cost.** After a real crash, a client with such an upload starts some 50 more visits.

**Left.** Only on Linux, and on its own machine, does the client see a close in time. Elsewhere it looks like a half-close, whose program must have its error. That stays part of bug 1102.

**Test.** `AbandonedUploads.OneOutlastsACutOfItsRelay*`.
