# Bug 10: the decoy is heard when a route leaves the taps (open)

**Found by** the design's own fault model, and shown on purpose by the promise check, which uses it to prove that its checker sees leaks.

**How it shows.** Once both directions of a live flow cross no tap, the client's next segment reaches the decoy, whose RST reaches the client.

**Cause.** Nothing of the station's is on that path.

**Why no fix is possible.** The decoy is not ours, and answers any segment for which it has no socket. To leave its socket open would let it be heard at more length. The client learns of the move only from that answer.

Nor does a fix that costs availability help. At the handoff point the decoy has a socket and is about to answer the offer. Its answer may take the new route, and only two things could stop it:

- To kill the socket first, and claim only once that is known. But then a claim that fails leaves no connection to fall back to, which breaks P4. And the client's next segment still draws the RST.
- To refuse every flow whose route could leave the taps. No node can see a route that is not yet in use, so that is every flow.

A client could give its packets a TTL that ends between the tap and the decoy. That stops the RST but not the answer, and the censor sees the TTL on every packet.

**What has been narrowed.** The RST that ends the socket now has the right MPLS labels (bug 35), so fewer decoys have data to show. A route that comes back to a tap is silenced again even after the entry has expired (bug 32).

A carrier avoids it by tapping every link of a route group, and by having no bypass switch.

**Test.** `test_no_decoy_is_heard_when_routes_leave_the_taps` in `tests/lab/test_changing_network.py`, expected to fail.
