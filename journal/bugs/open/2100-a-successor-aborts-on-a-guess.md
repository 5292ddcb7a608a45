# Bug 2100: a successor aborted a sound flow on a guess (narrowed)

**Found by** a developer (a model) that traced [bug 1921](../fixed/1921-a-gate-sends-no-reset.md).

**How it showed.** Two flows, 7 and 17 s old, were aborted within a second of their succession. Their clients had long had the first bytes, and their taps had just been wiped or cut off.

**Cause,** by reading and on the relay's rig, since the lab records no Recall. A successor that doubts the first bytes, and hears nothing of the client for 300 ms, [sends them again](../fixed/0335-successor-gap-after-a-dead-link.md).
The gate's archive no longer had them, which it took for a hole. Since [bug 1762](../fixed/1762-a-new-successor-left-a-gap.md), every successor that has started since the handoff has that doubt.

**Fix.** It first asks the gate for those bytes. If they are gone, it waits for the client to speak. The rule against gaps is as it was.

**Cost.** First bytes are sent again one search of the archive later. A client that really lacks them, when the gate does too, is reset one try later.
The six campaigns of `bench sim`, with 200 seeds each from 2100000000 and 378,000 handoffs, had 51 aborts, 44 flaws and 2 violations both before and after, of the same kinds.

**What is left.** A client that only waits hears nothing, as before. The successor has the same input as if the first bytes were lost, and then any packet that it can make would show a gap.

**Test.** `DoubtedStart.TheFlowGoesOnOnceItsClientSpeaks`. `AClientThatOnlyWaitsHearsFromTheSuccessor` is expected to fail.
