# Bug 590: a surge spreads over idle shards, and fills a narrow backplane (open)

**Found** by `./run bench seats --only many-relays --seed 2`: 60 relays share 100 Mbit/s, and 400 users come within 10 s.

**Showed** as 0.03 pages a second, where 120 users got 7.6, with 1,598 violations of P2; those printed were flows that died or drew no reset. With three relays the same surge got 8.4.

**Cause,** not traced. The users were spread over far more than the eight shards that packing should keep them to. Each further shard adds pings, which go ahead of the packets, and begins by not rationing.

**Tried.** The guess was that full shards sent newcomers to idle ones. Now a shard that is short only of backplane refuses them, and still tells taps that it accepts. That was kept, but is no cure: 0.1 pages a second and 260 violations, with 204 tunnels, of which the busiest relay had 12.

**Leads.** A long Measure that a full buffer drops makes a tap seem narrow, and the shard then reports full load. Queued packets also count as a shard's own lag. Either sends users elsewhere. And an idle shard does not know of the queue, which its tap could tell it.

**Test.** Only that benchmark; the run takes minutes.
