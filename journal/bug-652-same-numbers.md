# Bug 652: an earlier connection's note opens a fence (open)

**Found by** the author of the [leases](tap-leases.md), as the clause `same-numbers`, and shown by a reviewer (a model). A tap that is waited for has the watch, and no such fault.

**How it shows.** A tap has noted a connection, and is left out of a later one on the same addresses and ports. If that one's route moves there, and its numbers are near the note's, the decoy is heard.
Linux's initial sequence numbers come round every 275 s, and a note lasts until its place is needed.
A note covers 320 KiB of the 4 GiB, so one reset at a random number matches once in 13,000. A flow has as many tries as it draws resets.

**Narrowed.** A note now shows that the decoy has sent a FIN or aborted. It then counts only until the decoy has been silent for 137 to 155 s, which is longer than any pause between its tries.
The price is that a fenced tap drops the answer to a client that speaks later than that on a connection which its server has closed.

**Still open** if the earlier connection ended on another link or by the client's reset alone, ended within that time before, or did so a multiple of 73 minutes earlier, when a note's time wraps.

**No rule at the tap closes it and keeps P3.** The next packet of an idle connection that never left the link has the same addresses, ports and numbers as the leak. No other node saw the earlier connection.

| Lead, not built | Price |
|---|---|
| A fence ignores notes | Closes it. Every connection to a listed decoy then stalls at a fenced tap, though its route never moved. |
| A narrower match after a silence | About ten times rarer. A connection that sends again after a long backoff would stall. |

**Tests.** `Leases.AConnectionThatEndedOnTheLinkOpensNoFenceOnceItsNumbersHaveComeRound`, and `Leases.NoDecoyIsHeardOnAFlowWithAnEarlierConnectionsNumbers`, expected to fail.
