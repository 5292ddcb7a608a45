# Bug 972: listing four more taps fenced those in service

**Found by** a tester (a model), on the programs of 0.5.0.

**How it showed.** With one relay down, one `apply` added four taps to three. The three were fenced, and ordinary connections stalled when routes moved.

**Cause.** The reload counted the old lease against the new list, whose majority had never run.

**Fix.** It ended with the [removal of leases](../../decisions/no-leases.md), which has the cost.

**Test.** `SilentTap.MoreTapsAreListedThanRunWhileARelayIsDown`.
