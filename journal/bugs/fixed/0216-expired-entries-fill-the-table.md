# Bug 216: expired entries filled a tap that was sized by 0.3.0's rule

**Found by** an independent tester (a model) that tested the fix of [bug 32](../open/0032-decoy-outlives-entry.md).

**How it showed.** With `max_flows` at six times the live flows and no fault, a tap served nobody for minutes while `status` said `ready, 0 flows`. Four of four chats and 23 of 98 pages were lost.

**Cause.** That fix let no watch take the place of a flow that was taken over in the last 270 s. So the table had to hold 270 s of handoffs, where the released guide counts 10 s.

**Fix.** To know a decoy's old socket takes 16 bytes, not an entry's 512. An expired entry gives up its place again, and if its flow is under 270 s old it leaves a *remnant* in a table of its own:
31 bits of its hash, both sequence numbers, and when it ends. A decoy's packet that meets no entry and fits a remnant becomes a RST, by the same test that revives an expired entry.
An ICMP error about that RST is dropped, and an inquiry about the flow gets no answer, since "I know nothing" would let the asker take it for plain.

An entry lasts 10 s at least, so a load that fits `max_flows` leaves at most 27 times as many remnants. There is room for 32 times. No watch displaces a remnant before its time: the entry that
would need the room stays, and the next oldest goes. Only a flow that may have been claimed, and so must be stored, can.

**Options that lost,** on paper. To keep only flows whose decoy may have missed its reset keeps all, as nothing confirms a RST. A remnant of 8 bytes would reset an ordinary flow every few weeks on a full link.
To take the oldest entry or none would shut a bucket for as long as one shelf of remnants is full.

**Cost.** 600 bytes more for each of `max_flows`, 740 MB by default, and a new layout. Once a tap has made its first remnant, each packet of a used decoy that meets no entry reads one more cache line.

**What is left** is as in bug 32: a remnant ends at 270 s, and the flow has then lost its place.

**Test.** `OldSocket.FlowsThatEndedLongAgoTakeNoRoomFromNewOnes`. The decoy's silence is held by `ItIsKnownForAsLongWhenAWatchHasTakenItsPlace`, `NorIsAnErrorHeardThatItsResetDrawsThen` and
`NoLoadMakesATapForgetItWhileTheDecoyMayBeTrying`.
