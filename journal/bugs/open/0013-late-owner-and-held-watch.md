# Bug 13: a flow on which no relay spoke is reset, or hangs (partly fixed)

**Found by** the simulator. An independent tester (a model) showed the reset on the real programs, by cutting the backplane behind a grant and wiping the only tap.

**How it shows.** `late-owner`: a claim wins, the gate is wiped before anything is sent, and the relay's owner notice then ends the flow. `held-watch`: the gate is wiped and the relay dies, and the other taps hold the decoy's packets until the client gives up.

**Cause.** Only the gate knew whether one of the relay's packets had passed.

In the model the decoy could also be heard. The relay's word, that it never used its grant, said nothing of a successor to which the gate had offered it.

**Fix.** The model no longer lets a successor's notice die with the gate, and passes with three rules:

- The relay's word ends a watch only if just one tap has forgotten (`ONE_FORGOT`). A second may have had the successor's notice. That was the first attempt, and alone it failed: the notice may reach only the gate.
- So the gate does not take a successor's notice for a use of its grant (`ONLY_ASKS`). It resets no decoy until the successor speaks, which is after the other taps have answered.
- A successor that is too late to speak also asks first, and only then releases the flow.

That held only while the successor heard a second tap, which the model assumed. The code stopped asking after 160 ms. If its release then reached only the gate,
and the gate was wiped, the other taps took the first relay's word and passed the decoy. A reviewer (a model) found that by leaving the assumption out.

The assumption is now a rule of the code: an Orphan says that its grant is unused, and the winner goes on asking until a second tap has answered (`NO_LONE_RELEASE`). A search for other ways in which
only the gate could know found three, each in a place where the model was kinder than the code. The model now has all three, and fails without each rule:

| The way | The rule |
|---|---|
| The successor spoke after 160 ms. The model had let it hear every tap first. | It waits for a second tap to speak, too (`SECOND_TAP`). |
| The gate itself had the client reset after 4.2 s with no relay. The model had let it end only a used grant. | It no longer does so on an unused one (`NO_LONE_RESET`). |
| A first relay that had spoken was deposed, forgot the flow, and disowned the next stray. The model's relay never forgot. | It remembers a win that no second tap has acknowledged (`KEEPS_QUIET`). Nor does it disown a flow when it forgets a successor's claim. |

Options that lost. To make every successor wait for a second tap would stall all of a dead relay's flows while the other of two taps is down. To drop the relay's word would hang every flow whose claim is open at a wipe.
To have the gate refuse a lone release needs a new field in Release and Emit, which a relay of 0.3.0 would not set.

Most held watches never had a claim: the relay died while it followed the flow, and the gate was wiped before anyone had asked it. Taps waited 250 ms before their first inquiry. They now ask as soon as the relay is lost.

**Why the rest has no fix.** Each case has a twin in which one packet of the relay's did pass, and no node that is left can tell the two apart. To treat the twin as plain breaks P1. The model fails when a relay that has heard its grant
disowns it after the wipe (`UNHEARD_WIN`, which is `late-owner`), when it releases an open claim (`PATIENCE`), when a tap ends a watch unasked (`INQUIRY`), and when it believes a wiped gate without the relay's word
(`RELAYS_WORD`, which is `held-watch`). These cases need a wipe, and only a gate that wrote its grants to disk could tell. A cut and a reroute hold a watch too: [bug 407](0407-watch-at-a-cut-off-tap.md).

**Cost.** A watch is also held when its relay lives and two taps are wiped before it ends. A relay that stalls for long enough to count as lost loses its open handoffs sooner; they stay plain.
A flow whose relay is lost within a round trip of its grant is silent for as long as no successor hears a second tap (`no-second-tap`). The rules need both the gate and the relays to be upgraded.

**Checked again without leases.** The model has today's rules, and still fails without each of the four above, and without `ONE_FORGOT`. A disk at the gate does not help either: it would have to show that a grant was *not* used, and [an old disk](0033-tap-catching-up.md#a-durable-watch-which-lost) shows that falsely.
`refract-sim --seed 1 --runs 20 --faults wipe-tap`, whose wipes overlap, had 5 held watches beside 4,920 handoffs.

**More frequent with kept flights.** With all faults and `--tap-stalls 40 0.3 --relay-stalls 40 0.3 --backplane-ms 8`, it struck 30 of 460 runs once [the gate kept the flight](../../decisions/kept-flights.md#campaigns), and 16 before. Handoffs rose by only a ninth, and whether the rest is chance is not settled.
With the detour too, it struck 21 of the 300 runs from seed 635000, beside 73,548 handoffs. Those seeds had given 10 before either change, and 16 with kept flights alone.

**Tests.** `OpenClaim.ItsRelaysWordIsNotEnough*`, `OpenClaim.ASuccessorsNoticeThatReachesOnlyTheGateResetsNoDecoy`, `SecondTap.*`, `OpenClaim.AnOrphanSaysWhetherItsGrantWasUsed`, `OpenClaim.AGateHasNoClientReset*`,
`Fleet.AWatchEndsThoughItsGateIsWipedSoonAfterItsRelayHasDied`, and the model.
`OpenClaim.ALateOwnerNoticeLeavesAFlowPlainThatItsWipedGateLetGoOn` and `OpenClaim.AWatchEndsThoughItsGateAndItsRelayAreBothLost` are expected to fail.
