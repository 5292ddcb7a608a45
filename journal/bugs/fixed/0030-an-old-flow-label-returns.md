# Bug 30: an old flow label returns

**Found** by the project's own simulator, in two flows of ten million. In one more, a plain flow's IP ID went back.

**Showed** after a succession, as an IPv6 flow label that the flow had already left.

**Cause.** The gate keeps the last packet's headers for a successor, and knew an overtaken one only by its acknowledgement or its IP ID. IPv6 has no IP ID, so it kept
an overtaken packet's label. The plain flow's packet was a stray that had waited 126 ms at a relay, while later ones passed it.

**Fix.** On IPv6 the gate compares timestamps (`was_overtaken`). Within one tick, or without timestamps, it knows the label that the flow has last left.

The first try went by the sequence there, since a timeout repeats the oldest bytes. The simulator refuted it within 18,000 handoffs: bytes that come twice draw a new label too, on a bare ACK.

A relay drops a stray that is over 5 ms late, where it used to allow 200 ms. The gate cannot decide that, since later packets of a released flow pass any tap.

**Cost.** If a route moves during a handshake while the relay stalls, the decoy has to send a packet again.

**Test.** `tests/tap/flow_label_test.cpp`, and `HandoffTest.Rule3AStrayThatHasWaitedLongerThanAPathHoldsOneIsLost`.
