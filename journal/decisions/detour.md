# The decoy's early answer goes round by the relay

Subject: Tags and the handoff

**The problem.** A claim must reach the gate before the decoy's answer does. With stalls of 40 ms for 30% of the time, it lost on 12 to 19% of all flows ([the runs](../runs/stalls-of-060.md)). A tester (a model) had a rough cure. It left odd headers on 16 plain flows, delayed flows with a HelloRetryRequest and one on reused ports, and gained under a tenth on real daemons.

## Designs

Only the last was built. The others were judged on paper.

| Design | Trips after the offer | Why not |
|---|---|---|
| Claim ahead, and let the gate hand over when the offer passes | None | Only a relay can verify the offer (rule 6), so a replay would be taken over. And the gate is often not the tap that the offer crosses. The relay's first answer would need the trip anyway |
| Let the up tap's daemon verify the offer and claim | One, from tap to tap, or none | A tap would open the client's first request, and keep state about flows. The relay has not admitted the flow, and there is no will |
| The up tap keeps the request from the decoy until the relay has decided | One, with no deadline | Every tagged flow would be held, on calm machines too. Each refused one would show the backplane's round trip, and the decoy's tickets would come a trip later |
| The gate drops an early answer | One, with no deadline | The simplest. But a refusal that comes late then costs a whole flight and a timeout, and an overloaded shard is both late and refusing |
| The gate keeps the answer itself | The same | XDP has no timer and cannot send several frames for one request. A paused daemon would hold the flow |
| **The answer goes round by the relay** | One, with no deadline | It rides the queue that delays the claim, so it can never be ahead of the offer's copy by more than the backplane's jitter |

## The rules, and what each is for

| Rule | Without it |
|---|---|
| The relay names the byte, and only after a true ServerHello | The draft guessed at the gate, by sizes, and so held the flight behind a second hello |
| The relay raises that number when the client passes it with no offer | A connection that is opened ahead of its request would have its tickets delayed, even with a prompt relay |
| Packets are numbered, and follow one that is away even after a release | Later packets overtook the returning ones: the draft's odd IP IDs and timestamps |
| The gate drops a packet that comes back behind a later one | My first version let it pass, as paths reorder too. But packets that left the decoy 50 ms apart come back together, so a small reordering on the backplane showed as a large one: on one plain flow beside 33,629 handoffs, in a fourth campaign |
| The gate ends the detour after 160 ms, and drops what comes back later | A dead relay would hang the flow, and a paused one reorder it |
| Only the first 64 KB of the client's bytes count | A later connection on the ports of a stale watch was held |
| Only while over 1% of watches are late | A calm station would pay a message for each flow, and a censor who replays a hello could see a delay that an untagged one never has |
| Only for a decoy that is 1 ms farther than the shard | Such flows would now be won, and answer every packet late |
| The frame itself says that it is on a detour | The draft's egress step judged again from the entry, which may have changed. A packet that never passed could then be reported as passed |

The request is a Watch with its spare field set, since a tap of 0.6.0 counts a new kind as forged. Such a tap takes it for a repeat. A relay of 0.6.0 never asks. The gate's six bytes of notes lie in the will's spare ones, so the entry keeps its size.

Watches measure lateness, and lost claims do not: detours remove the lost claims, which would turn detours off again, and a client can lose a race on purpose.

## The model

The gate may send any packet round, asked or not, and it may come back at any time or never. That breaks no promise. The model fails if such a packet is counted when it leaves (`UNCOUNTED`), or passes unjudged when it returns (`JUDGED_AGAIN`). It has no clock, so the 160 ms and the order are left to `tests/tap/detour_test.cpp` and the simulator.

## Numbers

*Cells* in the simulator, at 30 pages a second. "The rest" is the cures of bugs 5600, 5601 and 5602.

