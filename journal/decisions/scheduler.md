# The scheduler: wait against cover

Subject: The client and the tunnel

**Problem.** A visit's sizes and gaps are fixed, so speed can only come from which visits start when. A page is about six
round trips and then 2.4 MB, over in three seconds. The visits that can carry it are 0.7 and 1.3 MB on average, with heavy tails, and
a third or more of their bytes come after a pause of up to five seconds. The only visit with frequent room upward costs 170 KB and
lasts 3.7 s. The targets were a median load within 2x direct and at most 2 wire bytes per useful byte.

**Method.** The lab is too slow and too noisy to tune on. So the real client runs in virtual time against the stand-in of
`src/rehearsal/world.cpp`, with learned profiles and the lab's laws for links and pages (`bench/pages_model`, `bench/model.py`). Figures
marked *model* come from there; docs/use/client.md has the lab's. On the same 96 pages the model gave 2.35 s at 2.08 wire bytes and the lab
2.61 s at 2.08; direct loads took 1.24 s and 1.65 s. So the model is trusted for bytes and for differences, not for the ratio to direct.

"Bursts, strata and early data" describes the present design. The sections before it led to `2087eac`.

## Two schedulers

| Model, first round | Median load | Wire per useful byte |
|---|---|---|
| `level`, thrift 0.8; 3 | 3.3 s; 3.8 s | 3.04; 2.65 |
| `forecast`, thrift 0.8; 1.6 | 2.8 s; 3.7 s | 2.53; 2.09 |

`level` tops up the coming second's room. `forecast` plays every open visit forward, queues the expected demand against it, and
prices one more visit in seconds saved per megabyte. It wins on both axes because it sees the later scenes of visits that are
already paid for. `level` stayed as an option until [it was deleted](needs.md).

## Wire bytes in browsing

The first round used an earlier driver, with 320 to 576 pages a point, good to about 3%.

| Attempt | Result (model) |
|---|---|
| First version: judge each card in the hand by itself | 2.3 s, 4.02. A poor last card blocked its decoy for good, uploads starved, and the classifier saw the sizes shift. |
| Judge a decoy by sample visits that are never played; then pick the best card | No blocking and no bias. 2.4 s, 3.66 at low thrift; 3.7 s, 2.33 at high. |
| Charge bytes still queued at the horizon their future cost, and stop guessing once streams close | 3.2 s, 2.51; p99 fell from 39 s to 10 s. |
| More patience with large pages | From 2.7 s, 2.92 to 2.7 s, 2.60. Tripling it again gained 3% and doubled p99. |
| Two runs of an evolution strategy over all the constants | About 4% and 2% less wire at equal wait. |

All variants lie on curves on which 10% less wire costs about 18% more wait. The second round, with 1,200 pages a point and good to
about 1%, compares them at equal wait.

| Attempt, from 2.50 s at 2.43 | Wire at equal wait | |
|---|---|---|
| The rota no longer forces a 550 KB upload visit on every thirtieth flow | -5% | Kept |
| Judge a decoy half by its samples and half by its best card, priced by that card's own bytes | -4% | Kept |
| Judge it by the best card alone | -2%, and p99 40% longer | |
| The same at a price between the card's and the mean | +2%, and p99 doubled | |
| A screening design over 23 constants, 32 runs a step | -1% | Kept, rounded |
| Expect exchanges from a page's start and not only after writes; patience by the square of the size | Under 1% each | |
| Hands of at least 3; of 8 | -1%; -4% | Rejected: the cards left unplayed are what a censor would miss |
| Send a new stream's first bytes before the relay's proof | -3% | Rejected: if the relay has died, the stream could not move without perhaps being sent twice |

With a higher thrift that makes 2.93 s at 1.98. What is left hardly depends on the page: of 1.9 MB of waste, most is nine visits that
buy round trips and last longer than the page does.

The card's sway could shift what is played, by leaving one large card unplayed. Over 60 users of 30 pages it does not: against 40,000
plain draws, the Kolmogorov-Smirnov distances of the played visits' sizes were 0.018, 0.016 and 0.005 for `news`, `files` and `app` (p > 0.2).

The lab still had 2.04. The third round has new profiles, from 900 visits, and 720 pages a point.

