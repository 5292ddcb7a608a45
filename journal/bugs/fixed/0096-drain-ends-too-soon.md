# Bug 96: `drain` called a relay idle while it held megabytes of a stream

**Found** by three independent testers (models): of the operator's tools, under stress, and in the record of streams.

**Showed** with a program that had half-closed and read slowly. The restart cut its answer.

**Cause.** The relay counted a stream only while it had a socket, and gave the socket up with bytes in the tunnel or in the kernel.

**Fix.** It counts the tunnel's streams, which stay until their bytes are delivered both ways and the client knows how they ended. An idle client starts no flow just to
acknowledge, so the relay would never have learnt that. The client now has the last word, a notice that it keeps sending until that is acknowledged.

**Cost.** A client of version 0.3.0 may leave a stream's end unacknowledged, and then holds up a drain for 50 s.

**Tests.** `SessionTest.AStreamIsCountedUntilItsClientHasItsBytes` and `SessionTest.AStreamIsCountedUntilItsDestinationHasItsBytes`.