| | Seeds | Median, s | Carried | Plain, % | Lost to the answer, % |
|---|---|---|---|---|---|
| Nothing | 70111 | 16.0 | 13.1 | 40 | 13 |
| The detour alone | 70111 | 9.4 | 21.7 | 27 | 0.3 |
| The rest | 70111 to 70113 | 6.2, 5.2, 5.3 | 26.4, 27.4, 27.2 | 36, 34, 36 | 16, 14, 16 |
| The rest and the detour | The same | 4.6, 4.4, 4.6 | 28.4, 28.9, 27.6 | 22, 20, 23 | 0.3, 0.3, 0.4 |

Real daemons with the rest, on eight cores of a busy machine: seed 52817, 8 pages a second, a backplane of 8 ms, and the relay stalled. One lab ran these in this order. The first and last lost 1 and 7 frames in the rig.

| | Median; 90%, s | Wire | Plain, % | Lost to the answer, % |
|---|---|---|---|---|
| Detour | 4.46; 9.6 | 2.24 | 16.5 | 1.4 |
| None | 5.75; 11.3 | 3.03 | 32.2 | 18.8 |
| No stalls | 3.24; 8.3 | 1.83 | 0.6 | 0.1 |
| Detour | 5.67; 12.3 | 2.27 | 19.5 | 2.2 |
| None | 6.67; 16.0 | 2.95 | 31.0 | 16.5 |

Likewise with taps stalled, on seed 64409. No frame was lost.

| Stalled | Median, s: none; detour | Wire | Plain, % | Flows lost to the answer |
|---|---|---|---|---|
| Both taps | 4.41; 4.02 | 2.34; 1.96 | 17.0; 7.4 | 178; 2 |
| One of the two | 4.04; 3.56 | 2.10; 1.84 | 11.2; 5.5 | 94; 0 |

## Why the tester's cures gained so little

| Cause | Evidence |
|---|---|
| Alone, they left the shard rationing (bug 5601), which withheld more cover than the plain flows did | 1.3% plain and still 5.9 s, against 4.4 to 4.8 s with a fifth plain and no rationing |
| That bed had little to gain. Its hog left 16 to 21% plain, where today's stalls leave 32% | From 4.4 and 4.8 s, the calm 3.5 s was a quarter away. The cures went 4.1 to 4.5 |
| Its noise was as large as its gain | Three like runs gave 5.4, 6.9 and 7.0 s. Above, two like runs in one lab differ by 1.2 s, so only neighbours compare |

Between neighbours above, 16 and 12 points fewer plain flows took 1.3 and 1.0 s off the median: about 0.08 s for each point. Nearly all of that was the wait for room downward. So a cure gains in step with the plain flows that it removes, once nothing rations. A quiet machine then agreed on three seeds. What is left there with no plain flows, about a fifth of the calm time, was not traced.

## Promises

Three campaigns with stalls: with no faults, with all, and with relays' deaths and reroutes. They had 57,157 handoffs, against 50,718 before on the same seeds. Neither side broke P1 or P3. No refused flow lost its page but under bug 13: 10 against 8. That bug needs a wiped gate, and stalls alone never brought it out. Every flow with an odd header or a reset was read, or checked for a detour. None was a detour's doing. They were [6222](../bugs/fixed/6222-odd-ip-ids-while-taps-stall.md), [6360](../bugs/open/6360-a-relays-stall-stretches-a-played-reordering.md) and [6361](../bugs/open/6361-the-judge-misses-an-abort-that-is-played-as-lost.md), which the old code shows too.

A new relay with taps of 0.6.0, and the reverse, each ran in the lab with the relay stalled. No page failed, no packet went round, and no datagram was counted as forged.

Untagged packets meet no new code, since the detour is judged only once an entry has been found. `./run bench tap` added 41 µs at the 99th percentile, but on a busy machine whose rig alone took 66. The verifier of Linux 6.18 walks 224,000 instructions of the longest program, and that of 7.3 walks 21,000.

**Costs.** A rescued flow's first answer is as late as its relay was. A relay that dies in mid-detour costs that flow a retransmission. While machines stall, a replayed hello can show a delay.
