# Bug 246: the simulator's judge misread outages that follow each other

**Found by** the simulator with `--faults unplug-tap,reroute`, at c824d67. `--runs 250` had 1 violation in 95,502 handoffs, and `--busy 60 --runs 40` had 24 in 83,875. No decoy was heard.

**How it showed.** One flow of each kind and seed was traced. All seeds but 229 need `--busy 60`.

"A flow was reset as if its server had rebooted, with no cause", 5 flows:

| Seed, flow | Trace, in seconds |
|---|---|
| 13, 946 | Last answered at 21.6. Five tries meet dead links. The gate has no link from 36.8 to 43.9, and the try at 43.7 comes by another tap and is reset. |
| 22, 286 | Its tries meet a dead link from 6.7. The gate has none from 16.9 to 24.5, and from 25.7. The try at 28.7 is reset. |
| 28, 1184 | Last answered at 39.2. The gate has no link from 48.6, and a try at 50.2 ends the flow. The next is reset. |

"A flow stalled whose gate had lost its link", 20 flows. Each client gave up after 30 s:

| Seed, flow | Trace, in seconds |
|---|---|
| 36, 895 | The gate has no link from 25.1 to 36.9, and from 39.6 to 48.9. No try reaches the owner. |
| 27, 1552 | The gate has no link from 38.8 to 49.7, and another tap has none at the last try, at 60.8. No try reaches the owner. |
| 229, 123 | The gate has no link from 2.4 to 13.3. The answer to the try at 13.5 is lost on the client's path, and the try at 24.7 on the backplane. The flow lives. |
| 22, 95 | The flow dies with its gate's link. Its reset is lost on the backplane at 4.1, and three more tries reach no relay. |
| 31, 836 | No try reaches the owner from 21.0 until 43.1, when the gate has been without its link for 0.6 s. The answer goes into that link. The flow lives, and has nothing to resend. |

**Cause.** The resets are `gate-unreachable`, which is [bug 11](../open/0011-flows-die-with-their-gate.md). `Judge::may_die` took no fault for the cause of a silence that began over 10 s before it, even if a dark link explained that silence.

The first four stalls are `dark-link`, with `lossy-path` or `lost-datagram` in two. `Judge::left` convicted any stall after a gate's lost link before it looked at those clauses.
The last is bug 11 too, and rightly reported: the client's try came by a sound tap, and its answer could take no other way than the gate.

**Fix.** The judge accounts for each of the client's tries. A client is *in the dark* if a try met a dark link within 10 s of the flow's last packet, and every try that came by a working link was followed within 1 s by a loss
on the backplane or the way to the client. An answer that goes into the gate's dead link is no such loss. Only then is a stall excused, or a fault taken as the cause of an older silence.
The 10 s now count from the loss of carrier. That must last 2 s, as the clause says; the judge had been content with 1 s.

A first version asked for this at the time of the flow's death, and still convicted seeds 22 and 28: the try that ends a flow comes by a working link, after the fault has begun.

Seeds 13, 22, 28 and 229 then passed, and so did flow 895 of seed 36. All nine stalls of seed 31 were still reported, and three of seed 36. Flow 1103 of those was traced, and is like flow 836. Another fix had moved seed 27.

The trace itself misled at first. It gave a long fault the length that was drawn for a short one, listed faults that were left out, and showed no losses. It now shows all three.

**Test.** `Outages.*`.
