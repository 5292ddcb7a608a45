# Bug 5507: servers give up on hellos that wait in the client (open)

**Found by** a tester (a model) of 3222be88.

**How it shows.** On surveyed sites, with 200 handshakes at a time to servers that allow a hello 10 s, the servers closed 51 to 107 of 300 connections in 4 of 5 runs, and directly none. Chromium with 14 tabs lost 71 to 95 handshakes in 3 of 6 loads. Six tabs lost none.

**Cause, by reading.** `Streams::place_waiting` dials every stream at once, which starts its server's clock, while room upward is about 40 KB a second. It holds streams back only once one has waited 10 s.

**A lead, not tried.** Dial no further stream while the hellos that are due exceed a few seconds of room, as on a small seat.

**Test.** `QueuedHellos.EachReachesItsServerWithinTenSecondsOfTheDial`, expected to fail.
