# Forwarding in XDP or in user space

Subject: Taps

## Problem

In user space the decision function would need no verifier, and could send two packets for one. The question was what that costs an
untagged frame, and what happens when the process stops.

## Both designs

The AF_XDP forwarder is `bench/replay/user_tap.cpp` in 873a3b0. It ran the same function over the same tables, with a polling thread for
each queue, and dropped its copies of hellos. veths have only copy mode, so a real card would favour it more. The rig had 8 queues with
threaded receive, and the machine was otherwise idle but for the last row.

| | XDP | AF_XDP |
|---|---|---|
| Standard trace, flat out; the rig was near its own limit | 24.7 to 28.8 Gbps | 28.9 Gbps |
| Cores | 8.0 | 15.5: 8 polling, 7.5 in the kernel |
| Delay at 100,000 frames/s, p50; p99 (the wire's: 14.6; 81) | 15.4; 78 µs | 19.1; 1,244 µs |
| Frames lost of 200,000, with the process paused for 1 s | 0 | 99,055 |

The last row decides: a tap must never drop an untagged frame, and processes do stop. XDP was kept.

## The rig was the hard part

1. **A receive thread for each queue, on its own core.** It looks most like a card, but waking a virtual core took 15 µs at the median,
   and freeing each buffer on another core than the one that made it took 40% of the time. At 80% load the plain wire's own p99 was
   250 ms, so the tap seemed to add less than nothing. The benchmark now fails when the wire's tail is too long.
2. **Deferred interrupts** made the delay worse (p50 65 µs), and **real-time priority** brought the kernel's 50 ms throttle.
3. **One core makes, carries and checks a frame** (kept). The wire's p50 fell to 3 µs and its rate rose from 24 to 108 Gbps. The tap's own
   cores must then be worked out from the difference to the wire.

A veth queues 240 frames in practice, not 256: with 250 in flight the rig itself lost 0.2%. And redirects into a veth vanish if GRO was
switched on at its peer while that was down.
