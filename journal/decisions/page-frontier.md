# The frontier for pages on the five decoys

Subject: The client and the tunnel

**Problem.** Pages a core count only within 2 times the direct median and 2 wire bytes for each useful one. The relay's benchmark had 2.1 to 2.5 times at 1.8 to 1.9, so no rate counted.
[Earlier designs](scheduler.md) had all stayed on one curve.

## Why that benchmark differs

It hardly does. The model was given its users, links and pages (seed 759957, 65 pages, a light load).

| Geometric mean, seconds | Lab, two steps | Model |
|---|---|---|
| Links with no loss | 3.06, 2.88 | 2.89 |
| Lossy links | 3.72, 3.63 | 3.69 |
| Wire | 1.96, 1.97 | 1.87 |

- **The seed.** It draws each decoy's distance once for all users. That seed puts `app` 16 ms further than the origin, and the model gives it 2.16x, against 1.96x over 400 seeds.
- **First pages.** Every user is on its first, with four decoys untried. That costs 3.5% at equal wire. A client now starts six flows to an untried decoy, not three, since the rest went to poorer decoys.

## A faster model

The pages model loads 100 pages a second on four cores, which is too few to fit 70 constants. A throwaway one kept the real demand model, scheduler and players, and the stand-in's TCP, but only counted bytes. It loaded 3,000, and agreed within 3%.
Along the curve, 1% more wire buys 1.45% of the median. All gains below are of the median at equal wire, on 4,000 to 8,000 pages, and good to about 0.5%.

| Change to the protocol, emulated | Gain |
|---|---|
| Copy short messages ahead of bulk; only those in large records | -1.4%; -0.3% |
| Copy the newest bytes first; copy up to three times | 0.4%; 0 |
| The relay announces each answer whole, the moment it is asked for | 0.7% |
| The client knows its link's true rate; its loss | 0; 0.4% |
| Forecast a lagging flow at the pace that it has shown | -1.2% |
| Acknowledgements take no room; an inner hello of 130 bytes | 0; 0.2% |
| Stagger the first `app` visits to meet the hello and the request | 0 |
| Start a `news` visit 4, 6 or 8 round trips after the first CONNECT | -6%, -5%, -3% |
| Every segment opens by itself | 3% |
| "Success" before the relay has connected, which is not allowed | 8% |
| No `news` visit has a second scene, which is not allowed | 22% |

So the protocol has next to nothing left, and none of these was built. The curve is made by the second scenes. Giving those visits to large pages would use them, but a user with few pages would then play a skewed sample.

## What was kept

About three million loads went into fitting, by an evolution strategy, with a loss that stands for the median.

| Change | Alone |
|---|---|
| A large page was taken for a download after 6 s, and got room for bytes that never came. Now after 15 s | 5%, and 8% with more patience |
| A queue's cost fades with time, since later visits can still meet it | 2% |
| Patience begins when the bytes in sight would make the page slow, not when it has been | 1.3% |
| Further objects are expected over a long span, which values second scenes early in a page | 2.3% |
| Five guesses are deleted | -0.1 to -0.3% each |

| Pages model | Before | After |
|---|---|---|
| 1,200 first pages, split routes: median, wire, flows | 1.96x, 1.87, 11.9 | 1.76x, 1.91, 12.8 |
| Their p90; p99 (direct: 4.5; 21) | 6.0 s; 10.0 s | 7.1 s; 11.5 s |
| 744 later pages, mixed routes | 2.13x, 2.08; p99 13.1 s | 1.98x, 2.16; p99 14.9 s |
| 300 pages at 4 Mbit/s, 200 ms and 2% loss | 1.06x, 2.02; p90 18.6 s, p99 45 s | 0.95x, 1.91; p90 20.3 s, p99 35 s |
| Browsers' traces that nothing was fitted to | 2.59x, 9.6 | 2.52x, 11.0 |

On mixed routes that is only 2.5% at equal wire, and on the traces' small pages it is a loss. Transfers and video are unchanged.

| Lab: the relay's benchmark, seed 759957, 65 pages a step, four cores | Median against direct | Wire | Flows a page |
|---|---|---|---|
| Before | 2.37, 2.13, 2.16, 2.30 | 1.96, 1.97, 2.08, 1.90 | 12.5 to 13.0 |
| After, first run | 2.29, 2.88, 1.96 | 2.80, 2.79, 2.38 | 17.2, 22.0, 14.6 |
| After, second run | 2.00, 2.03 | 2.08, 2.08 | 14.7 |

**So the lab has not confirmed the gain at equal wire.** The second run is 10% quicker for 5% more wire and two more flows. In the first, small pages stalled for up to 10 s and one load did not end.
Its likely cause is a starved machine, on which the old client had collapsed too at 7 pages a second, but that was not traced. Only a run at full size can tell.

`./run bench pages` on mixed routes (seed 85577, 16 users, 128 pages) gave 1.92x at 2.33, and p99 1.18x. With a relay killed, 1 page of 96 failed, so p99 is infinite at that size.

**The cost is the large pages'.** They wait for second scenes. Hurrying all pages that would take over 7 s restored p99, and gave up 2.5 to 8% of the median.

| Tried and dropped | Why |
|---|---|
| Count waves, with guesses and patience for each | 0.5%, and it fits only the lab's two waves |
| Guess other hosts' answers from the first one's | The fit took it to zero |
| Expect objects only once a second host is named | -4%: `app` visits carry the document and small pages more cheaply than a `news` visit |
| A higher price on each flow, for the relay's sake | 2 fewer `app` visits cost 6%, and `photos` and `files` took their place |

**Wrong guess:** that the first fits' 11% came from their new guesses. Written properly, they gained nothing. The fit had shrunk a constant that downloads share, and so had mended the mistake about large pages.

## Faults that the new constants uncovered

- With only dear decoys, a slow page ordered nothing, since a byte left for later was priced as on `news`. That price is now the cheapest decoy's.
- Each refused flow doubled the pause between flows. A dozen to one decoy that had lost its route stopped all others for 3 s. Only two count now, while another decoy is served. Counting two or three always gave a refusing station 29 flows where 25 are allowed.
- A decoy that lost seven races in ten was still chosen, as if it won seven.

## Light sites

On the [surveyed bed](surveyed-bed.md), four sites of 2 to 40 KB were of one kind, and the nearest ousted the one with room upward. Light visits now have four more kinds. The bounds were set without the two held-out sites.
Several members of each kind were not built. A client also pauses between listening visits that are brief, as it does between heavy ones.

| Model, ten sites | Before | After | Target |
|---|---|---|---|
| Pages: median; wire | Wire 2.3 | 2.13x; 1.55, with 41 flows | 1.7x; 2.0 |
| Chat, MB an hour | 111 | 39 | 30 |
| Idling, MB an hour | 80 | 34 by the kinds alone, and 8.8 with the pause | 10 |
| Sending 1 MB | 414 MB | 24 s; 10 MB | 20 s; 25 MB |

"Before" is from `refractctl decoy cost`. With the pause 93% of pushes come within 2 s, where all did. A chat still listens without a pause for 3 s after each line, at seven visits a line.

In the lab (seed 60317, 2 to 8 users, once): pages 2.20x at 1.60, a chat 51 MB an hour, idling 10.7, and uploads of 0.31 Mbit/s at 11.8 wire bytes for each.
