# Bug 225: shards that had ended long before made a lone tap wait

**Found by** an independent tester (a model) that tested the fix of bug 190.

**How it showed.** A relay was restarted with fewer shards. At any time later, a lone tap whose `clients` were changed was not ready for 270 s.

**Cause.** A tap lists a relay's surplus shards until the first reload after that relay's restart. If that reload also changed its clients, the shard looked like a relay that had just been removed with its flows untold.

**Fix.** The roll call already passed over a listed shard that its relay does not run. It now does so for an unlisted one too. Nothing is lost: the relay's first shard says whether the restart was in the last 270 s, and is itself waited out if the whole relay is removed.

**Test.** `LoneTap.ShardsThatEndedLongAgoDoNotDelayMoreClients`, and `LoneTap.ThoseThatEndedLatelyDo` for the other side.
