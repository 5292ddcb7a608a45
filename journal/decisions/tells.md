# Tells, and what removing each one did

Subject: The classifier

The method was to run `./run bench classifier --quick`, read its strongest single features, remove their causes, and run it again. The promise,
at most 52%, is missed. [docs/design/classifier.md](../../docs/design/classifier.md) has the current figures, and [signal-by-source.md](signal-by-source.md) the work that followed this.

Quick runs have 340 to 690 test flows, so each score is good to about 4 points, and the state of the machine moves it by more. "Shared" is a 32-core
machine that was also building and testing; "idle" is a 32-core AMD EPYC virtual machine that ran nothing else. A run of the promise's size scores higher.

| Code | Machine | Scores |
|---|---|---|
| First whole path (97c92bd) | Shared | 96.8% |
| Relay scheduled by its measured lateness; second hello timed (5e49da3) | Shared | 94.3% |
| Server's reads modelled (f4f60fd) | Idle | 92.2, 92.0, 88.8% |
| All profiles delivered; no early closes (7b0977f) | Idle | 89.0, 89.3, 89.5% |
| Links and relays on their own cores; lighter load and recording (5851f04) | Idle | 92.5, 75.5, 81.3% |
| Client's gaps, reads and tickets (7c1b14d) | Idle | 83.8, 77.3, 73.4% |

The last two rows have 48 clients for 30 s, and so fewer training flows than the two before them (32 clients for 40 s): part of that fall is a weaker
classifier. Their ranges overlap, so the last change shows only in the single features below. In the 92.5% run the host kept the machine's cores waiting for 84 s in all,
against 0.6 to 11 s in the others.

## Removed in the first round

"Alone" is the accuracy of the best threshold on that one feature, for one decoy. "Gone" means no longer significant in a quick run, which is about 60 to 65%.

| Tell | Alone | Cause | Afterwards |
|---|---|---|---|
| `app`'s SETTINGS came 100 ms late | 99% | The learner counted from a ticket sent a round trip before Finished. | About 70%, as any relay's packet |
| Server's ACKs 0.3 ms late at the median | 95% | The relay's wake-up and sealing came on top of the distance. It now subtracts their measured median. | Within 0.03 ms after the second round |
| `feed` and `photos` flows had twins | 85% | The relay dropped profiles that found the tunnel's buffer full, so clients stayed on the starter. | Gone |
| The client's window never dipped | 88% | It emptied the socket in one call. It now reads as its persona does. | Gone |
| A bare ACK before the SETTINGS acknowledgement | 76% | The client read on while it waited out a gap; libcurl is busy then. | Gone |
| The client's Finished came 2 ms late | 84% | Its gap counted from after our own certificate check, not from the packet's arrival. | Gone; the hello's gap is at 61% |
| `photos` resumed 2 to 12% of handshakes, not 25% | | Apache forgets its newest session when the gate resets it. The client now keeps only the older ticket. | Not measured apart |
| Long stalls in scripts | 88% | The recording ran at three times the load of the test, and learned its queues. | Gone |

## The second round

Each row is one run of `./run bench classifier --quick --clients 20 --seconds 110 --seed 5` with all six decoys, on 12 cores of a 32-core Xeon whose other cores were
busy. It has about 800 test flows, so a score is good to 3.3 points. "Folds" is a throwaway check on the same capture: small boosted trees for each decoy, cross-validated by
client over all 2,700 flows, and good to 2 points. The first two rows have profiles of 1,000 visits, and the rest 1,500.

| Step | Score | Folds |
|---|---|---|
| c3067a3, but with 32 clients for 70 s and eight link threads on four cores | 77.5% | 74.7% |
| The same product; each link thread on a core of its own | 67.5% | 72.0% |
| Packets built ahead and held (design 1); a gentler recording; two gaps a step; endings with their last call | 65.8% | 69.2% |
| With reactions stretched by the live decoy (design 2; not kept) | 68.7% | 69.9% |
| Openings wait for all that the recorded server had seen (design 4); hello made early | 70.9% | 69.9% |
| With flows started 50 ms apart (design 3; not kept) | 72.2% | 71.1% |
| Openings also keep whether the server had read | 69.6% | 68.3% |
| Openings wait only for what a bare ACK covered; routes pooled; two relays, each with a core (52346c9) | 65.5% | 66.8% |

Few neighbouring rows differ by more than chance, so each change was judged by the single features that it aimed at.

### The late tail was mostly the lab's

