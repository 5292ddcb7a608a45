# Second tests for the classifier

Subject: The classifier

## The problem

P5 is judged on sites and visitors that the lab made up, with profiles that were recorded from those same visitors. An operator's station has real sites and a survey's profiles. Real connections also start in bursts, and a censor can pool one user's flows.
The first test stays as it is, and these stand beside it.

## What was built

| Test | How | Not chosen |
|---|---|---|
| `--surveyed` | Real Chromium opens one to three of a site's pages, by Zipf's law over all of them, and stays 1 to 6 s on each. Three in ten come by the front page, and a quarter have a cache | The survey's own way of browsing, which would judge the survey by itself |
| `--bursts` | The usual visits start 3 to 12 at a time, in three waves, at the usual mean rate. The profiles are recorded that way too, but for `--quick` | |
| Pooled flows | Every run judges 2 to 100 of a client's flows by their mean suspicion, where it judged only 20 | |

How readers behave, and the bursts' shape, are assumed. No real visitor was observed.

## What they show

The first three runs were not valid. They had four clients on three shared cores, which were 94 to 100% busy, and that slowed the real browsers. They used `--quick --clients 4`.

| Run | Flows | Score |
|---|---|---|
| `--surveyed --seconds 200 --seed 5` | 634 | 94.6% by `lab.classifier.budget`, and 91.3% by the script alone. The promise's models told all of 68 test flows |
| The same with `--counts 20000`, later | 558 | 88.5%, and 84.6% by the script alone |
| `--bursts --seconds 100 --seed 6` | 438 | 66.2% (57.9 to 73.6) on 136 test flows |

**A survey's visits are told from readers' nearly always,** with [counts](counts.md) or without. The two runs are not paired, and some sites had too few flows to be scored, so their difference is no measure of the counts.
These differences do not come from the load:

- A survey reads one page on a connection, and mostly leaves within 5 s. A reader goes on to others.
- Our first request always has a cookie's room for the offer. To `gallery` our clients sent 967 bytes at the median, and readers, who mostly had no cookie, 586.

That belongs to [bug 9](../bugs/open/0009-profiles-can-be-searched.md).

The run with bursts shows only that the test works. An earlier trial by a model, on eight cores, found that bursts change little: the product scored 69.6% against them, and 69.2% against visits that start each by itself.
With one client among the test flows, pooling 10 or more of its flows scored 50%, though it scores 100% in [a larger run](chromium-bed.md#the-baseline). A censor who sees only when flows start knew every user in the first and the last run.

## Later runs

| Run | Bed | Score | 2, 10 and 50 of a user's flows |
|---|---|---|---|
| `--bursts --clients 6 --seconds 300 --seed 4108` | Valid: five cores, 52% busy. Its profiles were recorded without bursts | 73.7% (69.0 to 77.9), 372 test flows | 82, 89, 100% |
| `--quick --surveyed --clients 5 --seconds 210 --seed 918274` | **Not valid:** 9% of frames were late, on 22 cores of an EPYC beside another run's scoring | 92.9% (89.4 to 95.2), 308 test flows | 99, 100, 100% |
| `--quick --surveyed --clients 4 --seconds 240 --seed 4107` | **Not valid:** five cores, 99% busy | 96.1% by `budget`, 1,200 flows | |

By `compare` the bursts scored 77.6%, where a calm run of about that size had 76.1%. One client in it had no tapped way to a decoy for uploads, and made half of the flows, so `news` had 30 for each recording.

**Reading several pages would not mend the survey.** Lengths alone tell its visits, whatever the load. In the last run:

| Features | Score |
|---|---|
| The script | 92.4% |
| A search of the public profile; repetition | 92.2%; 89.5% |
| The flow's duration | 85.4% |
| The first four of the client's records | 78.4% |
| The counts of records | 74.1% |
| All, against only those readers' connections that held one page (488 flows) | 87.5% |

The first cause is the sample: a site had about 85 recordings, no pool and no counts, and up to 90 flows for each. The second is the cookie, which the survey's browser always has and a new reader lacks: 678 bytes against 467 on `gallery`.
Only the third is the number of pages. So the survey was left as it is. Its assumptions and the readers' are both ours, and to copy one into the other would judge the survey by itself. Recordings of a consenting site's real visitors would end the last two.

## `--most-busy` and `--spacing`

`--bursts --clients 6 --seconds 375 --seed 4113` with three `--turn`s and Chromium, 45% busy. An arm has about 1,100 flows, good to 2.6 points, and few pages.

| Setting | Score | Median page |
|---|---|---|
| The defaults (kept) | 72.4% | 4.2 s |
| `--most-busy 0.3` | 73.7% | 5.0 s |
| `--spacing 100` | 73.4% | 3.7 s |

Neither hides anything among visitors who start in bursts. Those queue on the uplink more than our flows do: on `app` the spread of the client's `clock_lag` was 11.9 ms against our 1.9.
Among visitors who start each connection alone, [`--most-busy`](busy-link.md) had gained 3 points and [`--spacing`](signal-by-source.md#schedule) 2, for pages that were 7 to 30% slower. So both defaults stay.
