# A third record of clients under faults, for 0.5.0

Subject: Testing

The [second record](second-fault-record-of-050.md) came before sending by AF_XDP and the present scheduler and seats. The tester was a model that had written none of the product. It ran 7956ebdd, with the unguided relay.

It found no wrong or repeated byte, no decoy heard and no leak from the whole device. **A crowded relay lost two streams, with an error, though it had not crashed.**

## Method

The second record's scripts, which are outside the tree, ran in up to six labs at a time on six cores. The first seed was drawn by lot. No capture or link missed a packet.
In a control run the judge caught a stream of wrong bytes, and 30 flows that had been routed off the taps.

| Trouble | Seed | Load, s | Streams | Handoffs | Faults | Idle |
|---|---|---|---|---|---|---|
| All faults and the censor; three systems | 776531 | 130 | 346 | 1,189 | 41 | 53% |
| The persona chromium | 776537 | 130 | 350 | 1,166 | 20 | 54% |
| Whole device; firewall reloads | 776529 | 130 | 290 | 929 | 30 | 48% |
| Whole device; firewall reloads | 776543 | 120 | 215 | 717 | 56 | 55% |
| Pairs cut; daemons of taps away | 776536 | 130 | 292 | 709 | 53 | 60% |
| Fast downloads; cables, MTU and crashes | 776539 | 65 | 89 | 2,350 | 13 | 44% |
| Fast downloads; cables, MTU and crashes | 776542 | 65 | 101 | 2,043 | 28 | 49% |
| Several taps of five away | 776535 | 130 | 331 | 473 | 89 | 47% |
| One tap of three away | 776530 | 130 | 237 | 614 | 34 | 49% |
| A narrow backplane; starved relays | 776533 | 130 | 454 | 1,118 | 13 | 45% |
| Tiny streams; relays fail | 776532 | 130 | 953 | 615 | 53 | 45% |
| Tiny streams; relays fail | 776540 | 130 | 540 | 750 | 60 | 59% |
| Mixed transfers; cables, MTU and loss | 776527 | 65 | 149 | 547 | 16 | 50% |
| Seats, `max_flows = 30` | 776528 | 130 | 218 | 871 | 12 | 48% |
| Seats, `max_flows = 30` | 776541 | 120 | 168 | 561 | 10 | 54% |
| Swaps | 776534 | 130 | 1,196 | 1,195 | 25 | 49% |
| The upgrade from 0.4.0 | 776526 | 505 | 510 | 721 | 8 | 60% |
| **17 runs** | | 2,370 | 6,439 | 16,568 | 561 | |

Reroutes count as faults. Eleven of the faults did nothing, through a slip in the script. Relays sent 95% of their 5.9 million frames past their UDP sockets, and one tap saw 581,544 joined Emits and 29,719 Collecteds.

## The promises

| Promise | Verdict | Evidence |
|---|---|---|
| P1: the decoy is silent; no gap; one byte for each number | Held | 12.6 million packets |
| P2: once and in order; a cut never looks clean | Held | 2.8 GB. One program had closed before a crash cut its upload, and one before its client was killed. |
| A stream is lost only with its relay or client; a crowded relay passes everyone's messages | **Broken** | Two streams; see below |
| Nobody waits 60 s with no byte and no error | **Broken** under rationing | Those two, and in 776528 a destination for 66 s in the middle of an upload, which arrived whole. Its user had 12 streams at a time. Not traced. |
| P3: ordinary flows lose nothing | **Broken at fences**, as documented | 158 of 4,332, and none elsewhere |
| P4: a refused flow works | **Broken at fences** | 373 of 5,640 lost packets there. Two more in 776532 lost 2 and 8 packets when their route moved just after backplane loss; not traced. Five got no answer beside a censor or a failed tap. |
| Handoffs go on about 2 s after a tap falls silent | Mostly | Within 2.7 s in 10 of 11 lone outages, and 5.1 s in one |
| A fence ends about a second after the tap is heard | Nearly | Within 1.6 s in 44 of 45, and 2.4 s in one, sampled every 0.4 s |
| An altered offer or record gives no wrong byte | Held | In 776540 a box swapped two words in 565 of the clients' segments. 91 tagged flows got no answer and 65 ordinary visits failed, but no stream was lost by it. |
| UDP: never wrong, doubled or from another address | Held | Of 54,424 sent, 39,661 were answered. Losses were not judged. |
| Kept `http://` connections | Held | 17,611 whole answers; none was another's, and no request arrived twice |
| `relay swap` keeps streams | Held | All 1,196 were whole through 11 swaps. Ten more tries exited with 1, and were not read. |
| The whole device sends only flows to decoys | Held | 332,137 packets, 10 kills and 6,509 tries to send elsewhere |
| No log names a user or destination | Held | |

The judge also convicted two destinations that were reset 45 and 58 s after their clients' ends. It had counted from an earlier fault, before their streams opened, and now does not.

## Findings

**A tunnel was shut out of a crowded relay (776541).** A tap was cut off for 7 s, and one user's chat and `http://` answer then stood still until they were reset 66 s later.
From 32 s into that wait, the same relay served that user's new streams. It refused 756 flows for `flow_limit` in that run. It was traced later, as [bug 820](../bugs/fixed/0820-a-tunnel-is-shut-out.md).

**`costly upload` can give an absurd price.** It said 10,996 and 2,852 MB for each megabyte, each time while a tap or its daemon was away. By reading, `UploadMeter` charged all spending to the few bytes that were sent.
It now starts afresh when the relay has been silent for 3 s. In virtual time an outage of 20 s had turned a price of 19 into 83.

## The upgrade from 0.4.0

9f973d2 made every stored file, and ran three taps, two relays and four busy clients. The tester followed the changelog. There was no NAT, opt-out or survey.

From `stop` to `start` took 298 s, of which the first tap waited 270. Old clients said `no station` 5 to 19 s after `stop`. Five open streams were reset at both ends, and 250 new ones were refused.
New clients kept their bundle and state, and connected within 3.3 s of `start`. None of 490 ordinary and 716 refused flows lost a packet.
Users whose programs went on trying spent 30 to 70 MB meanwhile. Step 8's `profile probe` refused the lab's site until its paths are named with `--public`, which was not tried.

## Not checked

P5, the taps' 50 µs, BBR, pools, decoys with no cookie, direct sites, drifting clocks and systemd.
