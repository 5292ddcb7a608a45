# Chromium's tells: window updates, the Finished, and waits

Subject: The classifier

## The problem

The default persona scored 77.2% ([chromium-bed.md](chromium-bed.md)). A trial by a model had split that by source, and found three faults of the client.
Most flows to `feed` broke Chromium's rule for window updates. The Finished was 0.3 ms late. And a recorded gap held the waits of another moment, with ours on top.

## How designs were compared

All designs were in one build, and took turns by the clock, 12 s each. So they met the same machine, and the same ordinary flows. Commit de4308c6 has the patches.
Scores are cross-validated by client, as in [signal-by-source.md](signal-by-source.md). They grow with the number of flows, so only rows of one table compare.

- The **quiet bed** is one run on a 32-core EPYC VM: 24 clients, 540 s, seed 640211, hosts 42% busy. An arm has about 4,500 flows, and is good to 1.4 points.
- The **busy bed** is six cores of a Xeon that was also compiling, with profiles from a lab that had no users. An arm has about 1,000 flows, and is good to 3 points. Its relay stalls, so only the client's features count.

## Window updates

Chromium's `SpdySession::IncreaseRecvWindowSize` sends a frame when bytes are read 5 s or more after its last, or when over half of the window is owed. `SpdyStream` does the same, unless the stream has closed.

| Option | Verdict |
|---|---|
| Apply the rule in the draw, to nominal times, as the trial did | Not built. Nominal times know no slow start, loss or queue, so on a slow link a download of 20 s would have no frame. And a plain visit meets the real decoy's pushes, not the script's |
| Apply it as records arrive, and keep the frames out of the script | Kept. One rule serves plain and refracted flows |

The price is at the successor, which finds its place by counting bytes and now cannot know how many were updates. It takes the count of steps that leaves a multiple of 35 bytes over, and of several the last that is due.
A wrong guess answers one request early, and cannot stall the flow. The censor's `search` features draw visits that now lack these frames, for both classes alike.

On the quiet bed two batches of each decoy were learned the old way, and two the new way, with about 6,900 flows each:

| Frames | `feed` | Its script alone | Its client's timing alone | `app` | `news` | All decoys |
|---|---|---|---|---|---|---|
| As recorded | 78% | 65% | 76% | 72% | 73% | 71.2% |
| By rule | 62% | 55% | 62% | 72% | 77% | 71.0% |

So `feed` lost 16 points, and the total did not move. `feed` has an eighth of these flows, and `news` differed by as much the other way, in its script. Two batches are a small sample, and repeat each other.
The trial's 6 points came from a bed in which a third of the flows went to `feed`.

## The Finished, and our own lateness

| Added in turn, on the quiet bed | All features (d²) | Client's timing (d²) | The Finished is late by, p50 and p90 | A timer is late by, p90 and p97 |
|---|---|---|---|---|
| Nothing | 68.4% (0.89) | 64.4% (0.51) | 322, 879 µs | 181, 430 µs |
| The visit drawn beforehand, one reading of the yardstick, HMAC looked up once (kept) | 65.7% (0.61) | 61.2% (0.27) | 77, 446 | 172, 393 |
| A time slice of 0.1 ms (kept) | 63.3% (0.47) | 58.1% (0.19) | 58, 397 | 122, 239 |
| A late step delays the next (kept) | 64.2% (0.57) | 59.6% (0.24) | 62, 399 | 122, 239 |
| That, and spinning for the last 0.2 ms before a step | 63.9% (0.49) | 58.9% (0.18) | 32, 465 | 131, 297 |
| That without the spinning, and a late read at every wake-up | 64.5% (0.61) | 58.5% (0.22) | 65, 441 | 132, 282 |

The last four rows differ by no more than chance. Spinning trims the median, but uses up the slice, so the tail grows. Delaying the next step is kept because a program that has waited does not then skip its work:
the first records after the Finished were late by 282 µs at p90 without it, and 131 with it.

The four last arms together, with 10,700 flows, scored 68.1%. Their strongest features led to four more changes, which were not measured on the quiet bed alone.

| Feature, ordinary against ours | Cause | Change |
|---|---|---|
| The Finished's gap, 0.44 against 0.60 ms | Our own work takes 0.38 ms, nearly Chromium's, and the longer of two independent times is longer than either | The gap is drawn at the rank of our own time |
| The `SETTINGS` acknowledgement, 0.14 against 0.33 ms | Probably the plan that the relay's first record starts | A plan waits up to 3 ms for a step that is due within 1 ms |
| Short gaps about 15% long: `app`'s close, 2.30 against 2.65 ms | Probably the yardstick. Its mean moved from 42 to 48 µs with a sibling's load, and a profile's is read after the browser has stopped | The quickest tenth, which stayed within 41.8 to 42.0 µs |
| One close in ten on `news` within 0.54 ms, against 1.43 | Bytes behind a lost segment carry their own, older timestamp, so the next step was already due | Such bytes count from the wake-up |

The first ranks were pooled over all decoys. A run with libcurl showed the fault: `news` takes more work than `app`, and so got all the high ranks (4.1 ms at the median, against 3.6 without ranks).