We had taken the strongest tell to be that a thread wakes late where a kernel does not. With link threads that did not wait for each other, and no change to the
product, a lone ACK from `photos` came at these times, in ms from the real server's median:

| Percentile | 1 | 10 | 25 | 50 | 75 | 90 | 97 | 99 |
|---|---|---|---|---|---|---|---|---|
| Real server | -0.61 | -0.35 | -0.19 | 0 | 0.20 | 0.44 | 1.24 | 2.83 |
| Relay | -0.61 | -0.35 | -0.18 | 0 | 0.20 | 0.41 | 0.79 | 2.04 |

That needs a core for each relay: sharing them with everything else, the score is 89%. The real packet crosses the link simulator twice beyond the tap, and the relay's crosses it once and waits for one wake-up. On real links, which are never late, the
wake-up would show.

### Five designs

1. **Departures held in a queue** (57c057c, kept). The relay builds a packet up to 0.5 ms early, and only the system call is left at the deadline. With the whole lab on six cores it scored 88.8%, against
   90.6% with no lead (560 test flows each), which is no real difference: a thread that waits for a core is late either way. It is kept because it lets a shard do its work when it is awake anyway.
   It does not spin: that trims only the early half of the wake-up's spread, about 15 µs against the path's 240. Neither XDP nor this kernel's queues can hold a packet.
2. **Timing from the live decoy** (c01824c, removed in 021a030). Every followed handshake shows how long the decoy takes to answer a hello. The relay stretched scripted
   reactions by that, over the recording's. It scored no better. For `app` it found 300 µs against 225 and so made every reaction late: so short an answer is mostly path.
   It would matter for a decoy whose load changes severalfold, which the lab's does not. What stays of the idea: the relay's own measured jitter is taken out of the one that
   it draws, and routes that agree share one median.
3. **Spaced starts** (`kStagger` at 50 ms, not 3; not kept). No better, and `photos` still queued: a flow meets its siblings' bytes for as long as they last, not only at
   their start. To remove that tell the client would have to leave its link mostly idle.
4. **The opening's race replayed** (52346c9, kept in its third form). A server's first records show how much of the client's flight had come: Caddy's merged 39-byte
   record follows a bare ACK in nearly every real flow, and did not in 57% of ours. Making each record wait for all that the recorded server had seen fixed `app`, but drew a read,
   and so an ACK, that HAProxy never sends (82% alone). Keeping whether the server had read fixed the patterns, and made tickets 0.3 ms late (67%). Waiting only for what a
   bare ACK had covered leaves both at 63% or less.
5. **Lateness shown as the way there** (da829e6, kept). A real server's stalls fall half before its timestamp and half after. All of ours fell after: 1.6% of `app`'s packets
   lagged their timestamp by over 1.1 ms, against 0.8%. A late packet is now stamped when it leaves. Afterwards 2.1% did, against 1.8% in that run, and the feature (67% alone) was gone.

### Removed in the second round

| Tell | Alone | Cause | Afterwards |
|---|---|---|---|
| The hello came 0.5 ms late | 66% | Making it took 0.85 ms after a wake-up that the recorded gap already held. It is now made while the SYN is under way. | Gone |
| `app`'s last record but one | 64% | A client that closes on a long answer leaves a frame unread and resets, but endings were drawn apart from last calls. | Gone |
| `feed`'s WINDOW_UPDATE came after the body | 65% | It answers the head, but was tied to the latest record that had arrived. | Gone |
| Runs of `news` lengths recurred | Under 60% | Cuts that a full socket made were replayed exactly. | Of runs of three, 81% are unique, from 79%; real: 82% |
| A successor's flow ended with a stray RST | 100% | A tap's later reports of the client were played as new packets (ec57281). | 1 flow in 162, from 66 in 180; orphans score 63%, from 92% |
| A plain visit acknowledged SETTINGS a round trip late | 68% | Its script had them in one record with a response's head. | Not measured apart |
| A plain visit waited for a stream's empty last frame | 60% | libcurl goes on at the body's last byte. | Not measured apart |

Wrong guesses: that `tcpdump`'s wake-ups had slowed the recorded client (its median gap before the hello was 2.10 ms with them and 2.15 ms without), and that remixing moved
large objects out of a page's first flight (it held 147 KB before and 152 KB after).

### Against an earlier version

`./run bench classifier --quick --clients 48 --seconds 30`, alternately and with fresh seeds, on an idle 32-core AMD EPYC virtual machine. Both had profiles of 720
visits, set in `lab/profiles.py`. Each run has 356 to 416 test flows, so it is good to 4.5 points. Each commit ran its own lab, and the newer one disturbs timing
less, so part of the fall may be the lab's.

