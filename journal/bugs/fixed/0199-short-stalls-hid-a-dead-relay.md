# Bug 199: a surviving relay's short stalls hid a dead one

**Found** by an independent tester (a model) that tested the core.

**Showed** when one of two relays was killed, and the other stood still for 70 ms every 2 s. The dead one's streams hung for 45 s, where 5 s are promised.

**Cause.** A tap gives a relay's tunnels up after 3.3 s in which it has heard others. Any 45 ms in which it heard none started that count again.

**Fix.** The daemon keeps the count for each shard, and a gap only stops it. A shard may have come back unheard during the gap, so at least the gap's length is left to wait, up to the whole 3.3 s.
After a long cut of the tap that is the old rule.

A first version took each gap off the count, which is as safe. But a stall then cost twice its length, and one stream of three got its reset after 5.2 s.
To count in the data path was rejected: several processors see a gap end at once, and would each add it.

**Cost.** None is known. The resets come as much later as the stalls lasted.

**Tests.** `OddRelay.ShortStallsOfTheOthersHideNoDeath`. `OneThatCameBackWhileTheTapHeardNobodyHasTimeToSaySo` holds the other side.
