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

**No valid run has been made.** All three below had four clients on three shared cores, which were 94 to 100% busy, and that slowed the real browsers. They used `--quick --clients 4`.

| Run | Flows | Score |
|---|---|---|
| `--surveyed --seconds 200 --seed 5` | 634 | 94.6% by `lab.classifier.budget`, and 91.3% by the script alone. The promise's models told all of 68 test flows |
| The same with `--counts 20000`, later | 558 | 88.5%, and 84.6% by the script alone |
| `--bursts --seconds 100 --seed 6` | 438 | 66.2% (57.9 to 73.6) on 136 test flows |

**A survey's visits are told from readers' nearly always,** with [counts](counts.md) or without. The two runs are not paired, and some sites had too few flows to be scored, so their difference is no measure of the counts.
These differences do not come from the load:

- A survey reads one page on a connection, and mostly leaves within 5 s. A reader goes on to others.
- Our first request always has a cookie's room for the offer. To `gallery` our clients sent 967 bytes at the median, and readers, who mostly had no cookie, 586.

So a survey should read several pages on a connection, and pause between them. That is not built. It belongs to [bug 9](../bugs/open/0009-profiles-can-be-searched.md).

The run with bursts shows only that the test works. An earlier trial by a model, on eight cores, found that bursts change little: the product scored 69.6% against them, and 69.2% against visits that start each by itself.
With one client among the test flows, pooling 10 or more of its flows scored 50%, though it scores 100% in [a larger run](chromium-bed.md#the-baseline). A censor who sees only when flows start knew every user in the first and the last run.
