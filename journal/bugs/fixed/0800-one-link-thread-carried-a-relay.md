# Bug 800: one thread of the rig's links carried all that a relay fetched

**Showed** in `./run bench relay --only pages --taps 2 --rates 36` on an EPYC. In both steps that missed the limits a tenth of the flows stayed plain as `unknown_distance`, and the links ran up to 66 ms late at p99.

**Cause.** The link simulator gives a frame to the thread of its lower address. That spreads the users, but all frames between the relay and the origin have one pair of addresses.
So one thread carried every page once more, and ran much of the origin's TCP, beside its share of the users. When it fell behind, both first round trips of those users' flows were too long,
and the relay [rightly refused them](../open/0141-longer-way-to-decoy.md). On 32 cores there are eight threads, which fits the tenth. That machine's threads were not measured.

**Wrong guess:** that late samples spoil a route's distance for later flows. `Distances` was fed 40,000 handshakes in each of 36 cases, with spells of 5 to 100 flows in which some were 2 to 62 ms late.

| Flows that were late in a spell | Punctual flows refused |
|---|---|
| An eighth, or half | 0 |
| All | 0 to 677 of 32,000 |

The rule is as in 0.4.0, and stays.

**Fix, in the rig alone.** With `--spread-relays` a relay's TCP is shared among the threads by its ports. Those links have no rate limit, and each connection keeps its order.
Delays, decoys, pages, routes and limits are the same. Only the rig for pages sets it. The product is no faster for it, and 0.4.0's rig does not have it.

**Measured** on 18 cores of a Xeon VM with Linux 7.3, whose other cores were busy. The guided build, five link threads, one run each, in this order.
Threads and refusals were sampled over 15 of the 16 counted seconds.

| Seed | Rig | Offered | Carried | Failed | Median | Wire | Plain, % | `unknown_distance` | Link threads, % of a core | Links late at p99, ms | Shard, cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 398458 | Before | 36 | 35.6 | 0 | 1.82x | 1.96 | 0.3 | 22 | 30 to 70 | 4 | 0.75 |
| 398458 | After | 36 | 35.6 | 0 | 1.82x | 2.00 | 0.0 | 0 | 38 to 44 | 2 | 0.74 |
| 398458 | Before | 45 | 42.4 | 0 | 2.12x | 2.08 | 7.8 | 607 | 33 to 94 | 33 | 0.85 |
| 398458 | After | 45 | 41.8 | 0 | 2.08x | 1.91 | 1.5 | 0 | 43 to 50 | 4 | 0.85 |
| 611110 | Before | 45 | 28.9 | 3 | 4.91x | 2.49 | 16.8 | 1,367 | 35 to 96 | 262 | 0.84 |
| 611110 | After | 45 | 37.4 | 0 | 3.50x | 1.80 | 0.5 | 17 | 44 to 49 | 2 | 0.89 |

At 45 offered the median still misses its limit, so these runs show no higher rate within the limits.

**Test.** `Share.ARelaysConnectionsCanBeSpreadOverAllThreads` and `ALinkWithARateLimitStaysOnOneThread`.
