# Bug 1431: the simulator excused plain flows that a tap held for good (fixed)

**Found by** a developer (a model), who looked for checks that cannot fail.

**How it showed.** A plain flow that got no page was counted under `dark-link` if any packet of it had ever met a dead link. A gate's loss of power nearly always does that. So the judge passed flows that other taps then held back for 90 s, long after the link was back.

**Fix.** A flow that a tap in doubt held after its last dead link is a failure. Each such failure names its bug: 13, 14, 31, 336, 407 or 1422. A tagged connection whose SYNs an old owner answers into a dead link is bug 31 too, but is not named so.

**What it hid.** [Bug 13](../open/0013-late-owner-and-held-watch.md) shows in about one default run of 25, where it had shown in one of 200. Six were traced. In each the gate lost its memory under a watch, and then the relay died or a second tap lost its memory too.

**A lead, not built.** In one of the six no claim had been made. A relay notices a silent gate only at the flow's next message, and could release its watches at once.

**Test.** `Simulator.FailsARunInWhichATapHoldsPlainFlowsBack` and `Staged.ADeadLinkDoesNotExcuseAFlowThatIsHeldAfterIt`.
