# Bug 652: an earlier connection's note opens a fence

**It ended with the [removal of leases](../../decisions/no-leases.md).** All but the tests below describes 0.5.0.

**Found by** the author of the [leases](../../decisions/tap-leases.md), as the clause `same-numbers`, and shown by a reviewer (a model). A tap that is waited for has the watch, and no such fault.

**How it shows.** A tap has noted a connection, and is left out of a later one on the same addresses and ports. If that one's route moves there, and its numbers are near the note's, the decoy is heard.
Linux's initial sequence numbers come round every 275 s, and a note lasts until its place is needed.
A note covered 320 KiB of the 4 GiB, so one reset at a random number matched once in 13,000. It had only 15 bits of its addresses and ports, so one in 2,000 flows met such a note on any ports. A flow has as many tries as it draws resets.

**Narrowed.** A note now shows that the decoy has sent a FIN or aborted. It then counts only until the decoy has been silent for 137 to 155 s, which is longer than any pause between its tries.
The price is that a fenced tap drops the answer to a client that speaks later than that on a connection which its server has closed.

**Redesigned.** The window was there for packets in flight, and a connection that has paused has none. So a note now keeps exact numbers, and 31 bits of the addresses and ports beside its place in the table. Its time no longer wraps.
After a pause of 17 s the fence opens only for a packet that goes on at the very byte, is a keep-alive, or repeats the last data: three numbers of 2^32, or once in 1.4 billion.

| Price | |
|---|---|
| Memory | A note has 20 bytes, where it had 8: a tenth more for the whole tap. A packet still reads two cache lines. |
| P3 | If the first packet after such a pause is lost before a fenced tap, those behind it are dropped until it is sent again. A connection that has gone on by another link for so long counts as new. |

## What is left, and why no fix exists

The decoy is still heard if its number is one of those three, or if it is near a note that is under 17 s old. With one Linux host the second needs an earlier connection that lasted 275 s or ran at over 125 Mbit/s.

The next packet of an idle connection that never left the link can equal the leak bit for bit, and the fenced tap has seen the same before it in both cases. So it passes both or neither.
The relay cannot avoid such flows, since the earlier connection may have begun after the cut, on a route that crosses no other tap.

| Lead | Result |
|---|---|
| A fence ignores notes | Closes it. But the tap then blocks every listed decoy on its link, for connections that never moved too, and a failure of the backplane blocks them on all links. Tried with `refract-sim --leases --faults none --outage long-cut-tap --busy 40 --runs 3`, where no route moves: it dropped 843 ordinary packets and left 70 of 499 refused flows with no page, against none. |
| Keep the Finished from the decoy and reset it, so that it has nothing to say | A reset can be lost, and a decoy that took it answers with a reset of its own whenever the client's packets cross the fenced tap ([the model](../../decisions/tap-leases.md#a-narrower-fence)). Each still meets the note. |
| End a note when the decoy's initial numbers have come round to it | On paper. Every connection of over 275 s would stall at a fence, and so would each that began elsewhere. SYN cookies, TIME-WAIT and a second host behind the address would still match by chance. |
| Set aside some ports for flows that leave a tap out, and always fence those | On paper. A NAT chooses the ports, so as large a share of ordinary flows would stall as of tagged ones could be served. |

Bugs [215](../open/0215-forged-syn-at-a-watching-tap.md) and [32](../open/0032-decoy-outlives-entry.md) hold at a tap that is left out for the same reason: a forged SYN there equals a new connection's.

**Tests.** `SilentTap.LetsNoDecoyBeHeardOnAFlowWithAnEarlierConnectionsNumbers`.
