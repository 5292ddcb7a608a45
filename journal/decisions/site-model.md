# Visits from a model of the site

Subject: Cover

## The problem

Repetition is the classifier's strongest signal. Playing each recording once would cure it, but needs a real visit for every flow. The other cure is to make visits from a model of the site's pages
and objects, and of how its server writes them. An earlier try redrew objects inside recorded visits, and scored 71% on `news` even with 30,000 visits counted: the censor knew the visits by their outline.

## Method

`lab.classifier.offline` tells 3,000 drawn visits from 3,000 real ones by record lengths alone, so every score is good to 1.3 points. **No time, packet or TCP feature is in any of them.**
A design learns from other visits of the same capture, so nothing is stale. Real visits against real ones score 49.5 to 51.7% on five captures of 4,100 flows.

| Design | Its visits |
|---|---|
| Remix | The product's, with [bug 500](../bugs/fixed/0500-cuts-that-recur-were-moved.md) fixed |
| Model | A page and its objects are drawn by popularity. A simulation of the server cuts them into records |
| Model, counted | The same, with the requests of 100,000 further visits (`docs`: 10,000), and one real fetch of each of their objects |
| Redraw | For made-up bodies: a recording keeps its heads and control frames, and each body gets a new size from a smooth distribution |

The counted requests come from the lab's own visitor with another seed. They stand for a site's access log, or for a recorder that has watched that many real visitors.
**A survey's crawler does not know them,** so a surveyed site gets the plain model's score at best.

## Scores

In percent. A recording is a whole real visit. With counts, 0.03 flows were played for each counted visit (`docs`: 0.3).

| | 3 flows for each of 1,000 recordings: remix | Model | Counted | 30 flows for each of 100: remix | Model | Counted | 300 for each of 10: counted |
|---|---|---|---|---|---|---|---|
| `news` | 72.4 | 63.2 | **56.1** | 97.3 | 88.4 | **58.4** | 75.8 |
| `files` | 59.6 | 57.2 | **52.6** | 85.2 | 75.0 | **53.1** | 54.2 |
| `tiles` | 85.1 | 75.0 | **49.1** | 97.1 | 98.6 | **55.5** | 68.1 |
| `docs` | 67.4 | 65.9 | **62.9** | 89.3 | 84.7 | **69.6** | 88.5 |
| `wiki` | **87.1** | 93.7 | 93.4 | 98.3 | 98.0 | 96.1 | |

The model knows only files, and refuses the other three decoys.

| | 3 flows for each of 1,000 recordings: remix | Redraw | 30 flows for each of 100: remix | Redraw |
|---|---|---|---|---|
| `photos` | 64.0 | **54.0** | 87.3 | **59.8** |
| `feed` | 56.1 | 57.0 | 75.4 | 76.3 |
| `app` | **61.2** | 78.8 | **75.8** | 87.4 |

The model was tuned on one capture of `news` and scored on another, with other links and visits. `docs` was tuned to on two captures, of which the scored one is the second. The others were not tuned to.
`files`, `tiles` and `wiki` were captured at the decoy alone, on two cores that had no time to spare, and their profiles were learned before bug 500 was fixed. That fix did not move `news`: 72.6% before.

A censor that also searches the public profile, with 15,000 draws of its own:

| | Remix, 3 flows for each of 1,000 | Counted, 30 for each of 100 |
|---|---|---|
| `news` | 72.4 → 76.7 | 58.4 → 59.8 |
| `files` | 59.6 → 61.9 | 53.1 → 53.5 |
| `docs` | 67.4 → 72.0 | 69.6 → 69.0 |
| `app` | 61.2 → 61.5 | |

## What they show

- **The model wins where its server is right, and most of the gain is the counts.** With 100 recordings, `news` scores 88.4% with no further visit counted, 63.4% with 1,000, 59.1% with 10,000 and 58.4% with 100,000.
  A censor learns which objects are too rare or too common, and no design can know that from 100 visits. The model's merit is that a visit can be counted without being stored.