## The wait from the present load

With a short slice the client is more punctual than a browser on the same machine, so it must add that machine's waits itself.

| Option | Verdict |
|---|---|
| Keep our natural waits | They come on top of the recorded ones: the third row above |
| Store the recording machine's waits in the profile, and swap them for the present ones | Not built. The learner runs after the capture, and half a second of samples says little of a tail |
| Read the recorded waits from the hellos, measure the present ones on an ordinary thread, and add the excess | Kept. With equal loads it adds next to nothing, and needs no new field. It cannot take out the waits of a busy recording |

On the busy bed, in two runs with Chromium and one with libcurl:

| Run | Design | Client's timing (d²) | `app`'s close, p50 and p90 |
|---|---|---|---|
| First | Ordinary flows | | 3.4, 9.6 ms |
| | Ranks (still pooled) and plans that wait | 65.8% (0.73) | 1.7, 6.2 |
| | And the short slice | 65.5% (0.68) | 1.7, 4.1 |
| | And one added wait for each step | 64.0% (0.58) | 2.0, 5.3 |
| Second | Ordinary flows | | 3.2, 8.1 |
| | The short slice | 68.1% (0.85) | 1.6, 3.4 |
| | And ranks, and plans that wait | 71.1% (1.20) | 1.8, 4.8 |
| | And a wait for each 0.5 ms of a reaction, up to six (kept) | 64.5% (0.51) | 2.0, 5.4 |
| libcurl | None of these | 64.9% (0.65) | |
| | All, with pooled ranks and one wait | 69.3% (0.94) | |

So the added waits lowered the score both times, though by little more than chance, and they close only a quarter of the distance in the close's median. A browser's work itself slows down on a full machine, which nothing here follows.
Ranks and waiting plans gained nothing that this bed can show. They are kept for the Finished's lateness, whose p90 fell from 548 to 281 µs. The libcurl run was not repeated after the ranks were mended.

**The relay's end is unchanged.** It already stretches its gaps to the live decoy's reactions of the last minute ([closed-loop.md](closed-loop.md)), and two designs that followed the decoy's handshakes flow by flow had lost
([tells.md](tells.md), [signal-by-source.md](signal-by-source.md)). No third was tried.

## The whole product

Two runs of 5eaad485, one after the other on a 32-core EPYC VM, with the same recordings: 24 clients, 420 s, seed 803557, hosts 44 and 46% busy. Both passed their controls. They hold every change since the baseline, and not only these.

| | Accuracy | `app` | `feed` | `files` | `news` | `photos` | Median page |
|---|---|---|---|---|---|---|---|
| The baseline, on another day and seed | 77.2% | 74 | 87 | 74 | 80 | 71 | 3.9 s |
| Without counts | 70.4% (68.9 to 71.8) | 69 | 64 | 59 | 78 | 70 | 4.8 s |
| With counts | 68.2% (66.6 to 69.7) | 68 | 66 | 56 | 72 | 68 | 4.5 s |

The aim of 65% is missed. No run had full size, and libcurl was not run at a size that compares with its 68.0%.

**Three of the four later changes did not remove their features.** The Finished's gap is still 0.44 against 0.60 ms, the `SETTINGS` acknowledgement 0.14 against 0.30, and `app`'s close 2.6 against 3.0.
So our lateness, the plan and the yardstick were wrong guesses at the main cause. All three gaps are too long, so the recordings themselves may be slow: a recorded browser logs its keys and is captured.
That is not tested. Compare a profile's gaps with those of ordinary flows next. The early closes on `news` are no longer among the strongest features.

**Pages.** Seeds have other links and pages, so the last column does not compare with the baseline. Three pairs of labs ran side by side, with Chromium's profiles and about 70 pages each, on the busy machine.
With and without the rule for updates and the model of waits, the medians were 2.78 and 2.73 s, 3.40 and 3.74, and 3.54 and 3.77.

**The rule holds on the wire.** In two small runs, no flow to `feed` sent an update before 4.8 s or went 7.5 s without one: 633 refracted flows, 286 plain ones and 444 orphans. Of 930 ordinary flows, 6 did. The 37 active probes, which use libcurl, found no difference.

## What carries the rest

Of the d² of 0.95 in the quiet bed's 10,700 flows, the server's timing alone has 0.44, the client's timing 0.33, the server's TCP 0.30, the client's TCP 0.13 and the script 0.11. They overlap.

- **The client's short gaps**, 0.15 to 0.5 ms too long, at 56 to 59% each.
- **`photos`: the server's window** at byte 128,000 scores 64% alone. One real server in ten has not yet grown it, and ours nearly always has. The cause is not known.
- **`app`: the server's fixed order.** Its credit for a request waits behind the last answer in 21% of our flows, and 8% of ordinary ones, probably where a loss has bunched two requests.
  Letting it overtake was not built: a successor would misplace a record if the owner died just then, and the trial found no gain.
- **`news`: repetition** of lengths, at 59% alone, which counts address; and the server's first packets, 0.1 to 0.2 ms early.
