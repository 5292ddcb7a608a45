# Bug 223: a tap that had missed a flow's watch could not know its old socket

**Found by** an independent tester (a model) that tested the fix of [bug 32](../open/0032-decoy-outlives-entry.md).

**How it showed.** A tap was rebooted while flows lived. Their decoys missed every RST, and spoke on its link when the flows were over 270 s old. They were heard on 29 of 29, and on none of 45 flows that began after the reboot.

**Cause.** Only the Watch carried the SYN's timestamp, and an entry can also be made by Own, Release or Restore.

**Fix.** Those carry it too, and an entry that lacks it takes it from any of them. A successor has it from the gate's grant.

It travels in the header's `number`, which these messages left at 0 and nobody read. Their bodies have no four bytes to spare, and a 0.3.0 tap drops a request of any other length.

**Cost.** None in bytes. What only 0.3.0 nodes have told a tap still has no timestamp.

**Test.** `SynTimestamp.*` of tap and relay, and `Fleet.AWipedTapHasTheSynsTimestampFromItsPeers`.
