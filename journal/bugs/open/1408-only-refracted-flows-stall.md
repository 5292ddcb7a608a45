# Bug 1408: only refracted flows stall when a tap's surroundings change (open)

**Found** by testers (models), as what the fixes of bugs [82](../fixed/0082-new-next-hop.md), [189](../fixed/0189-mtu-lowered-under-a-tap.md) and [4](../fixed/0004-silent-after-a-cut.md) left; once listed as K17.

**Shows** as a few timeouts on refracted flows, and none on ordinary ones. No byte is lost.

| After | Why the first packets are lost |
|---|---|
| A new next hop, VLAN or label | The decoy was reset, so no frame of the flow shows the new header. Another flow's header looks the same whether the old way has gone or is one of two equal ways. To follow it at once would move only refracted flows, with no fault at all |
| A port's MTU is lowered | The kernel drops joined packets from that moment, and tells the daemon afterwards. Only a relay that never joined packets would lose none |
| A tap is cut off from the backplane | The client's packets can reach no relay, and P1 forbids giving them to the decoy |

In each case the tap learns of the change only from a loss, or after one. Nothing was built. A feed from the carrier's routers would end the first.

**Test.** `ChangingLink.NoSegmentIsLostBeforeThat`, expected to fail.
