# Bug 1104: the wait for a place in a full tunnel has no bound

**Found by** a developer (a model), beside [bug 925](0925-third-connection-on-a-small-seat.md).

**How it showed.** A tunnel has its 512 streams, 20 more wait, and a place comes free every 10 s. After a minute the last has had neither a reply nor an error.

**Cause.** A waiting stream's 45 s start anew whenever another gets a place, as [bug 62](0062-stream-outlives-its-program.md) chose.

**First try.** One deadline, 45 s from the opening, refused the last third of 1,500 connections that are opened at once and each used for 35 s. It was undone.

**Fix.** The same deadline, and the relay now names its limit, so a proxy uses all 2,560 places. A stream that gets its place late has 10 s more for its dial. In the lab all 1,500 were served within 10 s.

**Cost.** A relay of 0.5.0 has 512 places, so that burst loses a third there. Programs that read nothing can make the client hold five times as many windows of 256 KiB.

**Tests.** `ClientTest.TheWaitForRoomEndsInAMinuteThoughTheLineMoves` and `.AStreamBeyondItsRelaysLimitWaitsForAPlace`.
