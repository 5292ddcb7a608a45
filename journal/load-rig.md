# A rig that fills a shard

## Problem

With a host for each user, the rest of the lab cost 680 ms a page. The benchmark loaded a third of a core and divided by the busy time, so no
figure was a rate that had been carried, and a change to the core was lost in the noise.

## Design

| Choice | Rejected | Why |
|---|---|---|
| A tape made in virtual time from the real cores | One recorded from a live shard | That needs hooks in the product, and cannot hold more flows than a live shard carries. This one is made anew in 35 s when a replay drifts by 0.2% |
| One shard at 240 pages a second | Many copies of a light tape | Copies fill the cache, but their batches and timers stay sparse |
| Client cores on the kernel's TCP | The simulator's TCP | ACKs are much of a shard's work, and must be Linux's |
| HTTPS's sizes and round trips, with checked bytes | Real HTTPS inside the tunnel | The relay cannot tell them apart, and the tape can share the code |
| User N loads page N in every step | New pages for each | All steps share one set of direct loads |

## Check against the standard lab

2087eac on the same kind of 32-core VM, one run each. The standard lab's 56 users read for a second, and the crowd's load one page.

| | Pages a second | Shard, cores | Median; direct | Wire per useful byte |
|---|---|---|---|---|
| Standard lab | 12.7 of 2.20 MB | 0.69 | 2.78 s; 1.68 | 1.84 |
| Crowd | 12.4 of 2.34 MB | 0.76 | 3.12 s; 1.54 | 1.87 |

The cost of a byte agrees within 6%. The crowd's ratio to direct is the stricter, 2.03 against 1.65. Its clients are all on their first page.

## What went wrong

| Fault | Effect | Cure |
|---|---|---|
| Users began while their first visits still played | 3.0 wire bytes for each useful one | Wait for rest |
| A veth's ring of 256 | 3% of the relay's frames lost | A queue before it |
| The link simulator woke for each frame | The VM waited 700 s for its host in one run | Ticks (8582396) |
| The taps' cores ran the far end of their wires | 36 ms a page where they take 15 | Cores for those ends (eb772d6) |
| Direct loads ran beside the users' start | A baseline three times too long, so an overloaded shard showed 1.2x | Run them alone (7849275) |

The wrong guesses were that the crowd would cost 44 ms a page, where clients and links take about 200, and that saturation alone would be worth 1.5 times.
