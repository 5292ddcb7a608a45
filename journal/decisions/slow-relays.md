# Slow is not dead

Subject: Faults and overload

## Problem

A gate took any relay that was quiet for 60 ms for dead. A cap on a relay's processor stops it for most of each 100 ms, so two capped
relays took each other's flows, and each succession cost both more time. Admission refused next to nothing, since it asked whether the
thread was busy, and a capped thread seems to sleep. A stall of 30 ms also announced every flow to every tap again.

## Options

| Who speaks for a stalled relay | Verdict |
|---|---|
| Nobody, but gates wait a second | A crash would leave flows silent for a second, and their clients would resend. Not built |
| A thread of the relay that only pings | A cap or SIGSTOP stops that thread too. Not built |
| Its kernel, by ICMP | Needs a raw socket, and Linux limits "port unreachable" to about one a second. Not built |
| Its kernel, by a TCP handshake that is never finished | Chosen. One call tells a stall, a dead process and a lost machine apart |

A verdict counts probes, not time, so a tap whose own daemon stalled convicts nobody.

## Measured

Two relays under 20 users were capped at 1.25 times their mean use, in periods of 100 ms, with a dip to 0.6 for 37 s. The cap was played
with SIGSTOP, on a machine that was busy besides.

| | 2087eac, one seed | 0be6167, five seeds |
|---|---|---|
| Flows that changed hands | 12,758 | 0 in four runs, 98 in one |
| Pages begun in the 30 s in the middle of the dip; their median for each 10 s | 24; 12 to 18 s | 73 to 77 in the two runs kept; 3.1 to 4.9 s |
| Flows refused as `overloaded` | 2 | 6 to 500 |
| Pages that failed | 0 | 0 |

The 98 came before the dip. The likely cause is a stall of the link simulator, which silenced the probes too; a late answer now withdraws
the verdict.

## What went wrong on the way

The lab's test once saw a flow move on a busy machine. That run left no trace; the one way found is a backplane that stands still for 30 ms in the
middle of a stall, which looked like the loss of the machine. Once the kernel has answered, only a refusal now ends the second early.

The first rule called a shard late at 1 ms of lag if it was 90% busy. Under a crowd it refused 899 of 7,200 flows while the shard was idle for a seventh
of the time and no claim lost its race, and clients answered with more flows. The limit is now 4 ms, however busy the shard is.

A shard sends each packet early by the median time that packets take to reach the gate. Under a cap that median held the shard's own
stalls, and 127 of 3,442 flows were answered up to 18 ms sooner than the decoy could have. A sample now counts for at most half a round
trip and 250 µs.

## Loss on the backplane

Loss has the same rule: the cure must not add to congestion. So datagrams go twice only while loss is light, pongs wait in no queue and the
shard has time to spare.
XDP cannot fork a second copy that keeps the gate's count, so the tap's daemon sends it. In the simulator, with up to 3% loss and as much
reordering (`refract-sim --runs 8 --faults none --busy 20 --quiet 40 --loss 0.03`):

| | 2b98d29 | 1c812b4 |
|---|---|---|
| Handoffs | 8,256 | 9,933 |
| Gaps at the handoff | 96 | 0 |
| Flows that fell back | 4.4% | 1.9% |
| Refracted flows that skipped IP IDs | 11.9% | 1.5% |