| Attempt (model) | Median | p90 | Wire | |
|---|---|---|---|---|
| Before | 2.62 s | 5.6 s | 2.14 | |
| Thrift 0.85; 1 | 2.88 s; 3.06 s | 6.0 s; 6.2 s | 2.07; 1.99 | |
| Do not take a page's large object for a download | 2.64 s | 5.7 s | 2.10 | Kept |
| That, and patience from 0.6 MB of a page on, not 1.4 | 2.77 s | 6.7 s | 2.05 | Kept |
| The like, with bytes left at the horizon priced lower; higher | 2.78 s; 2.53 s | 6.8 s; 5.6 s | 2.00; 2.12 | Along the same curve |
| New streams in early frames for 0.5 s after any word of the relay's | 2.62 s | 5.5 s | 2.14 | No gain |

So the gain at equal median is about 3%, and large pages pay for it. The lab then gave 1.85 and 1.95, on two seeds. Not all of that step is the scheduler's: the machine was
faster, and the benchmark had changed (see the last section).

**Wrong guesses.** That the choice of card would matter most, and then that it did not matter at all: it counts once a large card may wait
for a large page. That a backlog needs frequent acknowledgements. That a thrifty client is merely slower: it left a video's 375 KB segments to
trickle through small visits, and stalled. A user who has waited half of the last eight seconds gets a quicker pace, which was not enough (see Video).

## Mixed routes

One decoy in five is out of reach. A client without `app` buys round trips with `photos`, at three times the price; one with neither has
about 1 KB of upward room a visit.

| Attempt | Result (model) |
|---|---|
| The pure price rule | 3.3 s at 2.98, and 11 of 960 pages failed: no visit was ever worth its bytes. A 200 KB upload over `files` and `feed` did not end in 300 s. |
| Any backlog gets up to 16 KB/s of the cheapest room, at any price | 1 of 960 failed. That upload takes 48 s, and the lab gives 4.3 KB/s. |
| The changes for browsing above | 3.4 s at 2.49 |
| Ask whether a visit loads the other direction, not whether it is large; rest a decoy that never worked four times as long each time | A client without `app` stays at 4.4 s and 3.8. The model does not count the bytes of plain visits, so only the lab shows the rests. |

The target for wire bytes is still missed there. Clients with `app` are at 2.0 in the model, and those without it at over 4.

| Attempt, 200 pages at clients without `app` (model) | Median | Wire |
|---|---|---|
| Before | 3.79 s | 4.15 |
| Allow 200 useful flows, not 96, since idle listening flows count toward that | 3.79 s | 4.15: the limit never binds |
| New streams in early frames for 0.5 s after any word of the relay's | 3.79 s | 4.15 |
| Price a flow at 5 KB, not 25, which favours many `feed` visits | 3.99 s | 3.97 |
| Value exchanges half as much | 4.21 s | 4.01 |
| Cap the expected wait for an exchange at 0.6 s, not 1.5 | 3.83 s | 4.18 |

None is kept. Such a client buys each round trip with a visit of about half a megabyte. The cure is another decoy like `app` in the bundle.

The median misses there too, so these aim at it, on 600 pages of 120 users, 29 of them without `app`. Direct loads took 1.36 s.

| Attempt (model) | Median | Wire | Without `app` |
|---|---|---|---|
| Before | 3.54 s | 2.49 | 4.41 s at 4.28 |
| Half the thrift for clients without `app`; a quarter | 3.36 s; 3.14 s | 2.63; 2.80 | 3.63 s at 4.91; 3.21 s at 5.66 |
| Twice the thrift for them | 3.80 s | 2.39 | 5.60 s at 3.86 |
| Value exchanges 1.6 times as much | 3.56 s | 2.51 | 4.32 s at 4.38 |
| A second chance of a route to `app` and to `feed`, as twins of theirs in the bundle would give | 3.26 s | 2.06 | 5 users are left |

None is kept. Thrift moves along the same curve, at the cost of those who already pay most. Only the last gains on both, and the standard lab has five decoys.

The simulator found the extreme case, once in 8,910 runs. The only decoy that worked had no room upward at all, and the others had failed during a tap's
outage and rested for a minute. The client played 10,000 useless visits, and its streams were reset. Now every rest ends when a tunnel has had bytes
to send and no room for 8 s. The useless visits are still played meanwhile.

