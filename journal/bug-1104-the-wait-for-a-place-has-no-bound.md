# Bug 1104: the wait for a place in a full tunnel has no bound

**Found by** a developer (a model), beside [bug 925](bug-925-third-connection-on-a-small-seat.md).

**How it showed.** A tunnel has its 512 streams, 20 more wait, and a place comes free every 10 s. After a minute the last has had neither a reply nor an error.

**Cause.** A waiting stream's 45 s start anew whenever another gets a place, as [bug 62](bug-062-stream-outlives-its-program.md) chose.

**Not fixed.** One deadline, 45 s from the opening, was built: it only takes removing `full_at_` and `placed_at_` from `Streams`. It refused the last third of 1,500 connections that are opened at once and each used for 35 s.
Today all are served, as the manual has promised and `ClientTest.NoneOfThreeTunnelsWorthOfWaitingStreamsIsRefused` demands, so it was undone.
Both could hold for such a burst if a proxy used all 2,560 places that relays now allow. But it cannot learn a relay's limit without a change of protocol.

**Test.** `ClientTest.TheWaitForRoomEndsInAMinuteThoughTheLineMoves` is expected to fail.
