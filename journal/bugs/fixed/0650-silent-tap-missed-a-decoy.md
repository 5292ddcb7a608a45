# Bug 650: a tap that was left out let a newly listed decoy be heard

**It ended with the [removal of leases](../../decisions/no-leases.md).** All but the tests below describes 0.5.0.

**Found by** a reviewer (a model) who read the [leases](../../decisions/tap-leases.md). No release had it. The simulator and the model never change the list of decoys.

**Cause.** A fence holds back only the decoys that its own tap has listed. A tap refuses the watch for any other, but one that is left out gets no watch.
So a site or an address that was added while a tap was cut off was served without that tap, and heard on its link.

**Fix.** Pongs carry a digest of the tap's decoys. Each tap keeps the last list that its whole region had, and its reply to a watch says whether the decoy is on it.
A shard leaves a tap out only if some reply says so. Other decoys are served as before.

**Price.** A new decoy's flows stay plain until the silent tap has its file, or is removed. So do all flows if every other tap of the group has started empty since.

| Option that lost | Why |
|---|---|
| The decoys count in the roster | Any change, even an opt-out, would stop a group with a silent tap. |
| `refractctl` refuses the change | It does not cover files that are copied by hand, and surveys would fail. |
| A shard remembers for which decoys each tap has taken a watch | It would serve nothing after a restart, and never a decoy that is seldom used. |

**Tests.** `Readiness.ATapThatHasMissedADecoyLetsNoFlowOfItBeTakenOver`.