The second rule of the first table brought a bug. Flows that crowd the link fall behind, late flows leave the forecast, and more start in their place: a client
with `photos` alone held 270 flows on a 17 Mbit/s link. Open flows are now bounded by five seconds of the link, late ones included.

## Uploads

The kernel takes about 90 KB of a visit's first upload before the relay's proof can arrive, and those bytes must be real HTTP: 18% of
an average upload visit. Holding them back would be a tell. But a body is random to the decoy, and the relay already opens those records, so
sealed frames now ride there.

| 10 MB on links with no loss (model) | Of the direct rate | Wire |
|---|---|---|
| Before | 64% | 1.80 |
| Frames in bodies before the proof | 76% | 1.54 |
| No forced download visits | 77% | 1.43 |
| More patience, which keeps `app` out | 76% | 1.36 |
| 50 MB in place of 10 | 93% | 1.17 |

The rest is the 1.5 MB that any new stream costs, since it may be a page.

The lab did not bear the last steps out: it gave 48% at 1.47. The wrong guess was that real senders recover badly from loss. A trace showed the client's backlog
never above 1 MB, which is the origin's HTTP/2 window, so the scheduler ordered room for a tenth of the upload at a time. The model now has that window, and gives the lab's figures.

| 10 MB at 36 or 48 users with no loss (model) | Of the direct rate | Wire | |
|---|---|---|---|
| Before | 48% | 1.42 | |
| Half the patience | 55% | 1.53 | |
| A tenth of the urgency, which keeps `app` out | 45% | 1.36 | |
| Take 30 KB for an upload, not 200 | 47% | 1.42 | |
| Expect the latest writes again over the next 3 s; twice over | 63%; 66% | 1.50; 1.80 | |
| Add the last 0.7 s of writes to the backlog | 63% | 1.44 | Kept |
| Add them 1.5 times; twice, each with more patience | 66%; 68% | 1.47; 1.54 | |
| The first of those, but no more than has lately been sent | 65% | 1.48 | |

| Lab, 8 users on 3 cores, timed alternately | Median Mbit/s on the 4 links with no loss (direct: 11.5) | On the lossy 4 | Wire |
|---|---|---|---|
| Before | 5.70, 5.61, 5.91 | 4.45, 4.15, 3.68 | 1.51, 1.46, 1.46 |
| Kept | 7.66, 7.57, 7.49 | 5.69, 6.16, 5.60 | 1.52, 1.50, 1.53 |
| The same with more patience | 6.33, 6.69, 6.62 | 5.74, 5.50, 5.24 | 1.49, 1.58, 1.58 |
| 1.5 times, in earlier rounds | 7.19, 6.82 | 5.86, 6.98 | 1.58, 1.66 |
| Twice | 7.26, 7.73 | 6.65, 7.28 | 1.69, 1.83 |
| Three times | 4.81, 7.61 | 4.40, 6.57 | 2.73, 2.00 |

That is 66%, and both targets are still missed. They pull against each other: more visits fill the link, and those still open at the end are padding.

## Downloads

The model promised 77% of the direct rate and the lab gave 55%. The stand-in had no HyStart, and twice the relay's real buffer. With both
put right it gave 55% too: the client saw only the 4 MB that the relay had buffered, and paced itself by that.

| 50 MB on links with no loss (model) | Of the direct rate | Wire |
|---|---|---|
| Before | 55% | 1.17 |
| Take the link for twice as fast | 58% | 1.17 |
| Take any long backlog for twice as long | 71% | 1.26, and 4% more in browsing |
| Add twice the recent announcements to it | 83% | 1.39 |
| Add them once, and only after 1.3 s of waiting | 71% | 1.28 |

The last is kept. In the lab it took links with no loss from 55% at 1.26 to 66% at 1.46, on another seed: nearer on rate, and a new miss on wire.

## Video

| 80 videos (model) | Stalls | Wire |
|---|---|---|
| Thrift 0.5 | 0 | 2.27 |
| Thrift 0.7, the default | 0 | 1.99 |
| Thrift 0.85 | 7 | 1.89 |

The lab had no stall at the earlier default of 0.55, and 5 in 12 videos at 0.7. So the default is at the edge, and was chosen on the model's word.
So a video now has a pace of its own. The client knows one by large answers that are each taken whole before the next request, with no new stream.

