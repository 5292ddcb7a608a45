# Bug 294: under MPLS a dead flow's client never got its reset (narrowed)

**Found by** an independent tester (a model) that tested the taps and the handoff.

**How it showed.** The links had a label for each direction, and a tap rebooted under load. 7 of 8 dead flows on symmetric routes, and 16 of 16 on split ones, drew nothing for up to 56 s. No stream was lost, but a censor sees the silence.

**Cause.** Only a gate that remembered the flow had a header that leads to the client. Any other tap turned the client's own frame around, and so sent the RST under the labels that lead to the decoy.
It is [bug 35](../fixed/0035-reset-under-mpls.md) in the other direction.

**Fix.** A tap no longer trusts a turned header that has labels.

- It asks for the header of the next SYN-ACK to the client's network, as a gate does for [bug 82](../fixed/0082-new-next-hop.md). A gate that starts empty asks as soon as it is told of the flow.
- On a split route no such SYN-ACK may ever come, so until one has, the tap hands the RST to the gate. The gate passes it though its own entry has expired, since the client's tries keep only the other's alive.
  Taps learn each other's clocks from pongs, so the gate still drops one that is 200 ms late.

**Options that lost,** on paper. To learn from SYN-ACKs alone does nothing for split routes. To have the relay send the RST through every tap makes two of them.
To keep the gate's header in every tap's entry would outlast a reboot, but takes 32 bytes more in Own and Restore, and a new version of the protocol.

**Cost.** A RST that is handed on is later than the decoy's would be, by one trip between the two taps. The layout of the tap's state changes. Links without labels are served as before.

**What the fix made worse.** A second tester (a model) used one label for both directions, where the turned header was right. A RST was handed to a gate that answered pings but had lost its link or rebooted, and was lost: 48 of 48 dead flows were silent, and none before.

Pongs already tell both. So a gate without a link is handed none, and one that has restarted since the flow began only every other. To hand that one none would undo the fix where it has learnt the way again, which no other tap can know.
The same runs then reset 20 of 20 and 16 of 16. After a gate's restart, every other RST may still be lost.

**A second fix,** for a gate that reboots. At each grant on a link with labels, its daemon leaves the flow's header with the other taps, in a new message. They return it with their copy of the entry, and then hand that gate every RST.
That takes one datagram to each tap for each handoff on such a link. A tap of 0.5.0 drops it, and counts it as forged.

**What is left.** The gate is away or has lost its link, or no tap has its header, and no connection to the client's network has been accepted across the other link since. The user's own next flow is usually one.
Labels hold for one link only, so until then no tap that can send has one that leads there.

**Test.** `LabelledReset.*`. `ItArrivesThoughTheGateIsAwayAndNoConnectionHasShownTheWay` is expected to fail.
