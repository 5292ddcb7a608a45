# The classifier's runs of 0.3.0 and 0.4.0

Subject: The classifier

None of these had pools, or the `search` features. [classifier.md](../decisions/classifier.md#with-pools) has the first run with them.

## The full runs of 0.3.0

**P5 is missed: the classifier scores 74.2 to 74.8%**, and 74.2 to 76.0% without the share that was added for `files`. [journal/decisions/signal-by-source.md](../decisions/signal-by-source.md) and [journal/decisions/closed-loop.md](../decisions/closed-loop.md) have the designs that were tried.
Version 0.2.0's figures came from another bed, so the two cannot be compared.

These are all the full runs of commit 3274abf. Each is `./run bench classifier --only record --clients 10 --first-client N --seed S --seconds 640 --profiles DIR` on five 8-core AMD EPYC virtual machines with Linux 7.3,
whose idle cores poll, scored together on 3,178 features. Each machine's profiles were made once, by the same learner at cec8f49. Clients seldom pick `files`, so a sixth share of ten has `--decoys files,photos --seconds 426`.

| | Seed 69701 | Seed 30434 | Seed 29777 |
|---|---|---|---|
| **Accuracy** | **74.8%** | **74.3%** | **74.2%** |
| 95% interval | 74.1 to 75.5 | 73.6 to 75.1 | 73.4 to 74.9 |
| Clients; training flows; test flows | 59; 26,944; 13,722 | 60; 26,518; 13,546 | 60; 28,620; 14,128 |
| `app` (test flows) | 76.3% (4,314) | 75.8% (4,458) | 76.3% (4,334) |
| `feed` (test flows) | 62.6% (1,014) | 63.9% (1,116) | 70.1% (926) |
| `files` (test flows) | 71.1% (1,984) | 66.7% (962) | 70.9% (1,820) |
| `news` (test flows) | 84.2% (3,170) | 82.7% (3,752) | 83.5% (3,308) |
| `photos` (test flows) | 69.8% (3,240) | 68.4% (3,258) | 66.0% (3,740) |
| Caught at 0.1% false alarms | 8.3% | 9.9% | 7.6% |
| 20 flows pooled; all of a user's | 99.4%; 97.4% | 97.9%; 96.8% | not scored; 97.0% |
| Ordinary against ordinary | 50.9% | 48.8% | 51.5% |
| Least caught flaw (the IP ID) | 88.2% | 86.2% | 87.8% |
| Frames over 0.5 ms late, which may be 1% | 1.04% | 1.06% | 1.26% |
| Median page | 3.8 s | 3.7 s | 3.7 s |
| Without the sixth share (test flows) | 75.8% (11,996) | 74.2% (11,674) | 76.0% (12,802) |

Two conditions of the test are missed: the links were late for over 1% of frames, and two seeds have one decoy with under 1,000 test flows. Lateness went with the seed, not with the number of link threads.
With seed 29777 the scoring then stopped at the fallback flows, since one machine had none in the training split. Its controls were run apart.

The strongest feature, at 74% on `news` with every seed, is which of that site's record lengths recur: a profile holds a sample of its objects. It grows with the flows that a censor has seen, so small runs hardly show it.
On the 38,352 flows of seed 69701's first five shares, cross-validated, all features score 76.4%, repetition alone 66.3%, the server's timing alone 63.3%, and all but repetition 72.0%.

![The distributions of the strongest single features, for ordinary and refracted flows](../../docs/images/tells.png)

### Against 0.3.0

A third of the full size, on one 32-core EPYC VM. Each version in turn recorded three shares, `--only record --clients 32 --first-client N --seed 7101 --seconds 130`, with profiles that its own learner made from 100 s of decoys in service. No controls were run.
**Both miss P5, and the intervals overlap.**

| | 0.3.0 | 916eb7f |
|---|---|---|
| **Accuracy**; 95% interval | **74.8%**; 73.5 to 76.1 | **72.8%**; 71.4 to 74.1 |
| Training flows; test flows | 8,704; 4,384 | 8,582; 4,358 |
| `app`, `feed`, `files`, `news`, `photos`, % | 72.5, 69.3, 61.9, 81.2, 74.0 | 72.1, 61.4, 62.5, 81.5, 70.6 |
| Caught at 0.1% false alarms | 4.3% | 4.5% |
| Each share alone, good to 2.5 points, % | 68.3, 64.5, 70.0 | 67.4, 64.3, 66.6 |
| Frames over 0.5 ms late, which may be 1% | 1.16, 1.38, 1.30 | 1.03, 1.82, 1.25 |
| Median page, s | 4.02, 4.12, 3.32 | 4.28, 4.38, 3.68 |

### Against 2087eac

Three of the machines then ran the programs of 2087eac, with the same seed 69701 and clients, and profiles that its own learner made from the same captures. Each pair has about 8,000 flows a side, cross-validated, and is good to one point.

| Machine | All features: 2087eac | 3274abf | Server's timing alone: 2087eac | 3274abf |
|---|---|---|---|---|
| 1 | 71.4% | 69.2% | 63.1% | 60.6% |
| 2 | 71.2% | 66.4% | 64.1% | 58.3% |
| 3 | 74.5% | 71.1% | 68.1% | 63.1% |
| All three, by the full classifier (7,200 and 7,500 test flows) | 73.7% | 71.6% | | |

**The profile matters more than the version.** On one machine, for 240 s each, 3274abf scored 66.1% with its profiles from decoys in service, and 83.0% with ones from a lab that had 40 ordinary clients and no users.
The server's timing alone scored 61.3% and 71.2% (2,600 flows, good to two points), although the relay [follows the decoy](../../docs/design/relay.md).

### By source

`--budget --clients 10 --seconds 400 --seed 90344`, on one machine. Each row has 3,200 to 5,400 flows and is good to 1.7 points. A run of full size learns more: the product then scores ten points higher.

| | Accuracy | d² | Target | `app` | `feed` | `files` | `news` | `photos` |
|---|---|---|---|---|---|---|---|---|
| The product | 63.8% | 0.45 | 52% | 66 | 60 | 59 | 65 | 62 |
| Plain flows | 59.2% | 0.22 | 52% | 64 | 58 | 54 | 56 | 51 |
| Schedule alone | 51.7% | 0.01 | 53% | 52 | 50 | 49 | 47 | 59 |
| Client alone | 58.1% | 0.20 | 52% | 63 | 58 | 48 | 50 | 56 |
| Relay alone | 57.1% | 0.11 | 57% | 59 | 52 | 55 | 58 | 52 |
| Script alone | 54.9% | 0.07 | 52% | 55 | 52 | 51 | 60 | 52 |

Flows that the real decoy answers score 59%. That is no floor: nearly all of it is our client's own tell. The schedule's figure is too low, because deaf taps make the client back off, and its pages took 6.4 s here.

### Other conditions

Commit 3274abf, on the same kind of machines, with profiles that the same learner, at cec8f49, had made in the earlier lab. The last column had profiles from an idle lab, other seeds and other numbers of clients.
**So much of the gain is the bed's**, probably most of the sixth decoy's; no run splits it. The [journal](../decisions/personas-and-successors.md) has the product's changes.

| Options | Machines × clients | Accuracy | 95% interval | Test flows | Caught at 0.1% false alarms | Frames late | 5054810 on the old bed |
|---|---|---|---|---|---|---|---|
| The sixth decoy: `--decoys wiki --seconds 490 --seed 29154` | 1 × 8, twice | 87.0% | 85.8 to 88.0 | 3,520 | 44% | 0.4% | 97.9% |
| Killed relays: `--flows orphaned --seconds 800 --seed 47713` | 3 × 8 | 75.7% | 73.8 to 77.4 | 2,074 | 20% | 0.8% | 80.5% |
| `--persona chromium --seconds 1000 --seed 60881` | 1 × 6 | 79.3% | 77.7 to 80.8 | 2,648 | 5.1% | 0.97% | 86.4% |

- **A lone decoy gives its users away.** Its recorded scenes are all played again and again, and their runs of record lengths are its strongest feature, at 77% alone.
  The first eight clients alone scored 84.3% on 1,264 test flows, which were too few, so eight more ran for 450 s with the same profile.
  The plain flows of clients with no gate scored 99.2% on 496: such a client never gets past its starter profile.
- **Chromium's** profiles had under 400 visits each, and the strongest feature, at 83% on `news`, is which of that site's objects recur. Its test clients made no refracted flow to `files`.
- **Without jitter** the score was 83.8% on 334 test flows, at commit 42a385e. It has not been measured since.

### Probes

`./run bench probes --seed 7101`, once at b66f7db, tried all 37 probes on 3,405 ordinary and 2,905 refracted flows. **Of 73 comparisons one differed, the altered hello.** That was the benchmark's mistake: it added up decoys that react differently, and now compares each apart ([journal](../bugs/fixed/0310-altered-hello-seemed-to-differ.md)). The whole set has not been run since.
On the rough path 50% of 394 ordinary flows showed reordering and 37% of 160 refracted ones, and 23% and 15% showed loss. That is too few flows for the test to call it a difference, and it does not show that the shortfall is gone: 0.3.0 gave 50% and 43%. [The journal](cost-of-fixes.md) has the other runs.
