# Bug 974: a fence dropped a decoy's refusal

**Found by** a tester (a model), on the programs of 0.5.0.

**How it showed.** A connection to a listed decoy whose server was down had no answer in 20 s across a tap that was cut off.

**Cause.** A connection was noted only by its SYN-ACK, so the RST that answers a SYN was held back.

**Fix.** It ended with the [removal of leases](../../decisions/no-leases.md), which has the cost. A tap that starts empty did the same: [bug 1131](1131-empty-tap-dropped-a-refusal.md).

**Test.** `SilentTap.PassesADecoysRefusal`.
