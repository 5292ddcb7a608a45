# Bug 380: tagged flows were starved in their handshake when their gate's link failed

**Found by** a tester (a model), on the running programs.

**How it showed.** A tap's link lost its carrier, and the routes moved at once. Of the flows whose SYN-ACK had crossed that tap, but not yet the decoy's flight,
40 of 42 tagged ones waited 4.7 to 7.8 s for it. No ordinary one of 9 waited over 0.3 s. So a censor could tell the users.

**Cause.** The new tap had the watch, and by rule 3 sent the decoy's packets to the gate, which passed them into its dead link. The relay gave a watch up if its gate was silent or had restarted,
but not if it had no link. So it waited 4 s for an offer, and then came the decoy's backed-off timer.

**Fix.** A relay with no open claim releases the flow when a pong says that the gate has no link. The gate would refuse the claim anyway. Then 0 of 56 waited over 0.4 s, and 0 of 8 ordinary ones over 0.2 s.

**Cost.** A flow stays plain even if the link would have come back in time for its claim. It counts as `no_gate`.

**What is left,** by reading. A packet that reaches the new tap before the release does is still lost once. A failure that takes no carrier from the gate's ports is not seen, and the wait is then as before.
That is [bug 191](../open/0191-link-fails-unseen.md): a pong that reported such a link as down would end this wait too.

**Test.** `HandoffTest.AGateThatLosesItsLinkBeforeAnyClaimLeavesTheFlowPlainAtOnce`. `AGateThatLosesItsLinkUnderAnOpenClaimDrawsNoRelease` guards P1, and passed before too.
