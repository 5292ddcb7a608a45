# Bug 3980: a visit ended with an alert if its tunnel ended during the claim

**Found** in the simulator, in one flow of `./run bench seats --only time --seed 39803`, at 28 times the load. The judge said that the client had refused a record. It was the relay that had.

**Cause.** A tunnel with no flow and no stream may expire between a flow's admission and its gate's answer. The flow was then played without the key that it derives from the tunnel.
The client's next record did not open, so the relay answered as the decoy would answer a forged one: with an alert and a FIN, in the middle of the visit. No byte was lost, but a visit that ends so can be seen.

**Fix.** Such a flow takes its key, and then leaves the tunnel, as it would have a moment later. It plays its visit to the end, and tells the client that it carries nothing.

**Test.** `VoiceTest.AVisitGoesOnIfItsTunnelEndsDuringTheClaim`.