| Commit | Three runs |
|---|---|
| c3067a3 | 72.2, 80.5, 78.7% |
| ec57281 | 67.5, 68.8, 67.6% |

### The run of full size at 42a385e

`./run bench classifier --seed 31 --seconds 630`, on 18 cores of the shared Xeon, scored 85.6% (84.9 to 86.2) on 11,290 test flows, where runs a fourteenth as large scored about 67%. `app` had 89.1%, `feed` 77.9%,
`files` 71.8% (234 flows), `news` 87.5% and `photos` 79.8%. No single feature reached 66%, and every control passed.

## The third round

Each row pools three captures (100 to 120 s in all) of 48 clients on an idle 32-core AMD EPYC virtual machine, taken alternately with the other row of its seed, with profiles of 1,500 visits.
The scores are those of `python3 -m lab.classifier.breakdown`, cross-validated by client. They are good to about 2 points for `app`, 3 for `news` and `photos`, and 5 for the others.

| Seed | Code | `app` | `feed` | `files` | `news` | `photos` |
|---|---|---|---|---|---|---|
| 7 | Before (556ae13) | 79.0 | 60.7 | 68.5 | 81.1 | 72.3 |
| 7 | Flows started 400 ms apart (design 6; not kept) | 79.3 | 61.7 | 53.8 | 91.4* | 65.1 |
| 8 | Before | 82.2 | 65.2 | 64.2 | 74.7 | 69.9 |
| 8 | Receptions (design 7) in their first form; dates; credits; upload stalls | 83.6 | 69.1 | 62.9 | 93.3* | 67.1 |
| 9 | Before | 81.6 | 63.0 | 61.6 | 75.8 | 68.9 |
| 9 | The same in their second form | 73.4 | 58.9 | 66.0 | 77.9 | 61.1 |

\* This checkout had made its own copy of the site after the recording, so the files had other dates, and their heads other lengths. One repetition feature then reached 92% alone. With the site copied
whole it fell to 63%. A real site changes under its profile in the same way.

