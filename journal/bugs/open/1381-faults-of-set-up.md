# Bug 1381: faults in a tap's set-up let the decoy be heard (narrowed)

**Found by** models, by reading what bugs [286](../fixed/0286-swapped-names-reversed-the-tap.md), 156 and 75 had left. It was once listed as K2.

| The fault | Cause | Fix |
|---|---|---|
| Cables are swapped, or a driver's reload swaps the ports' names | The tap took the decoy's packets for a client's, and found no entry | A segment from the client's side is also judged as the decoy's, if a used decoy is its source. It is dropped if it would be silenced, and counted as `reversed`, which raises an alert. |
| The same, and the decoy's firewall sends an ICMP error | The same | It is judged as one from the decoy's side, but prolongs no entry. The first fix also dropped errors that were addressed to another host, which was bug 1600. |
| A tap gets a new id while its daemon is stopped | Its data path stayed ready, and its peers took the new id for a tap that had yet to start | A tap counts on a new id at once if a data path with no daemon answers at its address. The rosters then differ, and flows stay plain until it starts or is removed. |
| One missed change of taps in 65,536 went unnoticed | A roster had 16 bits | It has 32. The low half is as before, and is all that a node of 0.5.0 is held to. |
| A wrong `--not-in-series` | | It went with the [leases](../../decisions/no-leases.md). |

**An option that lost,** on paper. A tap could serve each flow in whichever direction it finds it. But the censor can send anything from the client's side, and could then move a gate's count or pass for a later connection. So such a packet teaches a tap nothing.

**Cost.** One more probe of a Bloom filter for each TCP segment from the client's side. A refracted flow that moves onto a reversed tap stalls, since its client is not diverted.

**What is left.** A reversed tap holds nothing back while it catches up. It knows no flow yet, so a refracted flow's packet is the same input as that of a listed site on the clients' side of a sound tap. A fix that dropped both was undone, since it caused bug 1603.
A region's only tap has no peer to notice its new id, but nor has it a gate to take flows over.

**Test.** `Reversed.*`, `DecoySide.NoRefusalIsHeardAtATapWhoseSidesAreSwapped`, `Readiness.NoFlowIsTakenOverWithoutATapWhoseIdChanged*` and `Readiness.SoIsOneThatHasMissedAChange*`. `Reversed.NorWhileTheTapCatchesUp` is expected to fail.