| 60 videos (model) | Stalls | Least buffer, p10 | Wire |
|---|---|---|---|
| Before | 1 | 2.2 s | 2.12 |
| Thrift 0.4 for a video | 0 | 2.5 s | 2.40 |
| Thrift 0.25 | 0 | 2.8 s | 2.71 |
| Thrift 0.4, and room ordered ahead for the next segment | 0 | 2.8 s | 3.27 |

It is 0.3, since the lab stalls sooner than the model. No page of 360 was taken for a video. On mixed routes 2 of the model's 60 users still stall.

## Pushes

A `feed` visit is silent for up to 2 s, and its records of 100 to 600 bytes often take only part of a push.

| 600 pushes (model) | Later than 2 s | Latest | Idle, median; p90 |
|---|---|---|---|
| One listening visit | 4.2% | 3.6 s | 6.6; 7.5 kbit/s |
| The rest of a push gets a visit of its own (kept) | 2.5% | 2.6 s | 6.6; 7.5 |
| Listening visits overlap by 7 s | 0.5% | 2.2 s | 9.6; 11.4 |
| No silence over 1.65 s | None | 1.7 s | 16.4; 20.8 |

No variant meets both targets for all users. The cheapest is kept, since most users are idle most of the time.

## Idle with no `feed`

The one other steady visit is `app`'s, at 450 kbit/s. A client with neither turned out to spend ten times that.

| 120 pushes (model) | Idle, median | Push, median; p99 |
|---|---|---|
| With `app`, as it is | 444 kbit/s | 0.2 s; 1.4 s |
| ... with no overlap between visits | 360 | 0.2 s; 0.8 s, and one push over 2 s |
| ... with pauses that aim at 100 kbit/s | 115 | 3.4 s; 15 s |
| ... with every pause 15 s | 78 | 9 s; 15 s |
| With neither, and no pauses | 4,842 | 0.7 s; 3.3 s |
| ... with pauses that aim at 640 kbit/s (kept) | 733 | 3.4 s; 15 s |
| With `app`: wait for 1.2 s of silence before the next visit (kept) | 267 | 0.3 s; 1.6 s, and none of 240 over 2 s |
| ... for 1.5 s | 254 | 0.2 s; 1.8 s |
| With neither: that wait in place of the budget | 1,943 | 1.3 s; 4.3 s |
| ... and poll the decoy with the smallest visits, not the steadiest for its bytes | 1,976 | 0.9 s; 3.9 s |
| ... that decoy within the budget, where the old choice gave 682 and 3.9 s | 685 | 3.2 s; 14 s |

No variant comes near 10 kbit/s, and none can: that is 2.5 KB in two seconds, and a handshake alone takes 5. So the budget is set where it leaves `app` alone and those users
keep their pushes. A twin of `feed` on a route of its own left 1 of 120 users without one, not 21.

## Memory and processor time

Of 54 MB, 31 were parsed profiles, and 3.6 were libipsec-mb, which a client does not need. Without it a client peaks at 47.5 MB with
profiles of that size made by tripling smaller ones, and at 50.5 MB in the benchmark. Packed scenes would save 17 MB more by the sizes of the stored form, but every draw on a relay would have to unpack them, so they were not built.

With profiles of 3,000 visits, 33 MB are profiles and 11 MB are pages of programs and libraries.

| Peak in MB, each on top of the last | First start | Later starts | After a 50 MB download |
|---|---|---|---|
| Before | 48.6 | 50.6 to 50.9 | 49.4, 49.9 |
| Read stored profiles one at a time, largest first | 48.6 | 49.6 | |
| Give large blocks back to the system, which glibc stops doing after the first | 48.0 to 48.4 | 48.2 to 48.7 | 48.5, 50.4 |
| Bit-fields: 12 bytes a beat, not 14, and 20 a part, not 24 | 45.0 to 45.4 | 45.5 to 45.7 | 45.3 to 45.9 |

All three are kept. The second alone did nothing for the peak.

In a download, 45% of the client's time was the kernel's, half of that being woken for each packet, and 13% handshakes. The first cannot change, since how a
program reads shows in its acknowledgements. Asking every flow for its timer after each packet took about 7%, and is gone. The figure went from 12.5% of a core to 8.7% and 10.6% in two runs on shared cores.
On a faster machine it is 4.2%.

