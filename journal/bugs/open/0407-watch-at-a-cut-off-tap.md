# Bug 407: a plain flow hangs when its way back moves onto a tap that was cut off during its handshake (open)

**Found by** CI, in one run of `tests/lab/test_silent_tap.py`. A model reproduced it on the real programs by cutting a tap off just behind its `Tagged`.

**How it shows.** A tagged flow stays plain and works, until the decoy's packets come to cross the tap that is cut off. They are dropped there until the cut ends, and the client gives up after 30 s. That breaks P4. No byte is wrong, and no stream is lost.

| The cut began behind the watches of | Then | Broken fallbacks |
|---|---|---|
| Two flows | A reroute, 0.3 s later | Both. The tap got no `Release`, and the gate did. |
| A flow, in the lab test itself | Its reroute, 5 s later | The same, in three of eight runs |
| Four flows, one of which lasted 8 s | No reroute | None |
| One flow | A reroute after it had ended | None |

**Cause.** The tap has stored the watch, and hears neither the release nor an answer to its inquiries. It is not the gate, so it sends the decoy's packets to the relay, over the backplane that it has lost.
That is the clause `held-watch`, with no wipe. It follows from rule 3, and no recent change brought it. [Bug 336](0336-old-socket-behind-a-cut-tap.md) is the same watch, met by a later connection.

**Why it has no fix.** The flow has a twin: the tap only cannot hear, its copy of the offer arrives, and the claim wins. The tap gets the same messages in both.

| Attempt | Result |
|---|---|
| End the watch once no claim can win any more | The model fails with no wipe: `spin -DLOSSES=0 -DWITHOUT=INQUIRY`. The claim wins, a tap that has missed the notice ends its watch, the route moves there, and the decoy is heard. With that rule kept, the search finds no error. |
| Pass the packets, and keep the watch | It fails too: `-DLOSSES=0 -DWITHOUT=NO_FORWARDING`. So does a variant that passes only the decoy's answer, and only after the time for claims. |
| After 10 s, pass a packet that begins just where the client has acknowledged | Built. It mends the plain flow, and lets the twin's decoy be heard. In the twin the client's acknowledgements reach the decoy too, and drive on one that has missed its resets. |
| Have an owner send little until every tap has its notice, so that a long download proves a flow plain | Not built. A tap would have to know that every relay keeps that rule, which changes the protocol. Short flows would still hang. |
| Have a tap that is cut off take its link down | Not built. It trades P4 for P3. |

**How often.** In the lab test about 0.3 flows are between watch and offer at that tap at any time, and a fifth of them last until the reroute. From that, about 1 run in 20. Of 40 plain runs two met it, and two more met bug 14.

**Tests.** `HeldWatch.APlainFlowOutlivesAMoveOntoATapThatMissedItsRelease` is expected to fail, and `HeldWatch.NoDecoyIsHeardAtATapThatMissedTheOwnersNotice` is its twin.

The lab test keeps its faults, load and seed, and no judge has changed. Its run now also records watches, claims, owner notices and releases. A broken fallback that shows all the evidence of this bug, or of
[bug 14](0014-open-claim.md)'s lost claim, is counted apart, and left to those bugs' strict expected failures. Any other fails the test as before. `tests/lab/held_watches.py` has the evidence, and `test_held_watches.py` takes each piece of it away.

A reviewer (a model) found that it also took a message that was lost before the cut, and a flow that had stalled by then. It no longer does. The checker also kept only a flow's first 16 losses,
so one that went on losing packets after the cut could pass for the bug. It now keeps the last one too.

**Checked again,** by a model that had written none of this. It found no fix either: the tap must decide alone what a claim has decided elsewhere, and no protocol does that across a cut without blocking.

| Further lead | Why it is no fix |
|---|---|
| Let a watch lapse unless the relay confirms it just before its claim | A tap that is cut off behind the confirmation holds as before. The window would shrink from a client's round trip to the backplane's, at the price of one in every handoff. |
| The up tap keeps the offer's copy back once it hears no relay, and so knows that no claim can win | The offer may cross another tap when it is sent again. |
| [Leases](../../decisions/tap-leases.md) | They let new flows go on without the tap, and tell it nothing of old ones. |

The [sweeps](../../decisions/sweeps.md) play the lab test's cut before every step of a handoff, with the move at once and 5 s later. On seven seeds they showed this bug, bug 14 and bug 336, and no other failure.
The lab test has no filter for bug 336. By estimate it meets that once in 50,000 runs: its routes move so late that the old decoy has been reset, unless the cut falls just behind a grant, and a new connection must then draw the same port.

With leases gone, the model has today's rules, and still fails without `INQUIRY` or `NO_FORWARDING`. The two twin tests give the tap the same messages as before.
