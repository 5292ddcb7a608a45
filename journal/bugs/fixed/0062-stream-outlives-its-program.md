# Bug 62: a stream outlived its program

**Found** by three independent testers (models), and by a reviewer (a model), by reading.

**Showed** when programs gave up on a server that hung. The client went on buying cover, and after 512 such streams the proxy served nobody.

**Cause.** A `close()` looks like a half-close, and nothing looked at the socket after it. The wait for a place in the tunnel had no limit.

**Fix.** After a program's FIN its socket is probed every 10 s. Its kernel forgets a closed one after a minute, and then answers with a reset. A stream is refused once no
place has come free for 45 s. Both ends also probe an idle connection after a minute, so a host that has vanished is noticed.

Taking that reset for an ordinary error would be wrong: a program that uploads and closes would lose the rest to a destination that stalls for 30 s, and so would the paused reader
of a server that has closed. So a reset behind a FIN counts only once all has been delivered, or when something is sent to the side that has gone.

**Cost.** A stream beyond the 512 no longer waits for ever. A relay of version 0.3.0 gives no receipts, so with one such streams still stay.

**Tests.** `test_a_stream_goes_with_its_program_though_its_destination_hangs` in `tests/lab/test_stream_ends.py`, `StreamEndTest.ASenderThatFinishedAndWentHurriesNoReader`
and `ClientTest.AStreamWaitsForRoomOnlyWhileOthersMakeSome`.
