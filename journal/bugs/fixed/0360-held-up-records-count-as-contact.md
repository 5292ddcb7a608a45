# Bug 360: records that an outage had held up made destinations wait 110 s

**Found by** an independent tester (a model), on the running programs.

**How it showed.** A station's only tap was cut off for about 52 s. Programs got their errors at 45 s, and some destinations only at 106 to 111 s, in place of 58. With cuts of 48 and 52 s that befell 11 of 24 users, nearly all of them sending.

**Cause.** A flow on which the relay waits for the client outlives the cut. What the client had written to it arrives once the tap is back, though the client has given the tunnel up, and the relay's 58 s began anew.

**Fix.** A client keeps a tunnel with streams only while it gets the relay's records, and its TCP acknowledges those. So after 30 s without contact only such an acknowledgement is contact. The late records' bytes are still delivered.
Idle tunnels and clients of version 0.3.0 are left as they were. The same cuts then delayed 2 of 24 destinations, and a cut of 40 s lost none of 12 streams.

**What lost,** on paper. To take a silent flow out of its tunnel. Its client would still hear the relay's padding on it, start no other flow, and lose its streams.

**Cost.** After such an outage the relay counts a client as back one round trip later.

**What that left.** A socket that is still open at the client acknowledges the relay's next record, and its visit may have no room to say that the streams are gone. The relay cannot tell that from a client that had paused for 10 s and still waits.
The client would have to start a flow for a tunnel that it has given up. If the flow does have room, a destination that is blocked in writing gets its error 30 s after the cut's end ([bug 344](0344-blocked-writer-waits-twice.md)). The two above waited 110 and 79 s; these causes are inferred from those times.

**Second fix.** A client that gives a tunnel up owes the notice *left*, and the relay that reads it stops waiting at once. The ends of the streams would not do, since each waits behind its stream's unsent bytes.
If the relay is heard on such a tunnel, the client starts a visit for the notice, and one more if that is not acknowledged in 3 s. If it is not heard, its 58 s are running anyway. The limit of two keeps visits with no room from prompting each other for good.
If both fail, or the client is of version 0.4.0, the destination waits as before.

**Tests.** `SessionTest.RecordsThatWereHeldUp*` and the four after it, and `SlowListener.*`. `NorDoesAFlowThatItsClientStillReads*` used to ask the relay to know with no word from the client, which it cannot.
