# Steering visits by the user's need

Subject: Cover

## The problem

A visit is drawn blind, so much of it is padding when the user needs little, and it ends too soon when the user needs more. But a real visit is a chain of choices: another page or not, a call now or later, a large answer or a small one.
The idea was to lean each choice towards what the tunnel needs, and to lean back at other times, so that all flows together still have the site's distribution.

It was built twice by models, on 5b999a08: as a model that only counts bytes, and in the real client and relay. **It lost, and the payload still changes no visit.** The figures are those trials', from a few busy cores, and were not repeated.

## In the model

Every choice is a coin with the site's real odds. Need tilts it, and a learned price for each thing that a censor has already seen of the flow tilts it back. Without steering the model gave a median of 1.89 times a direct load and 1.92 bytes on the wire for each useful one, where `pages-model` gave 2.01 and 1.96.

Each row has 12,000 pages or more on fresh seeds, at the same median wait, and is good to about 2%. The relay's cost is estimated from its profile. The score is the worst decoy's, by boosted trees that see sizes, counts and gaps.

| Steered | Wire | Flows a page | Relay's cost | Score at 20,000; 50,000 flows a class |
|---|---|---|---|---|
| Nothing | 1.88 | 12.5 | 1 | 50.0 |
| `files`: where an answer ends | 1.83 | 13.1 | 1.01 | 52.0, at 10,665 |
| `news`: sizes, and a second page | 1.80 | 13.7 | 1.01 | 50.9 |
| `app`: gaps, calls and sizes | 1.70 | 10.2 | 0.89 | 51.6; 53.1 |
| Three choices: another page, another call, an answer's size | 1.70 | 10.4 | 0.90 | not run; 51.3 |
| Everything | 1.59 | 9.6 | 0.85 | 51.9; 52.5 |
| Nothing, but a proxy that reports success before it has connected | 1.73 | 10.7 | 0.91 | Not steered |

So within 52% it saves about a tenth, which a change that touches no visit also does. Spent on speed instead, all steering took the median from 1.89 to 1.55. The gain is bounded: if the distribution holds, the wire is the flows times a decoy's mean visit, and only padding can go.
Cover with no padding at all would give an estimated 47 pages a core, against 29.

**The distribution holds only for the mix of users over which the prices were learned.**

| Prices are kept | All of a relay's flows | The flows of one kind of user |
|---|---|---|
| For each relay, where 80% chat or load small pages | 51.6 | 63 to 68 |
| For each relay, where 70% download | 52.0 | 58 |
| With a correction for each user | | 57 to 64 |
| For each relay and kind of use | | 53 to 57 |

Eight pages of one user, pooled, scored 60 to 65%, against 51 to 53% without steering. A censor picks whom it watches, so this is a new tell.

## In the real programs

The prototype adds 1,275 lines, and has no successor. The lab had split routes, 30 users and 630 pages an arm, on three seeds in turn. Its links were 2 to 8 ms late at the 99th percentile.

| | Blind | `news` and `app` | `files` and `app` |
|---|---|---|---|
| Median against direct, by seed | 1.90, 1.54, 1.69 | 1.69, 1.40, 1.52 | 1.40, 1.33, 1.49 |
| Wire | 1.94 | 1.93 | 2.09, over the limit |
| Flows a page | 12.4 | 9.7 | 6.7 |
| A shard's time for a page, in ms | 7.1 | 7.4 | 7.2 |
| The client's | 234 | 384 | 306 |

The blind arm's second seed is a rerun: its first run gave 1.84 at a wire of 2.06, with 8% of flows plain.

Pages were about a tenth quicker at equal wire, and the relay was no cheaper. On real packets the classifier told `app` at 92%, against 81% blind. The same code with unbiased coins scored 93%, so that tell is from composing a visit while it runs, and may hide one of steering's own.
Prices that were learned in the model drifted in the lab: the logged choices alone scored 59 to 61% on `app`.

## Wrong guesses

- That right histograms would do. With only those kept, the sequence of a flow's choices scored 82%, and 53% once pairs of choices were kept too. Only a need that the flow's past does not predict can be served, so a page's cold start hardly gains.
- That a download could stop when the user has enough. A request's length shows how many digits its path has, which leaves few files to end on.
- That prices could be learned once. Frozen ones scored 63% when the users turned to downloads.

## Why it lost

- Nearly all of the gain is from `app`, whose calls the lab made up. The ten surveyed sites send 0 to 3% of their bytes after a pause, against 38% for `news`. None takes POSTs, and a page fixes its objects. So they offer next to no choices. They were not simulated.
- It adds a tell for each user.
- A successor could no longer find record boundaries from a seed and a byte count. The offer, the will, the gate and the backplane would all change.

## The code

Both patches apply to 5b999a08, and neither keeps to the project's style or has tests. Each adds a `run.sh` under `steering/`; the real one was never run whole.

| Patch | Holds |
|---|---|
| [steering-model.patch](../prototypes/steering-model.patch) | The model, its fitted constants, its classifier and its raw results |
| [steering-real.patch](../prototypes/steering-real.patch) | The prototype and its scripts. Its learned prices are left out, and `train.py` learns them again |
