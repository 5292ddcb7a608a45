# Bug 32: a decoy that speaks after its entry has expired is heard (narrowed)

**Found by** reading, and its reverse by a long run of the lab ([abandoned-flows.md](../../decisions/abandoned-flows.md)). The simulator showed it once a tap's link could lose its carrier: on 9 of 94,542 flows.

**How it showed.** A decoy missed every RST, and its tries were lost before the taps for the 10 s that a closed entry lasts. The next one reached the client. So did a decoy that was quiet until the flow was 270 s old.

**Cause.** Time was taken as proof that the socket had gone. Nothing confirms a RST.

**Fix.** An expired entry is still in the table, so the tap now asks it. If a decoy's packet is the old socket's, the entry lives again as a closed one, and the packet draws a RST.

- Until 270 s the socket is known by both sequence numbers. At 275 s Linux's initial numbers wrap, and a new connection can have both. But the old socket has heard nothing since the handoff, and so still echoes a
  TCP timestamp near that of the client's SYN, while the new one echoes one 275 s later. The Watch brings the SYN's timestamp to every tap, in bytes that were padding.
- No watch takes the place of a flow that was taken over in the last 270 s. After that the oldest goes first: with the default table and 1,000 handoffs a second, after about 40 minutes. Linux gives up after 15.

**Options that lost.** Longer leases had reset ordinary connections at the wrap, since a live entry also diverts the client's packets, by a far looser match. An expired one does nothing to those.
To probe the decoy until it answers with a RST proves nothing behind a firewall that drops, and each answer could take a route with no tap.

**Cost.** `max_flows` must count 270 s of handoffs, where it counted 10 s; the default holds 4,000 a second. A tap that is full refuses watches, and those flows stay plain. A new entry may read all 28 of its bucket.
That broke taps sized by the old rule, and [bug 216](../fixed/0216-expired-entries-fill-the-table.md) took the cost back.

## Without timestamps, and after 270 s

A tester (a model) showed the rest in plain use. A machine with no TCP timestamps, as Windows has by default, slept for 330 s, and 36 of 57 flows drew the decoy's RST. [Bug 440](../fixed/0440-a-sleeping-client-drew-the-decoys-reset.md) had left that.

**The wrong guess** was that no fix is possible, since the old socket's packet and a later connection's can be equal bit for bit. They can, but the later connection had a handshake, and some tap saw it.

**Fix,** in four parts:

- The tap that sees that SYN-ACK tells the others ([bug 1382](1382-reused-ports-at-another-tap.md)). Until then, a packet without timestamps is the old socket's if both of its numbers fit, however late it comes. That holds for both ends.
- A remnant has the SYN's timestamp, and stays until its place is needed. With the default table that is 41 million flows later: over an hour at 9,000 handoffs a second.
- A tap that starts empty is sent the expired entries of the last 20 minutes, by when Linux has given up.
- A client whose machine has slept for over a minute drops its flows. Each socket looks twice a second, and before any use, at a clock that runs through a sleep. On Linux it is bound to the loopback and aborted, so nothing leaves. Windows sends one RST, which draws no answer.

| Option | Why it lost |
|---|---|
| Guarantee each remnant 1,000 s | By arithmetic 3 GB at the default size. The same room already lasts longer than that under a third of a tap's greatest load. |
| Leave flows without timestamps plain | It shuts out Windows. |
| `TCP_REPAIR`, for a silent close | It needs `CAP_NET_ADMIN`. |
| A RST with a TTL of 1 | The first router may be the censor's. |

**Cost.** A remnant has 20 bytes, not 16: 190 MB more by default. A tap that catches up is sent up to 4.4 times as many entries, though never more than a table holds.
A client wakes twice a second while it has flows. A later connection without timestamps is reset if no tap hears of its handshake, it then moves onto one, and both of its numbers fit: with random numbers about one such connection in 100,000.

**What is left.** A table is finite, and a sleep is not. The decoy's RST is heard if the entry has lost its place, or the client wakes behind another tap, and a segment still leaves.
That takes a client of 0.5.0, a socket that was closed just before the sleep, or a kernel that tries again within half a second of waking. The decoy itself is heard if it outwaits its remnant, or meets a tap that has started empty when no other has its entry.

**Test.** `OldSocket.*`, `ExpiredCopies.NorIsADecoyHeardThatHasTriedForLonger`, `Reuse.*`, `tests/lab/test_sleep.py` and `test_no_decoy_is_heard_after_routes_stayed_on_a_dead_link`.
`OldSocket.NorIsItHeardOnceItsRemnantHasGone` and `ASleeperWhoseEntryHasLostItsPlace*` are expected to fail.
