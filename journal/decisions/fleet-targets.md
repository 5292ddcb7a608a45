# Control traffic and balance

Subject: The backplane

## Control traffic: under 5% of refracted bytes

The design load has 200 KB to a flow, which leaves 10 KB. Figures are from the simulator, at 24 taps and 150 relays.

| Attempt | Notices a flow | Copies and claim a flow | Pings | Share |
|---|---|---|---|---|
| At first | 21.7 KB | 10.7 KB | 486 Mbit/s | 16.6% |
| 1. Eight route groups | 2.7 KB | 10.9 KB | 490 Mbit/s | 7.2% |
| 2. [Pings that follow the load](liveness.md), and 3. replies that end before their empty fields | 2.5 KB | 9.5 KB | 41 Mbit/s | 6.1% |

The second saved 0.4 points and the third 0.5 KB. The rest of the fall in copies came with other changes to the client, or from counting
only a run's last second. The target is missed at that size of flow.

A capture in the lab, before the third attempt, shows what is left. Of 11.3 KB a flow, 2.3 KB were copies of the client's packets and 0.9 KB its
hello, 2.3 KB the decoy's flight, 2.1 KB silenced data, 0.8 KB the claim, and 2.8 KB notices to three taps. The flight cannot be cut short
without giving up rule 7, which needs its record boundaries, and the silenced data holds the tickets. The wrong guess was the 200 KB: the lab's
flows carried 380 KB, of which the same bytes are 3%.

## Balance: the busiest relay at most 1.3 times the mean

A shard reported its load in 255 steps, as the scarcest of time, flows and tunnels. At a few tunnels of 20,000 all shards reported the same,
or noise, and the better of two was a random one.

| Attempt | Most tunnels on a relay, against the mean |
|---|---|
| At first | 1.27 at 40 a relay |
| 1. Load in eight steps, and within a step the exact share of tunnels (kept) | 2.2 at 3 a relay, 1.3 to 1.5 at 10, 1.08 at 50, 1.007 at 2,000 |
| 2. The best of six shards, not of two | 2.5 at 3 a relay, 1.5 at 10. Taps share stale news, and crowd the same shard. |
| 3. More users to a relay on real machines, since bytes follow tunnels only in the mass | By bytes: 4.3 at 1 user a relay; 1.9, 2.0 and 3.6 at 3; 1.8 and 2.2 at 6, before the first attempt |

The target holds for tunnels at the design load, in the simulator. It is missed for bytes in every real run: those have so few users that one
heavy user, whom nothing moves, outweighs a relay's mean. Moving a live tunnel would mean moving its sockets, and was not tried.
