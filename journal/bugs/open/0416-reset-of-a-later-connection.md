# Bug 416: a tap dropped the resets of an untagged connection on a finished flow's ports (narrowed)

**Found by** an independent tester (a model), on the real programs.

**How it showed.** An ordinary connection took the ports of a refracted flow that had ended, and its route then moved to a tap that had seen neither its SYN nor its SYN-ACK. Data passed both ways.
Once the server had lost its socket, none of its RSTs arrived, and 10 of 10 programs hung. On unused ports, or with no move, none did. That breaks P3.

**Cause.** A bare RST has only the number that the client acknowledged, which a download takes anywhere. So a closed entry silences every one, until it knows of a later connection. It learned that only from a handshake.
That is what the fix of [bug 80](../fixed/0080-ports-from-time-wait.md) left.

**Fix.** The decoy's data shows a later connection too, if the entry is closed and the tap has judged that data not to be the old socket's. Then 0 of 5 hung. A packet without data shows nothing,
since a host with no socket answers a forged segment with one. The old socket is silenced as before.

**Cost.** Two comparisons for each packet that passes an entry in this way. Untagged traffic shows [none](../../runs/cost-of-fixes.md#the-fixes-of-bugs-391-395-411-412-416-and-417).

**Open,** where no other tap can [tell of the handshake](1382-reused-ports-at-another-tap.md): the RST is the first that the decoy sends by the new route, or follows only bare ACKs. To pass it by its number would let a reset decoy be heard after a long download.

**Tests.** `OldSocket.ItsResetPassesWhileTheEntryLivesIfItsDataHas`. `ItsResetPassesThoughNoDataHas` is expected to fail. `NoAnswerWithoutDataShowsALaterConnection` and `NorDoesDataWhileTheFlowIsOwned` guard P1, and passed before too.
