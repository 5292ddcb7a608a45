# What the relay's TCP imitates, in detail

Subject: Looking like the decoy

These are the details behind [docs/design/tcp.md](../../docs/design/tcp.md), as of version 0.5.0: corner cases, tuning constants and the reasons for small rules.

## Using it

| Type | Job |
|---|---|
| `Follower` | Takes copies of both directions in any order, and gives each byte stream. `can_take_over()` is a condition of the claim. |
| `Connection` | Built from a `Follower`, or from a `Legacy` and the gate's `LastHeaders` for a successor. Takes packets and the server's `write`, `shutdown`, `close` and `abort`. |
| `Host` | What a `Connection` calls: `receive`, `receive_end`, `fill`, `recall`, `reserve_packet`, `ended`. |
| `Habits`, `HabitsLearner` | What a decoy's handshake does not show, and how `refractctl profile learn` finds it. |

The stack runs in tap time. A client's segment arrives when it passed the up tap, plus a draw of the
jitter on the way to the decoy, and its bytes go to the tunnel at once. What the stack sends waits out
the decoy's `Distance` as a bare header, and gets its bytes at most 0.5 ms before it leaves.

```
packet -> Socket -> Receiver: window, SACK blocks, when to ACK  -> Host::receive, at once
             |
write(n) -> Sender: bursts, scoreboard, CUBIC, timers -> outbox: distance -> Host::fill -> packet
```

Events run in the order of their instants however late the relay is woken, so a busy relay can be
late, but what it says hardly changes. A late packet carries the time at which it leaves, as if its cause had been held up on the way.
While it waits, the timer for retransmissions stands still, in whole ticks. So the burst after a pause repeats no byte.
A new flow label, which a client's repeat draws, follows that burst by 4 ms.

## What is mimicked

| Area | Behaviour |
|---|---|
| Headers | Option order, TTL, traffic class, DF. IP ID counts up, and is 0 once the socket is freed. The flow label changes on a timeout, the client's too. The timestamp clock continues, with its phase drawn from what the handshake leaves open. |
| Sending | Writes merge into bursts, which set PSH and short segments. Burst size follows the pacing rate, and a short burst waits for the next ACK. The socket buffer fills and blocks. It grows while a writer waits, or after the server has polled it when two thirds full. |
| Congestion | CUBIC with HyStart, window validation, restart after idling, and an initial window of 1 after a lossy handshake. |
| BBR | Version 1: startup, drain, the cycle of gains, the dip every ten seconds, and its answers to loss, bunched ACKs and policers. Its pace holds from the tenth segment on. |
| The queue `fq`, under BBR | Two bursts wait there with their headers made, and a bare ACK waits behind them. |
| Loss | SACK, RACK, tail-loss probes, proportional rate reduction, F-RTO, undo by timestamps and D-SACK, merging of small retransmissions. |
| Without SACK | NewReno: duplicate and partial ACKs find the losses. Hardening guides switch SACK and timestamps off. |
| ECN | Only new data is markable. Marks are echoed, and an echo reduces the window once a round trip. |
| Receiving | Quick and delayed ACKs, ACKs on read, merged duplicate ACKs, D-SACK. The window follows the memory that each packet would take, and the buffer's tuning. When a segment of a new length moves the window's limit, Linux 6.18 moves the window too and 7.3 does not; a habit says which. |
| The card | The memory that its driver takes for a packet, and the merging of segments that come close together, which draws fewer ACKs. Before a takeover, the decoy's own ACKs show what was merged. |
| Linux 6.12 and 6.1 | The buffer grows by 16 segments more. An ACK of unsent bytes draws no answer, and CWR draws one even without ECN. 6.1 also takes half of all memory for payload, fills no burst up from the next, and sends a last FIN beyond its window. |
| The server | It reads after a learned delay, and not while it works on an earlier record. Of its answers that take 0.9 to 4 ms, most have waited for a core, and so has their read. |
| Timers | Tick rounding, the timer wheel's coarser levels, and timers that fire a tick late. |
| Probes | PAWS, rationed challenge ACKs, exact and inexact RST, SYN on a live flow, zero windows, urgent bytes, MD5 options, bad checksums, ICMP "too big". |
| Closing | Either order, half-close, reset on data after close, FIN-WAIT-2, TIME-WAIT, keep-alive. |

