# The fleet in cells, with its hosts' stalls on record

Subject: Scale, and versions compared

## The question

[Eighty cells failed 30% of their pages](cells-again.md) on hosts that withheld much of their time. One machine [reproduces that](stalls-of-060.md) with stalls of 40 ms, but that length is a guess.
How long do real hosts stall, and is that longer than the cures bridge? Only real, separate machines can say.

The plan is eight cells and 20 relays, first with 0.6.0 alone, for the stalls' lengths, and then old and new at once. Only if the new holds there does the full size run, with a crash of a third of the relays.

## The answer

**Real stalls are short, and the cures bridge them.** The median machine stood still for 0.3% of the time or less. The worst did for 40%, nearly all in stalls of under 25 ms, and none stalled for 100 ms. Stolen time says little: a machine with a quarter of it withheld stood still for 3%.

**The full size still misses its target.** 72 taps carried 1,004 pages a second, but 0.5% of the pages failed at first, and 3.2% half a minute later. Nearly all failures were in the route groups of a few taps whose machines could not keep up with their packets. That is [bug 6460](../bugs/open/6460-one-late-tap-takes-its-group-down.md).

| % of the time in stalls, in run D: median machine; 90%; most | 2 ms or more | 10 | 25 | 50 | 100 |
|---|---|---|---|---|---|
| 72 taps | 0.1; 1.4; 37.7 | 0; 0; 10.3 | 0; 0; 1.5 | 0; 0; 0.4 | 0 |
| 96 relays | 0.2; 1.9; 27.8 | 0; 0.1; 3.2 | 0; 0; 0.1 | 0 | 0 |

`lab-pulse` wakes every 2 ms on each core of a tap or a relay, at real-time priority, and notes when it is late.

## The bed

AMD EPYC VMs with Linux 7.3 and a software network, the Chromium persona, seed 111 (decoys 11 to 20 ms away), and the unguided relay, with two shards on 4 cores. A crowd has 400 users. Each run was made once.

Run A had 0.6.0 on the old cells, each a crowd and its tap on one machine. One host withheld 41%, and its cell failed every page. Its partner in the route group took 35 s a page. After the crash three more cells stayed full, on sound hosts, so the rig could pass for the product.
All later runs therefore gave each tap a machine of 6 cores, and each crowd one of 8. The price is that users' packets cross the software network too, and it loses some: a sound group's median page took 4.2 s, where a sound cell's took 3.7.

## Eight taps, old and new at once

Each fleet had 8 crowds, 8 taps in 4 groups, and 20 relays. Run C swapped the machines of run B. The new code was c7711838 with the kept flights, before the cures of the client and of the line.

| Machines | Code | At 79 offered: median, s; plain; failed | At 111 | At 146: carried; median, s | 10 to 20 s after the crash: carried |
|---|---|---|---|---|---|
| First set | 0.6.0 | 6.0; 1.2%; 4.4% | 7.3; 2.3%; 8.6% | 112; 12.5 | 95 |
| | New | 4.7; 0.3%; 0.8% | 5.3; 0.9%; 1.6% | 128; 7.6 | 108 |
| Second set | 0.6.0 | 4.8; 1.4%; 1.0% | 5.4; 2.3%; 1.8% | 126; 7.0 | 112 |
| | New | 4.5; 0.2%; 0.6% | 4.5; 0.4%; 1.0% | 132; 5.7 | 116 |

The new code won on both sets, but the machines mattered as much as the code. About 0.5% of the failures are the bed's: with mixed routes, 16 of 3,200 users crossed no tap on the way back from either decoy that brings data. The larger runs have split routes only.

## The full size

72 crowds, 72 taps in 24 groups, 96 relays and 4 judged edges, on 1,424 cores. The code is a4cc80f7, which lacks the cures of the client, of the wire and of memory, and the fixes of bugs 6520 and 6521.
Run E was the second attempt, with the three worst taps of run D on other machines.

