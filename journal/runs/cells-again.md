# The fleet in cells, on a cheaper rig

Subject: Scale, and versions compared

## The question

[The first run in cells](cells.md) carried 817 pages a second, but its rig filled first, so most of its failures were not the product's. One machine of 32 cores is still full at about a tenth of the target.
Does the fleet carry 1,000 pages a second with under 0.1% failed once the rig has room, with split routes and the default persona? And what does the crash of a third of the relays do at that load?
The plan is one cell and eight, and then 60 only if eight carry 85% of linear.

**The answer is no.** Eight cells carried 178 pages a second with 0.09% failed, but 60 and 80 carried at most 744 and 926, with up to 54% failed. That is worse than the first run's 64.

## The bed

A cell is an AMD EPYC VM of 8 cores with 400 users, their five decoys and their tap. Two cells make a route group, and a quarter of a cell's routes go one way by the other's tap. Judged edges have split routes only.
Users have the Chromium persona and load `lab-web`'s pages. The relay is the plain build. Each run has seven phases of 30 s, and a third of the relays have no power in the sixth. Each ran once.

| Run | Code | Cells; relays; machines at once | Relays | Decoys' distance |
|---|---|---|---|---|
| A | 5c6d1bab | 8; 20; 34 | 2 shards, 4 cores | 11 to 20 ms (seed 111) |
| B | 8109aaf6 | 60; 150; 249, with 8 cells and one beside them | The same | The same |
| C | 4223ae44 | 80; 60; 192 | 3 shards, 8 cores | 16 to 20 ms (seed 702) |

C was the second attempt. It offered each cell less, had fewer relays and farther decoys, and left out the quarter of the machines whose hosts withheld most from a spinning loop.

| Run | Offered | Carried | Median, s; against direct | Failed | Plain flows | Control traffic |
|---|---|---|---|---|---|---|
| A | 79 | 80 | 3.1; 1.9 | 0 | 0.1% | 4.8% |
| | 147 | 146 | 3.3; 2.0 | 0 | 1.3% | 4.5% |
| | 176 | **178** | 3.5; 2.1 | 0.09% | 1.6% | 4.3% |
| B, the 8 cells | 79 | 73 | 5.8; 3.5 | 0.8% | 12% | 6.6% |
| | 176 | 138 | 14; 8.1 | 19% | 21% | 7.5% |
| B | 600 | 572 | 6.0; 3.6 | 5.8% | 18% | 11% |
| | 1,084 | **744** | 12; 6.8 | 29% | 32% | 14% |
| | 1,321 | 732 | 20; 12 | 42% | 42% | 16% |
| C | 636 | 597 | 6.9; 4.0 | 10% | 21% | 14% |
| | 1,042 | 802 | 8.3; 4.9 | 15% | 26% | 14% |
| | 1,365 | **926** | 14; 8.2 | 30% | 28% | 15% |

A lone cell carried 15 a second beside A, on a host that withheld 37% of its time, and 22 beside B with none failed.

## What filled

**The races were lost first.** At the lowest load the median cell was 44% idle in B and 42% in C, yet a fifth of the flows stayed plain, mostly as `watch_late` and `decoy_answered`.
A relay's mean claim took 4.6 ms in A, 8.9 in B and 11.7 in C, at the median relay, and 18 to 20 ms at the ninth decile. The overlay lost 1.7 million datagrams in C, against 6,427 in the eight cells beside it.
With two taps in a group, a watch needs three machines to be awake. In B, cells with under 5% withheld took 41 s a page beside a partner with 36%, and 4 s beside a sound one.

**Then the cells filled.** A plain flow is a whole visit to a real decoy, and its user starts another. Both cost the cell's own cores, which real users and decoys would not share. A full cell makes its tap late, so more flows stay plain.
Neither large run came back in the one phase between its peak and its crash, which still offered over 1,000. In C, 1,369 pages left no record, and are in no row.

| C, at 1,040 offered: median; 90%; 99% | Directly | Through the station |
|---|---|---|
| First connection, s | 0.26; 0.34; 0.70 | 0.79; 5.7; 24 |
| Document | 0.14; 0.25; 0.44 | 0.47; 1.5; 9.1 |
| All that it names | 1.2; 4.3; 21 | 5.1; 16; 41 |
| Whole page, of those that loaded | 1.65; 4.8; 22 | 7.2; 24; 52 |

| C, % of the median machine | Programs | Kernel | Withheld | Idle | ms a page: ours; the rig's and the machine's |
|---|---|---|---|---|---|
| Cells | 23 | 36 | 7 | 32 | Tap's ports 59; about 410 |
| Relays | 12 | 34 | 8 | 45 | Relay 76; about 190 |

Of the slowest 1%, 88% were on one machine. Choosing hosts by a spinning loop did not work: a tenth of the chosen cells still had 19 to 47% withheld.

**What this does not tell apart** is the overlay's own limit from the fleet's. Every shard pings every tap, so control traffic grows with their product, and it was 11 to 14% at the lowest load.
The next attempts would be to ping a tap seldom while a shard has no flow in its group, and to give taps machines of their own. Cells also prove nothing of real cards, near decoys or P5.

## A third of the relays lose power

Only A was sound before the fault. At 144 offered it carried 106 to 117 for 20 s, and 136 in the next ten. Of the pages that began in the 5 s before, 24% failed.
The cells' work rose by 60% for the whole outage, since the dead relays' users probed with whole plain visits. acfa2707 lightened those probes. The lone cell of B, with one relay of three dead, had that change: it carried 13, 15 and 19 of 20 in the first 5, 10 and 20 s.

## A slowdown that was not traced

Sound cells took 3.1 to 3.2 s a page in A, and 3.8 to 4.1 s in B, with 8% less cover. The one forecast was the first suspect, but it made no difference in virtual time or on one machine.
Three lone cells beside C ran the relay from before 0b8c6245, from it, and the newest. Their best phases took 3.8, 4.0 and 3.5 s, and their hosts' noise hid any difference. It is [bug 3801](../bugs/fixed/3801-pages-slow-more-on-a-disturbed-host.md).

## The promises

No decoy was heard and no byte was wrong in any run that was judged. A's edge was lost, since the machines were given back before its record had been fetched, and two of the five in B were packed before they had finished. So neither A nor B's 60 cells was judged for packets.

| Run | Handoffs | Cases |
|---|---|---|
| B, 8 cells | 4,601 | **8 flows answered sooner than their decoy could,** by up to 30 ms. That led to [bug 3840](../bugs/fixed/3840-a-late-hello-showed-a-short-trip.md). 3 destinations of a relay without power waited 60 s |
| B, 1 cell | 1,556 | 1 refused flow did not finish with its decoy, not traced |
| Beside C: 8 cells on the worst hosts | 22,630 | None too soon. 1 break in headers |
| C | 24,934 | None too soon. 65 breaks in a timestamp, 20 ordinary flows that missed packets, 12 `silent_cut`, 2 `long_wait`, 4 bare resets and 1 broken fallback |

In C, 64 of the breaks and all of the harm came after the crash, in a fleet that had already collapsed. 63 of the breaks were not the real decoy's. None was traced, and the records are gone.
The breaks are listed under bug 2101, the harmed flows under 1427, the 14 waits under 2301, and the rest under 1527.

These runs took about 710 core-hours.
