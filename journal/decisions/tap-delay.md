# Where the tap's added delay came from

Subject: Taps

## Problem

At 40 Gbps the tap added 55 µs at p99, 96 with a full table and 509 under a flood of hellos, where the link also fell to 68% of the offered
rate. The program itself takes about 0.3 µs a frame. The plain wire's own p99 was 110 µs, so part of the answer had to be the rig.

Each cause was found by running the same load with and without hellos, and by sampling the lanes' cores.

## In the tap

| Cause | How it showed | Change |
|---|---|---|
| Waking the checker | With hellos the median delay was 41 µs, and without 3.3. The write that raises an interrupt took 4.7% of a lane, or about 18 µs a hello on this virtual machine. | The checker polls while hellos keep coming, and asks to be woken only after a quiet millisecond. |
| Ring locks | One ring, and then 32 chosen by flow, were written by every queue. | A ring for each queue and checker. A flow stays on one queue, so its segments stay in order. |
| The daemon on a queue's core | Not measured apart. | The rig keeps it on the spare cores, and the manual asks the same of an operator. |

The wrong guess had been that the lock was all of it. Going from one ring to 32 by flow (340b28b) left the wake-ups, and with more rings
nearly every hello finds its ring empty, which is when the kernel sends one.

A checker that never sleeps was not built: every idle tap would wake 10,000 times a second. The cost of the kept design is up to about
100 µs more before a check, against a race of some milliseconds.

With the same rig on an idle AMD EPYC, 16 lanes, three runs each, in µs added at p99:

| | Before | After (71213a2) |
|---|---|---|
| Flood of 200,000 hellos a second | 9.4 to 14.3 | 1.0 to 3.6 |
| Standard trace, with the lanes out of time | 39 to 50 | 40 to 47 |

## In the rig

- **It missed the cache on every frame.** Each lane went round 4 MB of buffers. It now reuses the few that it needs, and a lane of the
  wire went from 4.3 to 6.2 Gbps.
- **A lane that is behind sends 16 frames at once,** and each then waits for the others: 50 µs on the EPYC. That is the second row above.
  The tap's link costs a lane 25 to 45% more than the wire, with the second veth, so at 80% of the wire's limit the lanes cannot keep up.
  Smaller bursts would only hide that queue, so the rig has more lanes instead.
- **One run of the wire served as the baseline for all conditions,** the flood's small frames too, though the machine drifts by tens of
  microseconds in a minute. The wire and the tap now take turns.
- **It flattered the tap** by starting with an empty table, where no frame needs a lookup. That is why a full table had looked so much
  worse. The table is now loaded first.

## What is left

The median added is 1 µs, and the p99 about 45, with the daemon running, paused or dead alike. The likely cause is the host: it stalls a
lane, which then sends full bursts with cold caches, and the tap's link has twice the veths to cross. That was not shown directly.

## On another machine

These are from before the tap joined fragments or answered inquiries, on a 32-core Xeon VM with IFMA and Linux 6.18: `./run bench tap --seed 1`,
and in brackets `--seed 2`. The wire's own p99 was 53 to 66 µs. That version and the present one were never timed on the same machine.

| Figure | Result |
|---|---|
| Flat out | 83.6 Gbps (82.6), against the wire's 125.6 (132.5); 4.5 cores (5.1) for 40 Gbps |
| Added at p99, standard | 48.5 µs (44.1) |
| Added at p99, median and worst of three rounds | Paused 47.4, 59.9; killed 41.1, 54.1; upgraded 41.9, 42.3; no relay 37.3, 44.0; slow checker 45.8, 46.0; full table 38.8, 45.9 |
| Flood of 1.48 million hellos a second | 26.8 µs added, and every token found |
| One core at 64 bytes, against bare XDP | 86% (83%) with no frame for a decoy, 64% (77%) with all |
| p99 at 100,000 frames a second | 42 µs (17), against bare XDP's 31 (27) |

On an idle 32-core EPYC with 24 lanes, two runs of the standard condition added 37.5 and 53.8 µs.