| Run | Seconds | Offered | Carried | Median, s; against direct | Plain flows | Failed |
|---|---|---|---|---|---|---|
| D | 10 to 30 | 724 | 693 | 4.1; 2.5 | 7% | 4.6% |
| | 40 to 60 | 1,015 | 925 | 4.5; 2.7 | 9% | 6.4% |
| | 70 to 90 | 1,022 | 933 | 4.5; 2.8 | 10% | 10% |
| E | 11 to 33 | 1,040 | **1,004** | 4.2; 2.6 | 2% | **0.47%** |
| | 43 to 65 | 1,033 | **1,004** | 4.2; 2.6 | 5% | **3.2%** |

0.6.0 carried 926 of 1,365, and 802 of 1,042 with 15% failed, on [another bed](cells-again.md). It was not run at this size again.

| Run | Groups with over 5% failed | Their taps | All other groups |
|---|---|---|---|
| D, 40 to 70 s | 3 | One each had 54, 48 and 37% withheld. No other tap had over 29% | 11 of 26,694 pages failed |
| E, 20 to 60 s | 1 | One had 10% withheld, but spent a third more time on the same work, and its link simulators had more than a core | 55 of 39,643. Two of these groups had a tap with 36% withheld |

| E, from 20 to 60 s: median; 90%; 99%; last | The limit: the same page, directly | Through the station |
|---|---|---|
| First connection, s | 0.26; 0.33; 0.62; 2.4 | 0.65; 0.95; 8.4; 40 |
| Document | 0.14; 0.24; 0.42; 1.6 | 0.38; 0.76; 1.8; 21 |
| All that it names | 1.19; 4.4; 20; 58 | 3.03; 8.4; 20; 55 |
| Whole page, of those that loaded | 1.64; 4.8; 20; 59 | 4.20; 10.1; 25; 60 |

| E, % of the median machine | Programs | Kernel | Disk | Withheld | Idle | ms a page: ours; the rig's and the machine's |
|---|---|---|---|---|---|---|
| Taps | 8 | 39 | 0 | 5 | 48 | 48; 165 |
| Relays | 15 | 41 | 0 | 3 | 39 | 67; 160 |
| Crowds | 17 | 15 | 0 | 4 | 63 | 85; 110 |

**The typical page waits,** as on one machine. **The last were last** for their route group: the slowest 1% all failed, and directly they took 1.8 s.
A relay on a bad host does little harm, since users go to others: two with over 60% withheld had 9 and 71 tunnels, where 300 was usual. Nobody can go round a tap.

### A third of the relays lose power

In run E, 33% of the pages that began in the 5 s before failed. The fleet carried 607 pages a second in the first 5 s, 736 in the next, and 834 after 20 s, at a median of 8.4 s. It had not recovered when the load ended, 35 s after the crash.
A user's next stream took up to 11 s at p99, against under 3 s on eight taps. That may be the rule that [no stream is dialled twice](../bugs/open/1363-second-dial-is-not-the-served-one.md), or the full machines. It was not traced.

## The promises

No byte was wrong in 221,000 streams, and no decoy was heard after a won claim in 72,000 judged handoffs. Runs A to C had five cases: one break in a flow's timestamps under 0.6.0, and two destinations under each version that waited 60 s for a relay without power.

| Cases | D | E | What the record shows |
|---|---|---|---|
| Spoken for without a won claim (P1) | 25 | 0 | All behind the tap with 54% withheld, which held packets for many seconds, and won no claim in the half minute that was read. The checker forgets a packet after 5 s, so it takes a later one for a stranger's. In 24 flows the decoy itself had sent every byte, and 20 ordinary flows there show the same events. The 25th was not read |
| Refused flows that did not finish (P4) | 107 | 1 | All in that group, or E's failed one. They missed packets |
| Ordinary flows harmed (P3) | 65 | 11 | All in groups with a late tap. They missed packets, in the rig's queues or at the tap's port: the record cannot tell which |
| Streams that waited 60 s, or had a late error | 202 | 344 | Of those that name a user, all of E's and all but a few of D's are in the failed groups. The others are destinations' ends |
| Breaks in a timestamp | 27 | 2 | Each flow also missed packets both ways. Eight of D's were in groups that had not failed. Not traced further; the code had bug 6521 |
| A bare reset | 1 | 0 | After the crash. Not traced |

These runs took about 625 core-hours.