The third form, which was kept, had no such comparison. Its run of full size (cdbc75b, seed 41) scored 87.3%, which is worse than 85.6%, and 79.0% without the features of the window. That was on another machine and kernel, where
a new tell appeared: the receive window of [the fourth round](#the-fourth-round). The code from before this round showed it there too, in a lab of four clients. So the two runs do not measure this round.

### Two more designs

6. **Flows that seldom overlap** (`kStagger` at 400 ms; not kept). It shows what a user's own queue is worth: 7 points for `photos`, 15 for `files`, and nothing for `app` or `feed`. It allows a client 2.5 flows a second,
   and the rest would still miss the promise.
7. **The relay chooses the opening** (kept). It picks the recorded server that saw the most similar flight, and takes its cuts and exact gaps. The client need not learn the choice, because the content adds up to the same.
   - The first form took the `WINDOW_UPDATE` behind Caddy's acknowledgement for part of an answer, and so never sent that 39-byte record (76% alone).
   - The second let any reception go with any first scene. But nginx sends a head by itself only if it went with `SETTINGS`, so `news` got records that it never has: its server's records alone scored 70%, from 58%.
   - The third keeps that property of the scene. In 830 flows of a small lab, all but about 1% had a sequence of first packets that real flows had too, though not in the same shares.

### Removed in the third round

| Tell | Alone | Cause | Afterwards |
|---|---|---|---|
| `app`'s share of 58-byte heads varied too much | 59%, but the trees' first choice | Caddy spells its `Date` once a second, and scenes were drawn without regard to that. | Gone; `app`'s server records score 54%, from 65% |
| A server's first records came 0.2 ms late | 61 to 64% | They waited for a packet that the real server would have answered without. | Gone from the strongest features |
| A bare ACK and then 40 ms of silence from `app` | 59%; 79% with a recording from a busy machine | A body's credit was learned as an answer to the next call's head. | Gone |
| No short segment in mid-upload | 58 to 61% | libcurl waits for a writable socket after each 64 KB. Ours wrote until it was full, which ends on a whole segment. | Gone; the client's transport features score 51% on `photos`, from 61% |
| 1.1% of `app` flows ended without `close_notify`, against 0.1% | | A recorded client had reset before the server could close. Such visits are now left out. | The promise check found no odd close in 36,697 handoffs |

## The fourth round

It had eight cores of a busy machine with Linux 7.3, where timing scores say more about the load than about the code: with the same profiles, `app` scored 91% while its
real server was slower than in the recording, and 81% while it was faster. So this round compared sequences of packets, class against class, and no run of it measures the whole score.
"Family" is the cross-validated accuracy of one family of features, from `lab.classifier.breakdown` on 300 to 1,400 flows.

| Tell | Before | Cause | Afterwards |
|---|---|---|---|
| The server's window grew in other steps | 80% alone on `photos` at full size; its `transport.server` family 98% | [Linux 7.3 keeps its window otherwise](tcp.md#linux-73). Now a learned habit. | The family scores 56%, and no window feature is among the strongest |
| `news` sent 55 KB in its third turn, not 64 KB | 61% alone. After a page of 25 to 45 KB, the median first flight of objects was 39 KB, against 49 KB | A server's `epoll` lets a crowded send buffer grow. Ours grew only under a blocked writer. | 49 KB, against 48 KB |
| The server seldom closed before the client's FIN | 60% alone on `files` and `photos`. With alert and FIN back to back: 3 to 4% of flows, against 20 to 23% | A write that fell due while a packet crossed the drawn jitter was put after that packet. Every race had this bias. | 17 to 22%, against 14 to 15%, once the gap was also learned from the alert and not from the FIN (21 to 30% without that) |
| `news` opened in ways that did not fit the client's flight | The commonest real opening (29%) came in 11% of flows, and one of 5% in 20% | Whether the head went with `SETTINGS` was drawn by the client. Now the reception decides. | 15% against 13%, and 17% against 11% |
| `app` gave credit for a body without the bare ACK that reading it draws | 10% of flows, and no real one | The write was marked as made before reading. | None |
| A request came 2 to 8 ms after the `RST_STREAM` that libcurl sends with it | 0.35 times a flow, against 0.06 | Its gap was drawn from one table with those of calls that merely fell close together. A short gap now keeps its place in its table. | Not measured apart |
| `news` had pages with one or two objects | 13% of the visits of a recording from a busy machine had too many scenes; none of 120 from a quiet one | A request that was held up for 4 ms opened a scene. | 0.5% |
| A successor's window on `app` grew to 92, not 80 | 82% alone | It took the inherited window for a sign of a larger buffer. | The same limit, in a unit test; not measured in the lab |

A wrong guess: that remixing made the third turn small, by moving the point at which the socket fills. Swapping only objects of like size left the turn as it was. With a profile of 790 visits
and 3,500 flows, it raised the `repetition` family from 70% to 74% and left `records.server` at 60%, so it was dropped.

The round's run of full size (c95611a, seed 51, 11,494 test flows) scored 73.7%, on the machine and the number of cores that had given 87.3%.

## Left

| Tell | Alone, in runs of 48 clients | Cause |
|---|---|---|
| Reactions are as slow as in the recording, whatever the decoy's and the client's load is now | Up to 84% on `app`, in a lab that was short of cores | A profile holds one load. Design 2 is the only attempt at it. |
| Lengths of `news` records recur in one class only | 60% at full size; 68% with a profile of 790 visits | A profile holds a sample of the site's rare objects, and each is played more often than it occurs. |
| Refracted flows queue more on the user's link; the client's hello and Finished come 0.2 to 0.6 ms later | 60 to 67% | A user's flows run together. It shows most for `photos`, and in fallback flows too. |
| Data that an ACK releases comes 0.1 ms late | 60 to 64% | Probably the relay's own time within a burst. Lone packets are on time. |
| Caddy's slowest bare ACK is 1 ms slower than ours | 63% | Probably that a read is never put later than half way to its write. |
| Delayed ACKs fire a tick late in 45% of our flows, and 15% of real ones | Up to 69% on `feed` | The share follows the machine's load: within one recording it rose from 41% to 73% during a build. A relay never sees a real delayed ACK. |
| Two bare ACKs in a row from nginx | 57 to 65% | Mostly the small send buffer: 19 to 22% of first flights have them now, against 13 to 17%, and 25 to 32% before. |
| Runs of `wiki` lengths recur | 62%, with 20 clients | Only a third of its objects lie in records of their own and can be remixed. Of runs of three, 41% are unique; real: 55%. |
| Chromium's kernel stretches its ACKs more than our client's | 80%, with 8 clients | Probably its way of reading. |

## Designs not built

- **Let the live decoy speak first**, by making the offer in a later request. That ends the opening's race, at the price of each flow's first response; many visits have no later request.
- **Keep profiles fresh from the live decoy.** Several of the tells above are a recording's load or a site's age, which no better replay can remove.
