# Bug 928: a new bundle postponed every tunnel's timer

**Found by** a tester (a model), on the unchanged programs of 0.5.0.

**How it showed.** With 1,800 tunnels on a shard, a vanished client's destinations were reset up to 5 s late.

**Cause.** The announcement replaced each tunnel's deadline with its own, 5 ms later for each place in the table.

**Fix.** It can only bring a deadline forward. The relay's other callers of `wake_at` each set a deadline of their own object.

**Test.** `MessengerTest.ANewBundlePostponesNoTunnelsDeadline`.
