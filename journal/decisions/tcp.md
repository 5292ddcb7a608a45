# A TCP that passes for the decoy's

Subject: Looking like the decoy

## Where the distance goes

The relay is nearer to the taps than the decoy, so something must wait 4 to 40 ms. This was decided by
argument, and only the third option was built.

| Option | Cost |
|---|---|
| Delay the client's packets, then run the stack | User data waits too, unless a second reassembler delivers it early. Two reassemblers can disagree on a forged segment, which a probe would see. |
| Run the stack at once, delay finished packets | Every packet is held and copied, and records are filled a decoy's round trip too early. |
| Run the stack at once, delay only headers | One decision on each segment, no wait for user data, and bytes are asked for as they leave. |

The third also lets the stack run late: nothing it does is visible before the distance has passed,
so reads and timers need no wake-up of their own.

## Bursts, not segments

PSH marks the end of each of Linux's internal buffers, and their size follows the pacing rate, the
client's largest window and the moment a blocked writer wakes. A stack that queues segments cannot
place it. So the sender queues bursts, and models the socket buffer that shapes them.

## The oracle

Hand-written expectations would only repeat our own beliefs. Instead two real sockets talk over a
wire that we control, and the server's inputs are replayed into our stack. The timer tick's phase is
not on the wire, so a comparison takes the best of many draws. Each row is the share of random
conversations in which every packet agreed, after the fix named.

| Fix | Clean link | 1% loss |
|---|---|---|
| First version | 6 of 20 | |
| The send buffer grows in mid-burst; a buffer's overhead is 832 bytes and the smallest block 576 | 51 of 60 | |
| A new write clears the PSH of the buffer that it joins | 94 of 100 | 42 of 100 |
| The PSH forced on a burst is not kept for its retransmission | | 69 of 100 |
| The receive buffer is tuned after the first segment of a read, not after the whole read | | 85 of 100 |

The scripted probes found two more: this kernel challenges an ACK of unsent data, and starts with one
segment after it has sent its SYN-ACK three times.

The remaining differences that were looked into were races: a burst is held if the next ACK is
expected within 1 ms, merged ACKs wait 1 ms, and the recording is uncertain by tens of microseconds.
One such difference shifts all later packets, so the benchmark counts packets per first difference.
For the same reason the test suite replays recordings and does not run the kernel.

## What the oracle could not show

Its server reads at once, on an idle machine. Captures of the lab showed three things more.

- **Late timers.** Of the real decoys' delayed ACKs, 28% came 44 to 48 ms after the segment, a whole
  tick late. The likely cause is that a processor runs its timers before another has counted the
  tick. It is now a learned habit.
- **Late readers.** On `photos`, 1.7% of real ACKs covered three to five segments, against 0.2% of
  ours with a fixed read delay of 50 µs. The delay is now drawn from learned quantiles.
- **Busy readers.** nginx does not read while it makes session tickets. Ours did, and a read of two
  short segments draws an ACK: on `news`, a bare ACK followed the tickets in 9% of refracted flows and
  in none of the ordinary ones. A write now names its cause, and later bytes wait for it.
  That did not remove the tell (16% against 1% in a later run). What is left is in the script: nginx
  merges its answer into its SETTINGS record only if the request had arrived before the tickets left.
  A visit fixes that record's length in advance, while the race is run afresh in each flow.

## Linux 7.3

Against this kernel 64 of 71 scripts agreed. One of the rest was a race, and six differed in one window, by one unit. The oracle prints the kernel's
own books, which showed the same memory per packet and the same steps as on 6.18, so the cause was not the packets' overhead. Only the start differed: when a segment
of a new length moves the window's limit, 6.18 moves the earned window with it and 7.3 does not.

- The first fix kept the move downwards, which no script exercised. In the lab, `app`'s window then stuck at 60 units. A script with growing requests now covers it.
- The learner had accepted such decoys, since it puts its books right after each miss and so missed one window in a flow. This habit is therefore fitted first and on any gain,
  and a decoy is also judged by the share of flows whose start is exact: 83 to 100% in the lab.

The oracle's server had also hidden a rule, by reading without polling. `poll` marks a socket whose send buffer is two thirds full as waiting for room, whatever
was asked, and only then does Linux enlarge the buffer. So the client's `SETTINGS` acknowledgement, arriving behind a page, decides how much nginx can send in the next flight.

## Wrong guesses

- A search for the best-fitting buffer habits chose a 2 KB driver buffer for Caddy. It was fitting
  late reads, which also shrink the window. A habit now changes only for a gain of five points.
- ACKs that came 40 ms after two short segments looked like a gap in the model. The oracle, given the
  same segments, agreed with us. The capture had been taken on an overloaded machine.
- BBR was first to be recognised by pauses at which our window was not exactly full. In a capture
  taken at the client only 6% of CUBIC's pauses were, because the link spreads a flight out and the
  replay then sees ACKs too early. Now only a pause with four segments of room counts against a decoy
  (CUBIC: 2% at the decoy, 18 to 25% at the client), and the initial window is fitted on the first
  pause after a silence alone.

## Cost

The stack alone sends about 40 Gbps on one core, so the relay's limit lies elsewhere. The checksum
led its profile at 21%. Summing in 32-bit lanes that may overflow, with a second sum to recover the
carries, took 10 MB from 1.88 to 1.73 ms without any instruction beyond SSE2.