- **Flows for each recording is the wrong measure by itself.** At 3 flows for each, the remix of `news` scores 85.2% with 100 recordings (600 flows) and 72.4% with 1,000. What matters is how many visits were seen
  for each object of the site, and then how many flows the censor has. So always give the number of recordings too.
- **The same recordings go further in the model**: 63.2% against 72.4% on `news`, and 75.0% against 85.1% on `tiles`. Probably the remix loses by keeping a pool for each place in a visit. That was not tested alone.
- **52% is reached on no site with pages of objects.** And the whole classifier adds its timing features to all of these.

## The server

nginx proved nearly deterministic. All that chance decides is when its socket is full, and three numbers describe that: the room at first, the room at each refill, and how many refills pass before the next ten requests.
No capture shows them, so the learner tries a grid on each recorded turn (a page, or its objects) and fits their odds by expectation maximisation.

| Turns whose every record the simulation can reproduce | `files` | `tiles` | `news` | `docs` | `wiki` (HAProxy) |
|---|---|---|---|---|---|
| Of 1,000 recordings | 100% | 100% | 92% | 71% | 34% |

| Step, in order | Strongest feature before it | Score, at 3 flows for each of 1,000 recordings |
|---|---|---|
| Queue, two buffers for each answer, and a grid of congestions | | `news`, counted: 65.7 |
| A cost for each write, a finer grid, and the right size for requests in the census | Too few records of 16,348 bytes, which follow a short one that waited | 59.1 |
| Few knots for cookie lengths, and a larger cost for each write; on the second capture | Cookie lengths that recur | 56.1, and at 30 flows for each of 100 from 66.8 to 58.4 |
| One buffer size for all bodies | | `docs`, counted: 90.5 |
| gzip's own cuts; recorded cuts for objects that always come together | Sizes that only real flows have | 64.5 |
| Recorded cuts for popular pages too | Too many records in a first page | 62.9 |

What is left: on `news`, the first objects of a page are merged a little too seldom. On `docs`, gzip merges more than two portions on a full socket, and rare cuts are missing. On `wiki`, HAProxy interleaves its answers, and needs a simulation of its own.

## Wrong guesses

- That a write is refused in proportion to its size. Short records wait far more often.
- That the simulation would serve best where pages are all alike. There a few exact cuts recur, and it misses some. Recorded ones are played, and the simulation only as often as a recording had a cut seen once.
- That smooth sizes would serve every site of made-up bodies. On `app` a size decides which control frames follow, and on `feed` the recording's outline repeats. The design is in commit 2b937e2, and was taken out again.
- That one capture would do for the remix. From the decoy's alone, on a busy machine, `app` scored 78.8% and `feed` 74.3%, against 61.2% and 56.1% from both ends on a quieter one.

## The first proposal

Make the model the format, and keep the remix for the sites that it does not fit. Build no shares. ([They were built](shares.md) all the same, in a format that has room for the model.)

| Part | Holds | Size, compressed | Renewed |
|---|---|---|---|
| Catalogue | Each object's request, head, portions and weight; each page's objects; the odds of page and object counts | As text: `files` 3 KB, `docs` 6, `news` 17, `tiles` 47 | When the site changes. Counts add up for good, and fade slowly |
| Manner | Openings, endings, gaps, receptions, cookie lengths, the odds of congestions, recorded cuts; TCP habits and limits | Not built. A whole profile of 100 recordings takes 18 to 66 KB, and one of 1,000 takes 128 to 566 | Every few minutes, since gaps go stale |
| Scenes | Today's recordings, only for a site that is remixed | 0.5 MB for 1,000 of `app` | With the manner |

1. **Each part has its own hash, and the profile's id is the hash of those.** The offer keeps its id and seed. A client then fetches only the part that changed, and a relay keeps old parts for as long as clients may play them.
   A draw is a function of the parts and the seed in integers, so a successor needs nothing new. Its sizes take 3 to 17 µs, where a whole remixed visit, with the choice of its seed, takes 7 to 17.
