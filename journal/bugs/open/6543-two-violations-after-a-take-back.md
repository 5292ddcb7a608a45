# Bug 6543: the simulator shows two violations after a take-back (open)

**Found by** a developer (a model), in [a check of changed tests](../../runs/check-of-tests-after-the-stalls.md). It ran `refract-sim --wardens --busy 20 --fault-gap 700 --router-delay 300 --router-gap 10000 --seed 654100 --runs 100` with two sets of faults. No decoy was heard but under the clause `untapped-route`.

| Faults | Runs | Verdict | What the trace shows |
|---|---|---|---|
| Those of `bench sim`'s wardens | 654169 | "P2 the client refused a record", and "reset as if its server had rebooted" | Flow 636 began 0.6 s after a take-back, and that link's tap answered its watch. The tap then turned slow. The link was still listed as taken back, so the relay closed the flow in mid-visit, properly. The judge allows that only on flows that were open at the take-back |
| `take-back,long-cut-tap,reroute` | 654128, 654155 | "P1 a tap had no entry after the handoff" | Each flow's first SYN-ACK passed before the link closed, and its repeat and its handoff came after that. The cut-off tap lacked the flow when its link was taken back |

**Causes.** In the first, a relay closes every flow whose notice the silent tap has yet to acknowledge, also one that the tap has watched. Either that close is needless, or the judge's clause is too narrow.

The second is the exposure of [bug 3962](3962-a-take-back-exposes-live-flows.md). `Hook::exposes` counts a flow as exposed only if its first SYN-ACK followed the link's closing, so the judge probably just fails to name the clause.

The judge was not widened for either.

**Seen in 0.6.0.** Its simulator, with the second command, had a decoy heard after the handoff on seed 654107, and ordinary packets dropped on 654122 and 654138. Those were not traced, and today's runs have neither.

**Test.** None.
