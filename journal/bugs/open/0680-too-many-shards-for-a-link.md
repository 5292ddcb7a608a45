# Bug 680: too many shards for a very narrow link (open)

**Found** while making a small test for [bug 590](../fixed/0590-a-surge-spreads-over-idle-shards.md): 12 relays share 12 Mbit/s, and 32 users come within 2 s.

**Showed** on three seeds as 0.1 to 1.0 pages a second, turns of up to 16 s, and 8 to 19 failed pages. The users were on 8 to 12 shards.

**Cause.** Pings and Measures take over half of the link. And each shard keeps one turn going whatever its pressure, which together is more than the rest carries. Why the users spread was not traced: the guess is that pings queue behind each other, so shards seem far.

**Packing would not cure it.** The same surge on fewer relays is the best that packing could do. Pages loaded on seeds 1, 2 and 3, of about ten that the link has room for:

| Relays | 1 | 2 | 4 | 12 |
|---|---|---|---|---|
| Pages | 0; 3; 3 | 0; 3; 3 | 5; 1; 3 | 4; 9; 0 |
| Failed | 4; 0; 5 | 3; 5; 4 | 11; 3; 11 | 16; 17; 6 |

With 12 relays, pings and Measures took a third of the way to the taps. The pages that failed in seed 1 had found no tunnel, since a shard refuses newcomers while packets queue for 40 ms.

**Leads.** By reading, everyone who is in the middle of a page gets a first turn, and turns are cut only after 3 s and slowly. So the link stays full for many seconds. To cut a shard's last turn would starve a lone user of a noisy host.

**Test.** `Overload.PagesStillLoadWhenASurgeSpreadsOverManyRelays`, expected to fail.
