# Bug 32: a decoy that speaks after its entry has expired is heard (narrowed)

**Found by** reading, and its reverse by a long run of the lab ([abandoned-flows.md](abandoned-flows.md)). The simulator showed it once a tap's link could lose its carrier: on 9 of 94,542 flows.

**How it showed.** A decoy missed every RST, and its tries were lost before the taps for the 10 s that a closed entry lasts. The next one reached the client. So did a decoy that was quiet until the flow was 270 s old.

**Cause.** Time was taken as proof that the socket had gone. Nothing confirms a RST.

**Fix.** An expired entry is still in the table, so the tap now asks it. If a decoy's packet is the old socket's, the entry lives again as a closed one, and the packet draws a RST.

- Until 270 s the socket is known by both sequence numbers. At 275 s Linux's initial numbers wrap, and a new connection can have both. But the old socket has heard nothing since the handoff, and so still echoes a
  TCP timestamp near that of the client's SYN, while the new one echoes one 275 s later. The Watch brings the SYN's timestamp to every tap, in bytes that were padding.
- No watch takes the place of a flow that was taken over in the last 270 s. After that the oldest goes first: with the default table and 1,000 handoffs a second, after about 40 minutes. Linux gives up after 15.

**Options that lost.** Longer leases had reset ordinary connections at the wrap, since a live entry also diverts the client's packets, by a far looser match. An expired one does nothing to those.
To probe the decoy until it answers with a RST proves nothing behind a firewall that drops, and each answer could take a route with no tap.

**Cost.** `max_flows` must count 270 s of handoffs, where it counted 10 s; the default holds 4,000 a second. A tap that is full refuses watches, and those flows stay plain. A new entry may read all 28 of its bucket.
That broke taps sized by the old rule, and [bug 216](bug-216-expired-entries-fill-the-table.md) took the cost back.

**What is left.** The flow is over 270 s old, and has no timestamps or has lost its place; or the tap has started empty and no other can copy it the entry ([bug 293](bug-293-rebooted-gate-forgets.md)).
Without timestamps the old socket's packet and a new connection's can be equal bit for bit at a tap that the new handshake did not cross, so P1 or P3 gives. To leave all such flows plain would still not help with the
second: a socket may wait for any time, and a finite table must then refuse every flow for good or forget one.

A client that speaks after the entry has expired is [bug 440](bug-440-a-sleeping-client-drew-the-decoys-reset.md). What that leaves counts as this bug.

**Test.** `OldSocket.*`, `Path.ADecoyIsNotHeardWhoseResetAndRetriesWereAllLostForAWhile` and `test_no_decoy_is_heard_after_routes_stayed_on_a_dead_link`.
`OldSocket.OneWithoutTimestampsIsNotHeardEither` ends in an expected failure.
