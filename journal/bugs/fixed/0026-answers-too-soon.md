# Bug 26: an answer comes sooner than the decoy could have sent it

**Found** by the project's own checks: in three flows of ten million in the simulator, and twice in runs over many machines.

**Showed** as acknowledgements 2 to 4 ms too early, after a route moved or lost packets in the handshake, or behind long queues on the backplane.

**Two causes.**

1. A relay takes the decoy's distance from the times of the SYN and the SYN-ACK. With `--faults reroute --fault-gap 30 --loss 0.1` the simulator showed it in 2 of 25,092 handoffs, and one was traced.
   The first SYN crossed another tap, and its answer was lost. Both ends then waited equally long, so the decoy's timer repeated the SYN-ACK a millisecond before the second SYN arrived. Each tap had seen one copy, and they were taken for a pair.
2. A tap's clock offset was the middle of the quickest ways there and back in the last second. A queue that stood in one direction for longer moved it by half its length. With split routes nothing cancels that.
   A test shows this. That it was the cause on real machines is inferred.

**Fix.**

1. A handshake counts only if its SYN-ACK echoes that SYN's timestamp. Without timestamps, the hello's trip or another flow's must be nearly as short. A route with no such handshake leaves its flow plain.
2. The offset moves only as far as the pings demand, given that each way takes at least half the least round trip of the last minutes (`TapClock`).

To take the hello's trip in place of a doubtful handshake's was rejected: it includes the server's work, so every packet of that flow would be late.

**Cost.** Without timestamps, a decoy that is slow to acknowledge a hello serves a shard from its second flow on each route. While queues stand in both directions, the offset does not follow a clock's drift, up to their length.

**Test.** `tests/relay/too_soon_test.cpp` and `tests/relay/tap_clock_test.cpp`.
