# Bug 680: too many shards for a very narrow link (open)

**Found** while making a small test for [bug 590](../fixed/0590-a-surge-spreads-over-idle-shards.md): 12 relays share 12 Mbit/s, and 32 users come within 2 s.

**Showed** on three seeds as 0.1 to 1.0 pages a second, turns of up to 16 s, and 8 to 19 failed pages. The users were on 8 to 12 shards.

**Cause.** Pings and Measures take over half of the link. And each shard keeps one turn going whatever its pressure, which together is more than the rest carries. Why the users spread was not traced: the guess is that pings queue behind each other, so shards seem far.

**Leads.** Taps could pack onto fewer shards while the link is full. To cut a shard's last turn would starve a lone user of a noisy host.

**Test.** `Overload.PagesStillLoadWhenASurgeSpreadsOverManyRelays`, expected to fail.