## The benchmark at standard size

Four labs of 48 clients on 12 cores collapsed, with half of the loads failing. Each part now gets cores of its own, and waits until they are free.

Two changes ease the load, so earlier figures do not compare exactly. Browsing users start over one mean reading time, 32 s: they had all started
within 5 s, which made a fifth of the pages a flash crowd. And the flash crowd has 24 users, as in the only earlier run that finished, not 48.

## Bursts, strata and early data

**Problem.** On pages that it was not tuned to, and mixed routes, `2087eac` took 2.7 times as long as a direct load. Its forecast relied on streams closing at a page's end, which a browser's do not, and
took any write for a page: a chat cost 270 MB an hour. scp's 2 MB window kept it under the backlog that marked a download.

The model has 960 pages a figure, on seeds that nothing was fitted to, and is good to about 2%. Each cell is the median against direct, and wire bytes per useful byte.

| Design (model) | Mixed routes | Symmetric | Nearest of four of each kind | p90, mixed |
|---|---|---|---|---|
| Hands, and the old forecast (`24fc168`) | 2.53x, 2.35 | 2.16x, 1.92 | 2.02x, 1.91 | 7.7 s |
| 1. Strata, and a forecast by bursts | 2.35x, 2.39 | 2.05x, 2.01 | 1.85x, 2.03 | 6.4 s |
| 2. That, with early data | 2.18x, 2.36 | 1.89x, 2.02 | 1.73x, 2.04 | 5.8 s |
| 3. That, with a surcharge on light visits (kept) | 2.13x, 2.35 | | 1.72x, 2.03 | 6.4 s |

The third column is a fourth design, [choosing decoys](working-set.md). The surcharge took a page from 12.3 flows to 10.5. Twice as much gave 10 flows for 5% more wire, and six times as much 8.9 flows at 1.98x and 2.37.
As a flat price on each flow it throttled stations whose visits are all small, so it is now a multiple of a visit's first 170 KB, and only for pages.

In the lab (seed 9141, 240 pages) that gave 1.63x at 2.02 on symmetric routes, 1.69x at 2.54 on mixed ones, 1.65x at 2.05 with a catalogue of 50 and 1.91x at 2.04 with GET-only decoys.
The number of pages a core counts only within 2 wire bytes, so pages were then made 40% more patient, which the model puts at 12% more wait for 5% less wire. `--thrift 0.5` gives the earlier point for pages.
docs/use/client.md has the lab's figures for the present default. Timed in turn with the release, that was [hardly quicker](../runs/first-version.md) at the median.

**Fitting.** The guesses are named constants, about 60 of them. An evolution strategy moved them: each simulated user ran twice, with all constants 25% up or down at random and then the opposite. The loss was the logarithm of
each page's time, a little of the time itself so that large pages are not given up, and 0.3 for each megabyte. The users loaded the lab's pages with connections closed or kept open, or replayed Chromium's and Firefox's traces
of three sites that Debian ships. Three other sites are kept for testing. The first round took the hand-set constants from 2.16x at 2.45 to 1.75x at 2.59, mostly along the curve. The third, of 80,000 pages, gained nothing, and was dropped.

| How much choice of visit (model, nearest decoys) | Users' first 5 pages | Their first 20 | Largest Kolmogorov-Smirnov distance at 20 |
|---|---|---|---|
| None | 1.72x, 2.03 | | |
| Debts of 1 in 24, and a decoy judged half by its best card (`3fe67ed`) | 1.75x, 2.01 | 1.70x, 1.97 | `news` 0.044 |
| That, with 3 or 4 debts free from the start | 1.68x, 1.85 | 1.69x, 1.96 | `files` 0.43 |
| Debts of 1 in 24, and a decoy judged by all its strata (kept) | | | 0.025 over all five |

**Wrong guess:** that strata would save much. The 8% that free debts seemed to save was a loan, gone by the twentieth page, and it skimmed the decoy that is least used. Within an honest bound the choice is worth about 1%.
What strata do give is a bound that can be stated, and a fair sample to judge a decoy by.