2. **Fit the manner on 1,000 recordings or more, and ship only its tables.** Going from 100 to 1,000 gains 2 points on `news`, 6 on `tiles` and 7 on `docs`. Ten are too few.
3. **Count about 5 visits for each object of the site, at least.** `news` has 2,200 objects, and was within a point of its best at 10,000 visits. Ask a consenting site for counts from its log.
4. **Choose for each site by the offline score,** on recordings that are held back. The share of reproduced turns is a quick stand-in: the model won from 71% up, and lost at 34%.
5. **Put the catalogue in the bundle where it fits,** as the starter. With 10 recordings and the counts, a new client's script scores 54 to 89%. Today's starter scores 99% on all features.
6. **No shares.** They hide recordings from a censor's search and from each other, at one real visit for each flow. The search gains at most 1.4 points on the model, and the model does not wear out with use.
   Sites that stay remixed need pools of several thousand recordings instead.
7. **For uploads,** store a smooth distribution of sizes and a few ways to cut them, as in the redraw. Use it only where a visit is nothing but uploads.

To be played, the model still needs causes, gaps, milestones and HTTP parts for its records. The simulation knows which request each record answers and whether it waited, from which the kind of each gap follows.
Its tables also need limits when they are parsed. None of this is built, and the timing may lose some of what the lengths gain.

## What was built

A recorder has no counts, so only the plain model's column above could be had. That needs no new kind of profile. The model of the server now works **inside a recorded scene**: the scene keeps its page and its requests' times,
and its objects and all their records are drawn anew. Each new record takes the gap of a like one, and waits for the last request that it answers. The redraw that had failed earlier kept the merged records, and with them the outline.
The model of whole visits, with its counts and its census, is in commit f1aebd9 and was taken out.

Record lengths alone, remixed from batches of 128 (`app`: 125), with one seed. Intervals are ±1.3 at 3,000 flows, and ±1.8 at 1,500. The recordings of `news` came from another capture than its scored visits.

| Decoy | Flows | Recordings | Flows for each | Remix | Now | What changed, beside smoothed tables |
|---|---|---|---|---|---|---|
| `news` | 3,000 | 1,024 | 2.9 | 73.0 | **66.8** | Objects are redrawn |
| | | 128 | 23 | 96.5 | **89.1** | |
| `photos` | 1,500 | 512 | 2.9 | 63.8 | **56.3** | Uploads end elsewhere in their last record |
| | | 128 | 12 | 80.3 | **73.2** | |
| `feed` | 1,500 | 512 | 2.9 | 56.9 | 56.7 | The last call was a last call |
| | | 128 | 12 | 69.0 | **66.4** | |
| `app` | 3,000 | 2,250 | 1.3 | 59.7, with smoothed tables | 58.3 | The same |
| | | | | | 56.7 | And it brings the call before it |
| | | | | | **55.5** | And a call that cancels a stream follows its own predecessor |
| | | 125 | 24 | | 72.6, then 74.3 | Before and after the last two steps, which cost a little here |

- The model wrote 80 to 87% of a batch's pages of `news` exactly. It also passed its mark of 70% with Chromium. A draw of `news` takes 24 µs, and took 10 to 13.
- It stays 3.6 points behind the model of whole visits at 1,000 recordings, and is about level at 100.
- **The target at 30 flows for each recording is missed, and no design without counts can meet it.** The strongest feature is `repetition.server_length`: the censor learns which objects a small sample lacks. Counts need a site's own log.
- **Most real sites gain nothing from the redraw of objects.** Their pages have objects of their own, where the model gained only 1.5 to 4.6 points on `docs`. The learner leaves those to the remix.
- Smoothing was not scored alone.

The counts were [built later](counts.md), inside recorded scenes too.
