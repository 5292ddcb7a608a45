# Bug 1001: a relay whose shard was stuck said that it was ready

**Found** by a tester (a model), on the programs of 0.5.0, through [bug 1000](1000-mtu-trial-loops-for-ever.md).

**Showed** as a relay that served nobody, while `/health` gave 200, `refract_ready` was 1 and `refractctl status` said `ready`.

**Cause.** Health was judged from the figures that the shards had last published, however old.

**Fix.** A relay is not ready while any shard's figures are older than an orphaned flow's life, and `/health` names the shard. The alert on `refract_ready` then tells the operator.
The relay does not end itself: that would cut the streams of its sound shards, which the operator can drain first.

**Cost.** None.

**Test.** `tests/lab/test_stuck_shard.py`.