## Segment size

A relay's segments are as large as its decoy's, which may be less than both SYNs offer: the decoy's link may be narrower, a router
beyond the tap may clamp the SYN, and a SYN cookie rounds the value down. The MSS is the least of these, and goes into the will:

1. What the two SYNs offer.
2. The size of the decoy's full segments in the handshake. If it has none, the largest of the last 16 that this shard has seen from that decoy for
   the same offer, in handshakes or silenced answers. A shard that has seen none goes by the SYNs.
3. What an ICMP "too big" in the handshake allows, or a segment that the decoy has sent again in smaller pieces.

If packets of that size would pass 1,500 bytes, the flow stays plain.

A decoy with `tcp_mtu_probing=1` falls back to 1,024 bytes after 3 s of timeouts, and then tries single longer segments. The relay does the same if the profile says so:
`profile probe` and the survey find out by dropping a handshake's long segments for 7 s. It also does once a user's handshake has shown the shard such a fall. A successor does not go beyond the size at the handoff.

## What is not

- Accurate ECN, which a server agrees to only with `tcp_ecn` of 3 or more. Such a flow is never claimed and stays plain.
- Other kernels and other congestion control, such as Reno, later versions of BBR, and CUBIC behind `fq`. Such sites are [refused](#which-sites-it-can-pass-for). A variant of BBR that starts at Linux's pace is taken for it.
- How late a pacing timer fires, which is taken to be 15 µs.
- The wait of merged duplicate ACKs on Linux 7.3. It is a third of the round trip there and a twentieth here, and at most 1 ms in both.
- Sudden changes in the decoy's load. Its late timers went from 41% to 73% within one recording, and the relay [follows](relay-corner-cases.md#following-the-decoy) only in 10 s or more, and only where taps can time ordinary visitors.
- `tcp_mtu_probing=2`, another `tcp_base_mss`, and the new search after ten minutes.
- A keep-alive whose repeats have an interval of their own.
- Nagle's algorithm and `TCP_CORK`. The lab's servers use neither on TLS connections.
- How long a card waits to merge segments, which is taken to be 50 µs unless a capture shows more. No physical card has been tried.
- How Linux 6.1 cuts some bursts in the middle of a download.
- IP fragments and TTLs, which are the [tap's](../../docs/design/tap.md) job. It joins fragments for the stack, and after the handoff forwards a packet whose TTL will run
  out before the decoy. Before it, data with a TTL below both 32 and the SYN's keeps the flow plain.

## Which sites it can pass for

The learner plays a capture into the stack, with each kernel and card that it knows. It refuses a site whose IP IDs or options are not Linux's, or that pauses where neither CUBIC nor BBR would. It also refuses one if it mispredicts most windows, or
any window over the client's first 6 KB in most connections.

A capture need not show the congestion control, so `io::try_loss` asks for it. It makes a TLS handshake by hand with an MSS of 48, at which the certificate fills two windows, and answers 50 ms late or more, so that
any site seems far. It reports the first segment lost and the rest received, and counts what comes back.

| Answer to a window of 10 | Sender | Verdict |
|---|---|---|
| 7 segments (6 without SACK), within an eighth of the round trip | CUBIC | Passes at the first such try |
| Spread wider | BBR, or any behind `fq` | Its pace is timed, as below |
| Another count | Reno (5), or another | Refused after three with the same count |
| None of these in eight tries | Unknown | A new site is refused, and a listed one is left as it is |

A site that paces gets another handshake, in which its first window is acknowledged late and one byte follows the ACK. BBR then sends 2.86 initial windows in the handshake's round trip. A site passes if two tries
are within 1.5% of that, and is refused after three with the same other pace. One segment that does not acknowledge the byte means that the socket paces, and two or three that `fq` does.
The trial's result and initial window go into the profile. If the capture ruled CUBIC out and the trial names it, the site is not listed.

## A successor

It continues the sequence numbers, timestamp, IP ID and window that the gate kept, and infers the window's limit from its size. The client's first
ACK shows what the dead relay left in flight. The successor has none of those bytes, so it recalls any
that the client lacks from the gate's archive of emitted packets. If they are gone from there too, it resets the
flow (`Ending::kHole`), with the IP ID and the sequence number that follow the last packet that really left.

Under BBR it paces from its first segment, as in a startup that has put so much in flight. For a round trip it sends 0.4 to 2.5 times what Linux would, at 95% or more of the places in four recordings.

Taps report how far the client had come, and the successor takes those bytes as received. If the client's segments had a gap, it takes only
those behind the last gap, and the client sends the rest again.

It does not continue an idle flow's timers. Its keep-alives and their count start afresh, and it counts the server's timeout from the gate's last packet, even if that was a keep-alive.
So its keep-alives are out of step, and it closes late by up to nearly the whole timeout ([bug 402](../bugs/fixed/0402-successor-restarts-idle-timers.md)).

## Testing against Linux

`tests/tcp/oracle.cpp` joins two real sockets through tun devices in sealed namespaces, with a wire
that delays, drops and tampers. It records all that the server's socket was given. Our stack gets the
same at the same instants, and every field of every packet must agree, within 2 ms.

`./run test` replays the recordings in `tests/tcp/transcripts`, one for each script in
`scripts.cpp`, so its result does not depend on the kernel that it runs on. Those in `7.3/` have that kernel's window. To record a script again, as root on a quiet machine:

```sh
TCP_RECORD=1 build/bin/tcp_test --gtest_also_run_disabled_tests --gtest_filter='*Live/zero_window'
```

`tests/tcp/record_on_kernel.sh` records them under QEMU on one of Debian's kernels, as those in `6.1/` and `6.12/` were. So were those named `fq_`, on 6.18. `TCP_CONTROL=1` gives the random conversations BBR.

The scripts named `ecn_`, `no_` and `hardened_` change the client's settings. `TCP_CLIENT=tcp_sack=0` does so for the random conversations.
A difference prints the packets around it beside the kernel's own congestion and buffer state.

## Measured

`./run bench tcp --seed 1000`, against Linux 6.18 on a shared 32-core Xeon VM.

| Agreement with a live socket | Result |
|---|---|
| Scripts in which every packet is the same | 71 of 71 |
| Packets per first difference in 100 random conversations: clean link | 4,789 |
| With 1% loss each way | 2,181 |
| With 6% loss | 2,310 |
| With 1% loss and 2% reordering | 1,871 |

On Linux 7.3 the 18 scripts with other client settings all agree. `TCP_COUNT=60 TCP_CLIENT=SETTING build/bin/tcp_test --gtest_also_run_disabled_tests
--gtest_filter='*Survey.LossAndReordering'`, run once on three cores of a busy AMD EPYC VM, gave 1,048 packets per first difference for the default
client, 822 with `tcp_ecn=1` and 3,028 with `tcp_sack=0`.

Under QEMU, every packet is the same in 82 of 91 scripts on Debian's 6.1.197, in all on 6.12.124, and in 89 on 6.18.15.

With BBR, all 51 scripts have a recording that agrees, and 50 of 51 behind `fq`. `TCP_CONTROL=1 TCP_COUNT=60` gave 1,345 packets per first difference on a clean link and 873 with 1% loss, on Linux 7.3 and three cores of the busy VM.
Most are races of a few microseconds between the pacing timer and an ACK.

`./run bench stock KERNEL.deb...` surveys nginx in an emulated machine. On those three kernels, with the cards virtio, e1000 and e1000e, it lists 9 of 9.
In uploads to them, 43 to 77% of windows are predicted, so a site for uploads may be refused.

| The stack alone on one core, without cipher or system calls | Result |
|---|---|
| Following, taking over and a 1 KB answer | 2.1 µs |
| The same with a 100 KB answer | 19 µs |
| Bulk | 41 Gbps |
