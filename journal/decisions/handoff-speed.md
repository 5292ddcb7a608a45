# Winning the race with the decoy

Subject: Tags and the handoff

## Problem

At 80% load a handoff should take under 1 ms at p99, beside the backplane's delay, and 99.9% should win with 4 ms of slack. `./run bench handoff`
gave 2.5 ms and 98.6 to 99.8%. We assumed that claims queued behind bulk work in the relay.

## Where the time went

That was a small part. Timing each turn of the shard's loop, at 60% load: reading and serving a batch took 36 µs on average, a turn of timers 25 µs,
and one in 2,000 of either over 0.7 ms. The longest took up to 34 ms, in code that has no such work to do, so the thread was probably not running.
The dearest step is starting a voice after a won claim, at 150 µs.

Captures at the relay's own port then split each handoff, at 77% load:

| | To the relay | In the relay | To the gate | In the gate |
|---|---|---|---|---|
| p50 | 0.34 ms | 0.15 ms | 0.34 ms | 0.01 ms |
| p99 | 0.93 ms | 0.84 ms | 1.00 ms | 0.03 ms |

So most of the tail is the link simulator's lateness. The benchmark now prints the figure both ways.

## Attempts

One run each on 12 cores, at 77 to 84% load. The machine's other cores were busy, and runs differ by about as much as rows do.

| Change | p99, less the nominal delay | Less the real delay | Offers won at 4 ms | What lost them |
|---|---|---|---|---|
| None, two runs | 3.4 and 2.3 ms | 1.9 and 0.85 ms | 99.8 and 95.5% | Backplane hops of 3 to 7 ms |
| A second thread for the simulated backplane | 2.0 ms | 1.09 ms | 98.3% | Late watches; no claim lost |
| Also: racing flows first in each batch, their claims sent at once, and four timers a turn | 1.6 ms | 0.74 ms | 98.9% | Late watches; no claim lost |
| That order, one backplane thread, and a core for the taps' daemons (5fc8230) | 1.35 ms | 0.62 ms | 99.9% | One claim |

A late watch is a tag whose check waited for a core that the lab's users held, so the decoy's flight passed first. A real tap's daemon has its own
cores, and the benchmark now gives it one. The second backplane thread was not kept, since it takes a core from the other links.

A socket of its own for handoff messages would also pass the kernel's queue. It was not built: a batch has under three datagrams on average, and
the replay window would have to cover both sockets.
