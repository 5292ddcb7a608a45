# Bug 973: stopped daemons fenced their own sound taps

**Found by** a tester (a model), on the programs of 0.5.0.

**How it showed.** The daemons of three taps were stopped, and a route moved 4 s later. All three ordinary connections stalled.

**Cause.** Only daemons sent the pings that renewed leases.

**Fix.** It ended with the [removal of leases](../../decisions/no-leases.md), which has the cost.

**Test.** `SilentTap.NoDaemonRuns`.
