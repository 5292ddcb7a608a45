# Sending when the decoy would

Subject: Looking like the decoy

## Problem

A relay is nearer to the taps than the decoy, so it must wait, and the wait must be right to a few tens of microseconds: a classifier
that knows the decoy averages over every packet of a flow. In the first classifier run the relay's reactions were 0.22 ms late at the
median on every decoy, where ordinary flows spread by only 0.09 ms either way.

## Options

| Source of the delay | Why or why not |
|---|---|
| Replay the decoy's silenced packets as they come | Exact in content, but each is a backplane round trip late (0.2 to 1 ms), and the decoy is reset after the first few. Not built |
| The flow's own handshake | One sample has the jitter of two links (about 120 µs), and that error would repeat in every packet. Not built |
| Median over many handshakes, less half the quickest ping (257bd95) | The 0.22 ms above |
| The same, less a measured time from "due" to "passed the gate" (d9f2a1f, kept) | See below |

The wrong guess was that the way from relay to gate is the backplane's delay. It also holds the thread's wake-up (50 to 100 µs at the
median on this VM), sealing with cold caches, the system call, and the typical rather than the least delay. Estimating each would miss
the next one, so the relay measures their sum: every 30 ms a ping rides in front of real packets, and the gate's timestamp on it is
compared with the time at which those packets were due.

The same commit stopped the clock offset from jumping. It had come from the quickest whole ping, and every 500 ms from whichever ping
came next, however slow. It now comes from the quickest way there and the quickest way back over two periods.

The scores before and after are in the journal of the classifier's tells.

## What is left

The median is right, and [tells.md](tells.md) has five designs for the rest. A thread's lateness has a tail that a kernel's ACK has not. Shards therefore take real-time priority where
`RLIMIT_RTPRIO` allows. The development machine does not let that limit be raised, so every lab figure is without it, and the effect of
the priority has not been measured.

Timers are in a four-way heap rather than a wheel. The heap is about 1% of the relay's profile, and a wheel would round deadlines.

## Answers that came too soon

One lab run had 39 flows of one route answered 1 to 4 ms before the decoy could have. Its samples were not kept, but a test shows the same. A few stalled handshakes at the start
make the next ones look early. From the 32nd sample on those errors set the jitter, which grew to half the round trip, and the delay is the median less the jitter. The floor of the time
held only for the first 16 samples. A route could also borrow a shorter route's median, since the doubt that allows it grows with the jitter.

Stalls spoil medians and jitters, but shorten no round trip. So one rule replaced the floor: no answer is sooner than the route's own least sample, less 0.2 ms, or 0.6 ms for a lone sample (2ce5022).