**Why the targets are still missed.** On mixed routes one user in five has no `app`, and pays 3.5 wire bytes or more, since each round trip then costs a visit of half a megabyte. With every kind at hand, a page still needs about five `app`
visits at once for its handshakes and requests, which last beyond it, and a third of `news`'s bytes come in a second scene, seconds later. Less thrift only moves along the curve.

Real sites' pages in the traces are small, 35 KB at the median, and mostly on open connections. They take 1.3 s against 0.5 s, at 10 wire bytes for each useful one: the lightest quick visit is several times such a page.

| Chat of a line every 5 s (model) | MB an hour | Answered within 2 s |
|---|---|---|
| Start a light visit when the next 4 s have a gap | 37 to 40 | 90 to 93% |
| Hold the next visit until its first room falls into a gap (kept) | 19 to 22 | 88 to 92% |
| That, counting only records with room for 200 bytes | 29 to 34 | 96 to 97% |

The first came too late: a `feed` visit first speaks after 2 to 10 s, so three lines in ten bought an `app` visit.

| 20 MB within a window of 2 MB (model) | Of the direct rate | Wire |
|---|---|---|
| Expect half of the latest bytes again (kept) | 49% | 1.43 |
| Expect 1.3 times as many; 2.5 times | 60%; 63% | 1.69; 2.07 |
| More room for the window's updates; take it for a transfer at half the size | 49% | 1.45 |

Room takes a third of a second to arrive, and only one window is ever in sight, so what is ordered ahead is padding when the transfer ends. No setting meets both targets.

## Where the time goes, and four more designs

**Problem.** The five decoys still took 2.14 times as long as a direct load, at 2.02 wire bytes (seed 9142, mixed routes). The same users in the model show that the lab adds a quarter of a second
to proxied and direct loads alike, and nothing else. So the wait is the scheduler's, and none of it is the relay's.

| Median seconds | Document | First wave | Second wave | Page |
|---|---|---|---|---|
| Lab | 0.76 | 1.39 | 1.32 | 3.68 |
| Model | 0.62 | 1.27 | 1.27 | 3.42 |
| Lab, direct | 0.43 | 0.75 | 0.50 | 1.72 |
| Model, direct | 0.31 | 0.63 | 0.45 | 1.46 |

A wave waits about 0.7 s for visits that are started once its size is known: three round trips to open, and five of slow start. Waste is 1.3 to 1.5 MB for any page up to 1.3 MB, and 3.6 MB for the largest tenth.
Along the curve, 5% less wire costs 12% more wait, so designs are compared by their median at equal wire. The model had 1,600 pages a figure on mixed routes, and is good to about 2%.

| Design (model) | Median at equal wire | |
|---|---|---|
| 1. Count a page's waves, with guesses of their own for each, and stop the guesses' clock while requests cannot leave | -1% for each half | Dropped |
| 2. Choose freely among 12 visits, after playing and discarding until the deck has reached its steady state | No fair gain: see below | Dropped |
| 3. Start a visit only if it would not save more 80 ms later | None | Dropped |
| 4. Take what has just been announced for the start of more | -3% | Kept |
| ... and count a second for less once a page has taken 3 s, or is large | -4% | Kept |
| All that is kept, with the constants fitted again | -8%; on split routes -10% | |

**Wrong guess:** that knowing which wave is the last would pay. Even when the model told the client, it lost. A `news` visit brings its room in a burst of a third of a second, and room that is ordered for the next wave
mostly falls into the gap before it.

Free choice looked best of all: 7% less wait and 12% less wire in users' first five pages, at a Kolmogorov-Smirnov distance of 0.2. That is the loan again. With the deck first brought to its steady state, it gave 5% less wait at
equal wire, and `app` and `files` still leaned by 0.11 and 0.19. With fair judging on top, nothing was left.

The fourth design moves wait from the median to pages that are slow anyway: p90 goes from 7.1 to 7.3 s. A user who never pauses would have been served as one endless page, which showed as slower recovery from crashes.
So a burst now ends at its seventeenth stream, or at one that opens after 10 s.

The lab then gave 1.92x at 2.01 on the same seed. With a catalogue the model gains 9% at equal wire. On the real browsers' traces that nothing was fitted to it gains nothing: they are 7% quicker for 4% more wire.

