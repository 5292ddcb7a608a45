# Bug 2042: a spare does not follow a drained relay's egress address

**Found** by a tester (a model), on the real programs.

**Showed** when the spare could not start, so the swap failed.

**Cause.** `keep_spares_alike` follows only a relay that is not draining.

**Fix.** A drained relay follows any other on its host, drained or not.

**Test.** `Spare.FollowsItsRelayWhetherOrNotThatIsDrained`, which replaces a test of the commands.
