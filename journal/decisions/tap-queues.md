# A tap with several queues

Subject: Taps

## Problem

The design asks 125 pages a second of a tap, beside 25,000 ordinary handshakes, and P3's 50 µs. One queue on each port fills near 75. Pages and P3 had never been measured in one run.
On [cells](../runs/cells.md), two ordinary flows lost packets at a tap whose machine was 6% idle.

## The data path needed no change

The guess was that a flow on two queues would break something. It did not: the three ports always ran on different processors, so every deciding step was atomic already.
But every lab test had one queue for each port. They now have four, and two tests race one flow over several processors, natively and in the kernel.

| Test | Made to fail by | Failed, of 10: natively; in the kernel |
|---|---|---|
| The client hears just the packets that the winning claim counted, and ordinary frames pass once | A plain addition to the gate's count | 10; 9 |
| Each Emit leaves once, and each of the client's packets reaches the relay once | No lock on the held packets | 10; 10 |

Their first form passed in the kernel with both faults. A veth ignores a count of queues that only one end names, so it had one queue after all.

A flow whose packets are sprayed over queues, which no card does, can lose a hello's second segment and stay plain. Its packets can also leave out of order. That is from reading the code.

## Relays' packets can starve the link

They can in two ways, and both need a shared processor.

- **Time.** The kernel gives each queue a turn of 64 frames. For the backplane that is about 130 Emits, or by arithmetic 300 µs.
- **Room.** A processor has one ring for the client's port. At 20 pages a second, Emits fill a veth's 256 places in 4 ms.

A cell's tap had one ring for all processors. To stage that, the ring was left unread for 40 ms of each second, under 5 pages and 2,000 ordinary frames a second.

| Rings | Frames dropped at the port | Ordinary frames lost |
|---|---|---|
| One | 9,356 | **369** of 33,199 |
| One for each core (kept) | 6,031 | **0** of 33,200 |

That fits the cells' losses, but does not prove their cause.

| Option for the product | Why not |
|---|---|
| Hand Emits to other processors, by a `CPUMAP` | A new pinned map, so every tap would need an empty start. Releases and resets would overtake Emits |
| Refuse new flows when the card drops frames | It acts only after the harm, and a plain flow's bytes cross the link too |
| The daemon places the cards' interrupts | It has dropped root by the time that `irqbalance` undoes that, and no card is at hand to try it on |
| **The manual asks for separate processors, and an alert says when they are shared** | Kept. The data path's counters were already kept by processor |

## The checker

Eight checks cost as much as one, yet it checked each hello as it came. Where hellos are many, they now wait until there are eight, or for 250 µs. Tokens are still checked at once.
These are three runs of each in turn, with one checker and two lanes on three cores of a busy Xeon with IFMA.

| Hellos a second | The daemon's share of a core, before | After | Mean wait for a check, µs, before | After |
|---|---|---|---|---|
| 2,000 | 0.22, 0.22, 0.20 | 0.21, 0.21, 0.20 | 73 to 124 | 313 to 429 |
| 5,000 | 0.31, 0.29, 0.28 | 0.32, 0.30, 0.26 | 68 to 122 | 313 to 444 |
| 25,000 | 0.67, 0.63, 0.66 | **0.41, 0.38, 0.40** | 53 to 75 | 177 to 264 |

At the lower rates it gains nothing, since the naps between looks are most of the cost there.

## Measuring P3 beside pages

An ordinary frame must wait in the same queue as the pages' packets, or the run proves little. Waking a virtual core costs more than the delay in question, so most of the work was to avoid that.
The runs are in [one-node.md](../runs/one-node.md).

| Design | What happened |
|---|---|
| A thread for each queue, which preempts the lane that makes the frames (d5110022) | Every packet woke a thread. On an EPYC at 54 pages a second, p99 was 662 µs |
| The plain wire timed under the same load (the same) | Its p99 was 283 µs, since the tap's work held it up too. That flattered the tap, so the wire is now timed with no pages |
| **The lane polls the tap's queue itself** (kept) | 184 µs on that machine and load |
| The backplane polled by a timer alone (d98d054e) | The far end of the client's port got 64 frames for each 64 datagrams, fell behind, and lost 431,000 Emits. No ordinary frame was lost. It has threads again |
| The far ends all on two cores (d5110022) | Those were 96% busy, and lost 75,000 frames |
