# Bug 88: a route that moved into two taps in series left the flow unanswered

**Found by** an independent tester (a model) that tested the taps and the handoff.

**How it showed.** A live flow's way back came to cross a second tap after its gate. 23 of 24 refracted flows went unanswered for 11 to 20 s.

**Cause.** The second tap takes the owner's packets for the decoy's, and turns each into a RST. The owner takes that for the client's, and closes. A capture showed why the silence was so long: for 10 s the owner answered
each try of the client with a RST through the gate, which the second tap silenced too. Only then did rule A answer, through the client's own tap.

**Fix.** When a client goes on for more than a second after its supposed RST, the owner leaves the answer to rule A. The flow then ends once, as after a reboot.

It cannot go on. The owner's packets are made to equal the decoy's, so the second tap cannot pass the one and silence the other. Three ways around that were weighed, and none was built:

- The second tap passes everything, as the gate before it silences the decoy. No tap sees the route change again, and the decoy is then heard.
- It passes what acknowledges bytes that were diverted, which the decoy cannot know of. But a tap that was cut off or wiped forwards such bytes, and the decoy acknowledges them.
- The owner tells every tap a digest of each packet before it sends that. This is sound, but adds a datagram for each packet and tap, and each one that is late resets the flow.

**What is left.** If the client's packets cross only the gate, and only the way back crosses both, that RST is silenced too, and the client waits until it gives up.

**Cost.** None.

Taps now share a secret, with which they [mark their resets](1384-low-ttl-syn-or-reset.md). The owner's packets cannot bear such a mark. The gate does not know that a second tap follows, so the censor would see it on every flow.

**Test.** `DeadFlowTest.AClientThatDoesNotHearTheGateIsResetByItsOwnTap`. On the real programs 25 of 25 flows were answered within 2.4 s.
`Path.ASecondTapInSeriesPassesTheOwnersPackets`, which is expected to fail, shows that the flow still ends.

## Why the flow cannot go on, without leases too

Take a tap that has the owner's notice and is not the gate, and a bare ACK or a FIN that comes from the decoy's side. In one run the gate lies before it, and the packet is the owner's. In another the route has left the gate, and it is that of a decoy that missed its resets.
Owners send Emits to the gate alone, so the tap has had the same messages in both, and the packet can be the same. To pass it breaks P1 in the second run. Only a new message for each packet, as above, tells them apart.