Shrinking the inner hello from 517 bytes to 130, as a dictionary could, would gain another 4% in the model. It was not built: most of a browser's hello is key shares, which do not shrink.

**What is left** on mixed routes is the users without `app`. They are 18 in 100 and cost 8 MB a page, where the others cost 4.3. Those who lack `photos` too send 1.7 KB a second, and cost 13 MB.

**scp.** A trace in the lab showed 2.5 s of login, then 3.3 s for the first 2 MB, and then the other 18 MB in 5.3 s. sftp opens its window as its answers arrive, and each doubling waited for a page's thrifty visits.
Taking whatever follows a long login for a transfer brought scp from 45% of the direct rate to 52%, and left git at 64% (one run each, two users).

## Toward 1.7 times direct

**The target is missed.** With the five decoys, nothing that was tried leaves the curve. The constants for pages are unchanged.

**Method.** The model was forked at the start of each page, so that every option met the same page, link and coming visits. The differences below are of 300 to 450 pages, and good to about 2%. *Wait* is a smoothed median.

| Option alone | Routes | Wait | Wire | Flows a page |
|---|---|---|---|---|
| Patience 0.8, not 1.1: the curve itself | Mixed; split | -7%; -6.5% | +5%; +4.5% | +1.1; +0.6 |
| Expect each request to be answered as the page's earlier ones were | Mixed | -5% | +3.5% | +0.3 |
| Order five times as much for the next wave before this one ends | Mixed | -5.5% | +5% | +0.4 |
| Count the last few KB of a backlog for more | Mixed | -2% | +2% | +0.6 |
| Choose the decoy by profit, not by profit for its price | Mixed | +1% | +1% | -0.9 |
| 1.6 times the patience for users without `app` | Mixed | +3% | -4% | -0.2 |
| Haste for small pages, patience for large ones | Split | -8%, and p99 +24% | +6% | +1.8 |
| Haste for 3 s, and then great patience | Split | -11% | +6% | +1.4 |
| Haste, and a long queue counts for little more than a short one | Split | -7% | +4% | +1.0 |
| Patience 0.8, and half the guesses; and light visits dearer | Split | +2%; 0 | +1%; +1.5% | +0.3; -0.4 |
| A run's first page may start three flows to an untried decoy, not one (kept; 120 pages) | Split | 0 | -1% | -0.8 |

Then 76 constants, new ones among them, were fitted on 33,000 loads. The table has 1,000 pages a cell, on other seeds: median against direct, wire, and flows a page.

| | Mixed | Split |
|---|---|---|
| Before | 2.78x, 2.32, 14.8 | 2.31x, 1.80, 11.1 |
| Frames in the first cookie | 2.74x, 2.23, 15.8 | 2.34x, 1.81, 11.1 |
| That, fitted anew | 2.69x, 2.18, 15.2 | 2.18x, 1.86, 11.1 |

The fit was dropped. Rounded and hastened, it gave 2.98 s at 1.96 on split routes, where the old constants with less patience gave 2.96 s at 1.95. On mixed routes it makes the users without `app` wait longer.

One small lab run (seed 81733, mixed routes, 20 users, 120 pages, 5 cores) gave 1.96x at 2.19 wire bytes and 10.9 flows, with p99 at 0.79x.

**Cause.** A page of 2.4 MB takes five visits to `news` and six to `app`. A `news` visit brings 30 KB in its first five round trips and its bulk after eight. About a third of its bytes come in a second scene, mostly after the page.
A wave's size is not known until its requests are answered, so room that is ordered sooner is wasted as often as it helps. Less patience would put the relay's benchmark under 2x, but its wire is 1.9 to 2.0 already.

**Kinds.** Hosts of one burst have a kind of their own, so that a nearer site of pages does not oust them. It goes by a visit's whole duration, so a host whose visitors keep their connections open is missed.
No real one has been measured. A kind for hosts of a few calls was built and dropped: sites near its bounds fell on both sides, which lengthened the search, and on a made-up site a trial had gained 3% for 8 more flows a page.

**Batches.** 30 files of 150 KB, one after another on one stream, were served as a video: each waited 0.9 s for its room. Room is now ordered ahead once three have followed each other with no pause.
In the lab that took 32 s to 12.2 and 9.7 s (direct: 4.1), for 24 MB where an earlier run had spent 11 to 12.
