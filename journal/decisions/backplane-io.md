# What a packet costs on the backplane

Subject: The backplane

## Problem

A page is about 3,500 packets to the client and 2,600 from it, and each crossed the backplane in a datagram of its own. In profiles of a shard that
was a third of its time, and the taps took more for a page than the shard did. The aim was half the processor time for relay and taps together.
**It is missed:** these designs save a sixth with 2 taps, and less with 24.

All figures are from veths with offloads off, on shared EPYC virtual machines with Linux 7.3, under the crowd of `./run bench relay --only pages`.
Two runs of one binary there differ by more than most of these designs do, so the designs took turns within one run.

## How datagrams reach the kernel

c91b98e has all four, with joined Emits. They took turns every 23 ms, and the time inside the sending call was counted.

| ns a message, in windows of 5 s | 24 taps, 20 pages/s | 2 taps, 25 pages/s, overloaded |
|---|---|---|
| UDP | 2,550 to 2,830 | 3,290 to 3,840 |
| UDP with segmentation, padding each tap's datagrams to one length | 2,300 to 2,690 | 2,150 to 3,040 |
| **A packet socket** (kept, 12208fa) | 1,710 to 1,900 | 2,410 to 2,740 |
| AF_XDP in copy mode | 1,080 to 1,190 | 1,740 to 4,520 |

Segmentation needs several datagrams for one tap in one call, and a call has four or five messages for all taps. It drew level only in the
overloaded run, where the shard sent everything twice and joined nothing. It also fails without checksum offload before Linux 6.11.

AF_XDP is the cheapest, by about 2.5 ms a page, and was not kept. Each shard needs one of the card's queues for itself. It passes by the
interface's queueing discipline, so a full ring leaves the shard only to spin or to drop, which is the likely cause of its worst windows. And no capture on the
relay sees its frames. It [has since replaced the packet socket](shard-io.md#sending). It was built for sending only:
receiving with it was tried in 338acd2, and needs a program and flow steering on the relay's card.

In a loop that only sends, three datagrams a call, AF_XDP took 1,100 ns and the packet socket 1,490. The packet socket was no faster with whole frames and no
queueing discipline (1,650), or with a mapped ring (2,050).

## Four more ways through the kernel

At 27 pages a second, with the shard 63% busy, 63b9be7 gave five settings 47 ms each in turn, and 45,000 samples of the core were split by their time.
The figures are percent of the core, from one run, good to about one point.

| Design | Busy | Own code | Sending | The kernel's receiving | Reading sockets | Timers, sleeps, faults |
|---|---|---|---|---|---|---|
| **As it is** | 62.6 | 23.8 | 14.5 | 10.2 | 4.8 | 9.2 |
| Each frame copied into one piece, where the kernel had up to five to check | 63.1 | 25.5 | 12.9 | 10.6 | 4.6 | 9.5 |
| A round's frames sent by io_uring | 64.9 | 24.9 | 15.9 | 10.4 | 4.7 | 9.1 |
| The shard polls the backplane's card in each round | 61.7 | 23.2 | 13.4 | 9.1 | 7.1 | 8.9 |
| Rounds of 500 µs, not 200 | 61.1 | 25.2 | 13.5 | 10.0 | 4.8 | 7.6 |

None is kept. The last two save wake-ups, of which a full shard has few, and the last moves packets on the wire. The wrong guess was that system calls matter: entering the kernel is under
a hundredth of the time. Half of sending is to allocate and zero a socket buffer that another core has just freed, and receiving is paid by the packet, since a destination's are 1,500 bytes.
No sample of the core was in another host's stack: the veth's far ends are polled elsewhere, for every version and for HAProxy.

## Joining

Each of four settings had half a second in turn, nine times in a run. The figures are milliseconds of a core for each megabyte on the
clients' links, in three runs. A page is about 4.8 such megabytes.

| 2 taps, 25 pages/s | Shard | Taps | Datagrams a megabyte: out; in |
|---|---|---|---|
| UDP with segmentation, as before | 6.30, 6.28, 6.71 | 3.50, 3.47, 3.71 | 790; 550 |
| The packet socket | 6.15, 5.77, 6.08 | 3.17, 3.43, 3.43 | 790; 550 |
| And joined Emits | 5.21, 5.52, 5.07 | 3.05, 3.40, 3.28 | 370; 540 |
| **And collected ACKs** | 5.13, 4.93, 5.29 | 3.17, 3.28, 3.10 | 410; 200 |

| The last against the first | Shard | Taps |
|---|---|---|
| 2 taps, 25 pages/s | 0.81, 0.79, 0.79 | 0.91, 0.95, 0.84 |
| 2 taps, 12 pages/s | 0.94, 0.95, 0.84 | 1.06, 1.15, 1.06 |
| 24 taps on one core, 6 pages/s | 0.83, 0.95, 1.04 | 0.89, 0.98, 1.10 |

These runs collected from four ACKs a millisecond, on the guess that a round costs two ACKs. At 12 pages a second, which is about 14 from each tap, that
only moved work to the taps: Linux already coalesces a tap's ACKs, and each Collect is 1,600 bytes that wake the tap. Collecting now starts at 24. The
rows were not measured again.

### Splitting

The earlier belief that XDP cannot split a frame was wrong: it can broadcast one to a map that lists a port several times, and an egress
program can cut each copy. Three things had to be learned. The kernel checks the whole frame against the client port's MTU first. All frames
of one poll share the first one's egress program, so the backplane's program has maps of its own. And each copy takes a fresh page, which is
why the taps gain so little. Each Emit keeps its own header and MAC, so nothing above the sink knows of joining.

### Holding ACKs

| Option | Why not |
|---|---|
| Append held ACKs to the next one that comes | A small frame has no room to grow, and nothing would send the last. |
| A thread of the tap's daemon sends them | A paused daemon would stall flows, and its scheduling would show on the wire. |
| **The shard asks, in a datagram as long as the answer** | Kept. Only this was built. |

## Where the taps' time goes

With 2 taps at 25 pages a second they take 15 ms a page. The rig used to charge them for the simulated wire's receiving too, and gave 36 for the same load.
In a profile on that older rig the tap's own programs were 14% of the busy time, forking 5% and the daemon 7%. The rest was the veth, which copies
every frame before XDP where a card does not, its interrupts, and the switches between polling threads. A checker napped twenty times after each hello, which was 5%. It now sleeps
at once unless hellos are many; that was not measured apart.

With 24 taps on one full core, a fifth of the time was housekeeping, most of it scans of the flow table.
