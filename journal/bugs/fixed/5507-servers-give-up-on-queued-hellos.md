# Bug 5507: servers give up on hellos that wait in the client (fixed)

**Found by** a tester (a model) of 3222be88.

**How it shows.** On surveyed sites, with 200 handshakes at a time to servers that allow a hello 10 s, the servers closed 51 to 107 of 300 connections in 4 of 5 runs, and directly none. Chromium with 14 tabs lost 71 to 95 handshakes in 3 of 6 loads. Six tabs lost none.

**Cause, by reading.** `Streams::place_waiting` dials every stream at once, which starts its server's clock, while room upward is about 40 KB a second. It holds streams back only once one has waited 10 s.

**Fix.** `HelloWindow` limits the streams that have been dialled and have yet to get their first bytes through: 48, and as many more as got through in the last 2 s. The others wait in the client, for up to 45 s.
A stream whose destination has not accepted after 2 s, or whose program writes nothing, gives its place up. A first version also let a [spare dial](../../decisions/spare-dials.md) give it up, and the tester's script still lost 101 of 300. Now it lost none, in one trial of four bursts, and the latest hello came after 8.4 s.

**Cost.** The 49th of a burst of connections is dialled a round trip later. Under about 10 KB a second of room upward, the first 48 hellos of 2 KB still take over 10 s.

**Test.** `QueuedHellos.EachReachesItsServerWithinTenSecondsOfTheDial`: 154 of 300 were late, and now none is. It now also demands that all 300 are dialled, and runs with four streams to a host too.
