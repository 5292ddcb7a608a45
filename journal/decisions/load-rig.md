# A rig that fills a shard

Subject: A relay's speed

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
| Users stayed from step to step | A relay drops an unused tunnel after 50 s, so they came to a full shard as strangers. That is the likely cause of a step in which 547 of 836 loads failed | New users for each step, who join just before it |
| 76 users a second joined an empty shard | It refused them as a surge, and they were still retrying 30 s later | The first hundred join slowly |
| The search ended at the first step over a limit | At a light load the median was 1.86 to 2.05 times direct, by which pages were drawn, so one step could end it at half the capacity | Find the full shard first, and then the limits |
| Polling threads were dealt out by one counter for all hosts | Both taps' threads sat on one core, and their busiest wires ended on another | Each goes to the emptiest core |
| The scripted taps of `room` answered an Own with too short a reply | The shard repeated every flow's notice for ever, and a new flow on a full shard seemed to cost 2.7 times | A whole reply: 0.92 to 1.07 times |
| Direct loads ran beside the users' start | A baseline three times too long, so an overloaded shard showed 1.2x | Run them alone (7849275) |

The wrong guesses were that the crowd would cost 44 ms a page, where clients and links take about 200, and that saturation alone would be worth 1.5 times.

The relay's uplink is polled every millisecond, as in the rig for bulk, and no longer every 0.2 ms. The polls' timers had been a tenth of the shard's busy time. Every version gets the same.

## Three times capacity

A refused flow is a plain visit, so overload costs the rig far more than it costs the shard. At 80 pages a second on 32 cores, against a capacity of 28, three quarters of the flows
stayed plain. The decoys' six cores were full, 3,382 of 17,600 flows got no answer from their decoy in time, and the taps' wires lost 890,000 frames. Useful bytes halved, which says
nothing about the shard.

| Option | Why not |
|---|---|
| Drop the plain visits in the rig | Their bytes share each user's link, and their length sets when the client tries again |
| Cap the shard's processor time | It then stalls for milliseconds at a time, which admission takes for lag |
| **The sanitizer's build as the relay** (`--slow`) | Kept, beside the real one. Its capacity is under a third, and so is the load on the rig |

## A starved machine

The first alternate series of 2087eac and 3274abf had three steps in each run. In three runs the VM waited minutes for its host's cores. The present version then collapsed, since its
refused flows add to the rig's load. So the series was made again, with one step a run and waits of under 4 s, and that one is in [relay-past-runs.md](../runs/relay-past-runs.md#against-010).

| | Offered | Carried | Median, against direct | Wire | Seconds waited |
|---|---|---|---|---|---|
| 2087eac | 13, 15, 17 | 12.3, 13.2, 15.8 | 2.86, 3.07, 2.21 | 2.53, 2.32, 1.90 | 358 |
| | | 13.1, 14.7, 15.9 | 2.05, 2.03, 2.25 | 1.90, 1.88, 1.87 | 26 |
| | | 13.8, 14.2, 16.1 | 2.12, 2.25, 2.20 | 1.93, 1.90, 1.90 | 9 |
| 3274abf | 23, 26, 29 | 22.3, 13.2, 20.2; 16 loads failed | 2.77, 8.06, 4.83 | 2.66, 4.46, 3.58 | 658 |
| | | 16.4, 19.7, 20.3; 63 loads failed | 4.40, 3.82, 3.97 | 3.92, 3.30, 3.25 | 535 |
| | | 23.5, 26.9, 28.4 | 2.04, 1.88, 2.00 | 2.21, 1.92, 2.06 | 6 |
