# Playing other people's queues

Subject: Looking like the decoy

**Problem.** On [queued paths](queued-paths.md) the classifier scored 99.5% (bug 3420), and the rule that let a queued flow speed up could answer sooner than its decoy (bug 3491).

**Two causes,** from a run's strongest features. The spread of `clock_lag` was 1.7 ms against 4.6, so our packets did not wander. And a queue's spread was taken for jitter of several milliseconds, which is drawn for each packet: on `photos` a tenth of our gaps were under 0.005 ms, against 1.1.

## Design

Trips that vary by over 1 ms are now a queue, and jitter is then assumed to be 0.25 ms. Taps read each direction's queue from ordinary flows' timestamps, against each flow's own quickest packet, so a longer path is no queue.
The existing samples serve, and XDP does no more work. A relay plays fresh readings, and between them replays runs of old ones, so no shape is built in. The way up is added before the stack, and the way back after it, since only that shows against timestamps.

| Option | Result |
|---|---|
| Learn only from the shard's own handshakes | Not built. It needs no message, but a censor could compare a flow with ordinary ones of the same moment |
| Probe each flow's own path with segments that draw the decoy's RSTs | Not built. It would be exact, but each RST is one more packet that P1 must stop |
| Draw every 15 ms move anew from similar lengths (587ea9df) | In the unit test a smooth queue moved at 55% of its speed, and a sawtooth had 43% of its mean |
| Fall below the flow's own trips if both match the readings (587ea9df) | A 16 ms path with a queue of its own was played at 10.8 ms, once in 165 flows of the unit test. Removed |
| Always fall to the route's least (`least_queue = 0`) | The best score below, and bug 3491 on every rare path |
| **Never fall below the flow's own quicker trip** | Kept. Safety outranks the score |

## Figures

`./run bench classifier --quick --persona libcurl --clients 10 --seconds 120 --seed 3601`, one run each, in turn on three cores of a busy machine, with hosts 70 to 100% busy. Each has about 400 test flows, so ±3 to 4 points.

| Paths | Before | 587ea9df | **Kept** | Always falls |
|---|---|---|---|---|
| `--queue-ms 10` | 98.8% | 94.1% | **88.4%** | 81.8% |
| ... caught at 0.1% false alarms | 81% | 74% | 52% | 39% |
| ... the best single feature of `clock_lag` | 98.5% | Not among the first five of any decoy | | |
| With `--sawtooth`, which had no part in the design | 91.7% | | **93.9%** | |
| Calm | 81.7% | 86.8% | | |
| Calm, seed 3602, on a later trunk | 78.1% | | 74.6% | |

The sawtooth shows no gain. Before, its model scored 96.9% in validation, and 50% on two decoys with few flows; one feature alone gave 96 to 99% on three decoys, where the best now gives 79 to 91%. The two calm pairs differ in opposite directions.

With Chromium on a quiet 32-core VM (`--against`, `--queue-ms 10 --seconds 200 --seed 36017`), the build without this change scored 97.7% on 1,016 test flows. The run's time limit was set too short, and ended it before the other arm was scored. So **there is no figure for Chromium with this change.**
The median page took 4.1 s without it and 4.4 s with it, since our packets now wait as ordinary ones do.

In `refract-sim --seed 5100 --runs 30 --queue-ms 10`, with faults, 4 of 8,182 flows were refused for their distance, and none was answered too soon.

## What is left

- An ordinary flow's later trips are mostly shorter than its handshake's, and ours never are. `ack_excess[min]` scores 70 to 82% alone. [Bug 3420](../bugs/open/3420-a-steady-round-trip-on-a-queued-path.md) stays open for that.
- A queue drowns the differences by which a relay follows its decoy's speed, so queued flows add nothing to that. With the quick runs' idle profiles, `data_after_bare_ack` scores 90% alone on `app`.
- Fresh readings are played about a round trip late, and the lab's ordinary flows are too few to keep them fresh. No classifier compares simultaneous flows.
- Whoever makes most of a decoy's ordinary flows can shape the readings, on a route whose handshakes already vary. That could mark refracted flows. It cannot make an answer early.
