# What a relay core costs

Subject: A relay's speed

## Problem

The aims for one core were 120 page loads a second, twice HAProxy's bulk rate and three times its new connections, and 6.5 times one
shard from eight. All are missed: [relay-past-runs.md](../runs/relay-past-runs.md#measured) has the figures.

The machines were virtual and shared. The same binary moved by 25% between runs, so variants were compared by running their relays at
the same time on one core, each in its own lab, and counting profile samples per megabyte of cover. That resolves about 10% in bulk,
and less with pages, where no two labs get the same load.

## Getting a fair measure

The first page figure was 3.0 a second per core. **The same code** gives 11 with the corrected rig on the shared Xeon, and 17 on an
idle EPYC: the gain is all in the measure and the machine.

| Fault of the rig | How it showed | Cure |
|---|---|---|
| The run's idle end was counted, on a loaded machine | 7.7 in a steady development run | Count ten steady seconds |
| A veth runs the receiver's kernel on the sender's core, and steering packets back (RPS) costs an interrupt each | 30% of the core in interrupts, and 6% in the link simulator's packet ring | Poll every port, as a card with interrupt moderation does (39bfd9d) |
| With offloads on, a veth skips polling | The relay's and HAProxy's receiving ran on other cores | `rx-udp-gro-forwarding`, which makes it poll for all |
| With offloads on, HAProxy's 64 KB packets were never cut up, and the relay's were, on its core | XDP turns its peer's segmentation off | A stand-in for the card cuts them up elsewhere |
| Each program paid for polling the other's port | 5,000 needless timer interrupts a second | Poll only the ports in use (ee7d718) |
| Scripted taps never answered a lease's renewal | After 40 s of virtual time the repeats made a full shard's new flow cost 1.7 times an empty one's. The wrong guess was TLB misses | They answer (ee7d718) |
| The stand-in card queued 4,096 packets of up to 64 KB | Watches and claims waited behind cover, half of the handoffs lost their race, and bulk with offloads on fell to 0.03 times HAProxy's | 300 KB, as a driver's byte queue limit makes it: 0.52 times. HAProxy's packets never cross that card |
| Users could begin the load with no tunnel | See [Failed pages](#failed-pages) | Each loads one thing first |

The cures cut both ways. HAProxy with offloads on went from 2.85 to 6.5 Gbit/s, far more than the relay did.

With offloads on the rig still cannot fill the shard. Its bursts overflow the card's queue and the 256 frames of a veth's ring, so TCP
loses about 7% of its packets. Polling the other hosts' ports every 30 µs, a queue of 1 MB, both, and 128 clients in place of 64 gave
5.1, 4.9, 5.6 and 3.5 Gbit/s per core against 4.6 to 5.1, with the core 41 to 60% busy. None was kept.

## Failed pages

With 72 users on a slower machine, two loads failed in each of two runs, whose logs were not kept. A shard made to spin 2.2 times as
long as it works was 92 and 96% busy under 72 users, and 4 and 6 loads failed. Each was SOCKS code 3 after exactly 10 s, so one such
user fails once or twice in a run.

In the second run the relay held 69 tunnels when the load began, and just three users failed. Two had been refused while all 72
clients started at once. The third had got a tunnel with its last try and never used it, so the relay had dropped it. A shard that is
80% busy refuses new tunnels, and the lab had no other relay. That is admission as designed, and no stream was cut. With every user
admitted first, none failed on a shard that was 98% busy.

The benchmark of new connections lost 9 fetches in a run whose measured core other programs used too. Three busy loops on that core
made 13 of 991 fail, while the shard refused 480 flows and lost 556 races. In a second such run 22 of 281 failed, all with
SOCKS code 4 after 4 to 6 s. A full shard sends every due packet before it serves a stream, so a tunnel can wait for seconds, and the
2 s timeout of a dial then closes a socket that is already open. With the timeout looking at the socket first, none of 3,419 and 640
failed. Streams still starve on such a shard, which sends mostly padding.

## Where the time goes

Shares of a shard that is 90% busy or more, on the Xeon.

| | Pages | Bulk, offloads off |
|---|---|---|
| Sending on the backplane, in the kernel | 15% | 22% |
| Receiving ACKs and destinations' bytes, in the kernel | 21% | 33% |
| Timer interrupts, sleeping, other kernel work, idling | 20% | 6% |
| The relay's own code; no function has 2% | 28% | 22% |
| Copies and `malloc` | 10% | 14% |
| Ciphers and hashes | 4% | 3% |

A page is about 3,600 packets out, 2,700 in, 2,200 from its destinations and 11 handoffs. At 120 pages a second each of those packets
could have 1 µs for everything, and the kernel alone takes 3.5 to 4. One sleep and wake-up costs 30 to 45 µs of processor time on the
Xeon VM, which is why a half-loaded shard looks so much dearer per page than a full one.

The first wrong guess was that the relay would win by its cheap cipher and by having no handshake. The cipher hardly shows. The relay
pays what HAProxy pays for the destination's TCP, and then must do what a proxy need not: start every megabyte in slow start, space
its packets as the decoy's path would (2.3 to a send under pages, where HAProxy hands over 64 KB), hear an ACK for every one to three
segments (HAProxy hears one in 20), and send padding.

## Attempts

Microseconds per megabyte are from variants that shared a core.

| Attempt | For | Result | Kept |
|---|---|---|---|
| Join runs of datagrams across flows, set up the receive batch once, scan a compact ledger (5972fde) | All | Bulk: sending 642 to 573 µs, the whole 4,189 to 4,107 | Yes |
| AF_XDP in copy mode, both ways, in place of UDP (338acd2) | All | Backplane 2,900 µs against 2,620 in bulk with offloads off; with pages 1,800 against 3,100 and 3,800, a gain of under 10% of the whole, in a run whose totals differed by more. A veth has no zero-copy mode, and each frame still becomes a socket buffer | No: more privileges and a queue for each shard |
| Checksums on the taps' datagrams, without which Linux never coalesced them (9ae987f) | Pages | Not measured apart; receiving them was 11% of the core | Yes |
| Send together all that is due within 100 µs, not 30 | Pages | 0.19 and 0.23 sleeps a packet against 0.29, at a load that happened to be 20% higher | No: it moves packets on the wire |
| Prefetch a flow's objects before each packet and timer | Pages, connections | Own code, pages: 6,445 and 5,564 µs against 6,538 and 5,716. Short flows: 4,963 and 4,739 against 4,625 and 4,891 | No |
| mimalloc | All | Bulk 3,721 against 4,107 and 4,434 against 5,004. Short flows 12,804 against 11,227, and pages 13,779 against 12,614, with more page faults | No |
| Huge pages for the heap, with glibc and with mimalloc | All | Pages 15,704 and 13,637 against 13,387. Short flows 11,215 against 11,227 | No |
| Link-time optimisation | Bulk | Own code 1,494 against 1,523 | No |
| AVX2 for the TCP checksum (ee7d718) | Bulk | Aimed at 1.5% of the profile; too small to see | Yes |
| Segmentation offload in the card | Bulk | Sending falls from about 1,900 µs to 570, but HAProxy gains more | Reported |

### Wake-ups and system calls

On a shared EPYC (Zen 5) one binary gave 29 to 48 pages a second per core from one run to the next. So each setting below took two
values in turn, every 23 ms, within one run, and a profile's samples were split by their time (7d32235). With no difference between the
sides the ratio was 0.997. Pages had 56 or 60 users, and the core was 35 to 52% busy.

Of that time, 31% is user space, 21% sending on the backplane, 22% the kernel's receiving, and most of the rest timer interrupts and
7,600 sleeps a second. A page took 27 ms where the target allows 8.3, which user space alone would use up. Its largest parts are TCP
and the C library, with 7% each. Setting up a page's 11 flows takes about 1 ms in the core, so cheaper handshakes could give 4% at most.

| Attempt | Processor time, against without | Why it is not kept |
|---|---|---|
| Sleep without watching sockets when a packet is due within 150 µs | Pages 0.97; 0.99 on top of polling | Claims wait for it |
| Queue a client's bare ACKs, and work through them when the flow's next packet is built | Pages 0.98, bulk with offloads 0.97, short flows 1.00 | A second path into TCP, for 2% |
| A connected socket for each tap, which skips the route look-up | Pages 0.97 | That is with 2 taps. With 24, each would need its own system call |
| Build packets up to 1 ms ahead, not 0.5 | Pages 0.99 | No gain, and records are filled sooner |
| Poll the card from the shard whenever it is awake, before its timers | Pages 0.94, 0.94, 0.94, 0.94, 0.92; 0.90 with naps. Short flows 0.94, bulk with offloads 1.00 | See below |
| The same after its timers (3202251) | Pages 0.91, 0.91, 0.91 | See below |

Polling halves the time in interrupts. Its first form, timed alternately as a whole binary, gave 31.4, 42.2 and 29.8 pages a second per
core against 29.4, 29.5 and 35.3, and 0.48, 0.16 and 0.61% of its timers ran late against 0.20, 0.21 and 0.10%. With the second form
nine packets in ten left within 22 to 33 µs of their time, against 32 to 41 without. But 0.16% left over 0.5 ms late against 0.08%,
and it was the worse side in 15 of 22 windows. The cause was not found; the shard had no real-time priority in these runs. The
classifier's lab has no card to poll, and so could not have cleared it. It is the first thing to try again on real hardware.

Nothing that is left is large. A factor of seven would need the kernel out of both sides: zero-copy AF_XDP on a real card, and the
destinations' TCP in user space. [relay-core.md](relay-core.md) has the later designs, tried on a full shard, where several of the
attempts above did pay.

## Before and after

c3067a3 against da829e6, alternately, on a 32-core EPYC VM, both with the corrected rig:
`./run bench relay --only pages --seed 1 --users 56`. The direct loads were measured once for all six runs. Between the two the relay
also gained a MAC over whole packets and builds its packets ahead, and the client spends less cover.

| | c3067a3 | da829e6 |
|---|---|---|
| Page loads a second, per core | 16.5, 17.5, 17.3 | 18.0, 16.8, 17.6 |
| Core busy | 86, 83, 80% | 76, 76, 74% |
| Median load, against 1.7 s direct | 2.52, 2.42, 2.47 s | 2.65, 2.82, 2.77 s |
| Wire bytes per useful byte | 1.88, 1.89, 1.93 | 1.72, 1.76, 1.74 |

The cost of a page has not changed beyond noise.

## Shards

| Attempt | Result |
|---|---|
| Polling threads that float over the shards' cores, one queue on the other links | 2.0 and 2.4 times one shard, at first. Later, on a host that withheld processor time, less than one |
| A queue for each shard on every link, each polled on its own core; the taps' threads pinned, since one that moves reorders frames (ee7d718) | 2.7, 2.4 and 2.2 times. c3067a3 gave 2.5, 2.3 and 2.4 on the same rig |
| Eight shards' cores in one process, with scripted taps and no kernel, to look for shared state | 5.7, 6.5 and 4.9 times on the EPYC, while its host withheld some processor time; 4.1 on the shared Xeon |
| 256 clients for eight shards, not 96, on 32 idle cores, alternately | 0.50, 1.04 and 0.88 times, against 2.86, 2.67 and 2.70 |
| The same with four tag checkers | 0.41, 1.17 and 0.43 times |
| The same with the decoy 20 ms away, not 5, so that late claims still win | 1.36, 1.23 and 1.45 times |

The rig is the limit. Four shards carry as much as eight, the eight are 55% busy, and each of the 96 clients gets the 30 Mbit/s that it
gets from one shard. Clients, tap and origin take 4 to 5 cores for each Gbit/s, so eight full shards would need about 45 cores more,
and the VM's host began to withhold time at about 16. The target can be neither shown nor ruled out on one such machine.

With 96 clients against one shard's 32 the ratio can hardly pass three, but more clients make the rig collapse. Half to three quarters of their flows were refused
for bringing no offer, and under 1% lost their race, while the shards were about half busy at most and the other cores 60%. The cause was not found, and none of the last three is kept.

## Overload

The first rule refused every flow once the shard was late, which cut off light users with the heavy ones: in one run 32 busy clients
reported 42 times that they had lost the station. Refusing first the further flows of tunnels that have four (f5e7e28) brought that to
between 0 and 4 in four runs.

## On a noisy host

0.4.0 and a nearly finished 0.5.0 ran in turn on an EPYC, by `./run bench relay --only pages --taps 2`. The wait is that of all 32 cores for their host, over the run.

| Seed | Version | Wait, s | Offered | Carried | Median | Wire |
|---|---|---|---|---|---|---|
| 830411 | 0.4.0 | 220 | 28 | 20.4 | 3.95x | 2.80 |
| | 0.5.0 | 527 | 24; 38 | 19.7; 13.9, and 8 failed | 2.77x; 11.6x | 1.96; 2.56 |
| 830412 | 0.4.0 | 163 | 31 | 25.5 | 3.84x | 3.03 |
| | 0.5.0 | 1 | 44 | 30.6, and 1 failed | 5.21x | 2.33 |
| 830413 | 0.4.0 | 3 | 28 | 22.9 | 2.92x | 2.41 |
| | 0.5.0 | 1 | 34 | 32.3 | 1.75x | 1.94 |

Whenever 0.5.0 missed the limits, here and in [the quiet runs](../../docs/results.md#pages-for-each-relay-core), most of its refusals were `unknown_distance`: 324 to 991, where 0.4.0 had under 100.
The lab's links were then 33 ms late or more. One of the rig's link threads [had twice the others' work](../bugs/fixed/0800-one-link-thread-carried-a-relay.md).
