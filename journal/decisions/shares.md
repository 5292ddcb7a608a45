# Pools, batches and shares

Subject: Cover

## The problem

Repetition is the classifier's strongest signal, and the cure is more and fresher recordings. Three things stood in the way. A client fetched and held a site's whole profile, 1.55 MB for 3,000 visits to `news`, and played
the bundle's 12 visits until that had come. A new profile meant a new bundle. And a recording could only be remixed, never played as it was.

## The formats

**A visit is named as before: a profile's id, which is its hash, and a seed.** So the offer, the will and the bundle are unchanged, and a successor needs nothing new.

| Thing | Is | Named by | Lasts |
|---|---|---|---|
| Listed profile | As before. It gives the starter, the TCP habits and the limits | The fleet file | Until the site is learned anew |
| Batch | An ordinary profile of one round's visits, with its own gap tables | A slot in the pool's index | 24 rounds, and an hour |
| Share | An ordinary profile of 64 or more of the recordings of either. Each relay cuts the same | Its own id | As its source. A client keeps a batch's for 30 minutes |
| Version 6 | Version 5, where nine bits of the seed may name one recording to play whole | | Only in batches' shares |

| Option | Verdict |
|---|---|
| The offer names the batch, and the seed a window of its recordings | It would save a relay the second copy of a large listed profile. But every seed of a stored profile already means something, and each draw would need two forms that agree. Not built |
| One large profile, merged as visits come | Its id would change with each visit, and old gaps would mix with new. Not built |
| Batches named in the fleet file, by hash | Each round would rewrite the operator's file, and relays delete no file. Slots bound every disk. Not built |
| Relays agree on who deals what | Needless: relay i of n takes every n-th share |
| Clients store which recordings they have played | Needless: a batch's share is never stored. That also spares a returning user an offer for a batch that is gone |
| A relay stores what it has dealt | Needless: only a batch that it first meets as waiting counts as unplayed |

**The [site model](site-model.md) would fit as a further kind of batch,** though it was later built into version 6. All that the dealer, the hand, the offer and the will ask of a share is that it is named by its hash and drawn from by a seed. A model would be version 7: a batch
with one share, which holds the round's gaps and receptions and the site's catalogue, of 3 to 47 KB. It would be handed out as played, and renewed by its age and not by its use. That entry proposed a hash for each part. It would save
a client the catalogue every half hour, and can wait until one is large. It also said to build no shares. They were built since the model gives no gaps yet, fits four of the eight decoys, and needs counts that a crawler lacks.

## Scores

`lab.classifier.offline`, in percent, on one capture of 6,300 libcurl visits to each decoy, with one seed. **Only record lengths are scored: no time, packet or TCP feature.** No recording is among the real flows.
Intervals are ±1.3 at 3,000 flows, and ±1.7 at 1,750. The tool plays each share through, with no deck and no waste.

| Flows | Recordings | Flows for each | Design | `news` | `app` |
|---|---|---|---|---|---|
| 3,000 | | | Real visits, as the control | 51.8 | 51.5 |
| | 3,000 | 1 | The whole profile, remixed, as before | 62.4 | 59.1 |
| | | | Shares, remixed | 60.4 | 60.6 |
| | | | Shares, dealt | **52.6** | 56.4 |
| | 1,000 | 3 | The whole profile, remixed | 72.7 | 59.4 |
| | | | Shares, remixed | 73.8 | 60.0 |
| | | | Shares, dealt and then remixed | 71.8 | 59.0 |
| | | | Batches of 125, remixed | 72.1 | 59.2 |
| | | | Batches of 125, dealt and then remixed | **69.6** | **57.8** |
| | 100 | 30 | The whole profile, remixed | 98.1 | 75.2 |
| | | | Dealt and then remixed | 97.9 | 75.5 |
| | 64 | 47 | A survey's profile, remixed | 98.9 | 80.9 |
| | 12 | 250 | The starter | 100.0 | 97.5 |
| 1,750 | | | Real visits | 51.7 | 50.9 |
| | 1,750 | 1 | Batches of 125, remixed | 63.4 | 56.3 |
| | | | Batches of 125, dealt | **52.9** | **51.4** |

- **Cutting costs nothing.** Clients that each remix 64 recordings score as those that all remix the whole. Nor do small batches.
- **With a recording for each flow, the lengths are as real ones.** At 3 flows for each, dealing gains 2 or 3 points, and at 30 nothing. There the pool's size is all that helps: a full pool has 3,072 recordings, where a survey has 64.
- **The target at 30 flows for each recording is missed** on these 100 recordings. The recorder makes at most 720 visits an hour to a site, so only a small station has one for each flow. A large one needs the model.
- **Dealing does not help against a censor who has the pool.** With the `search` features over all 3,000 recordings, at 1 flow for each, `news` scores 67.8 dealt and 65.7 remixed, and `app` 55.8 and 59.4. See [bug 9](../bugs/open/0009-profiles-can-be-searched.md).

## Wrong guesses

- That a dealt recording should keep its exact sizes. `app` then scored 93.5 at 1 flow for each of 3,000, and 63.7 at 3 for each of 1,000. The learner drops the later scenes of a large profile, so a dealt visit borrows those
  from the few recordings of its share that have them. With free sizes drawn as ever, `news` is no worse than chance allows: 52.6 against 51.5.
- The first build still swapped a dealt page's objects. `news` scored 56.7, against 51.5 without.
- That asking for a share is free. Where only a download decoy works, the request's 20 bytes take whole visits, and a test's small page failed. A client in a shortage now asks for none.

## Cost

| | Before | Now |
|---|---|---|
| Fetched before a new client leaves the starter of `news`, with 3,000 recordings | 1.55 MB | 72 KB. A share of a batch of 125 has 76 KB |
| Fetched for each visit afterwards | Nothing | 0.6 to 1.1 KB, where a visit to `news` has 620 KB |
| A settled user's pages: median and 90th percentile | 3.13 and 6.11 s | 3.16 and 6.05 s |
| Their wire bytes for each useful byte | 1.86 | 1.88 |
| A new client's first three pages | 3.03 and 6.20 s | **3.21 and 6.95 s** |
| Their wire bytes for each useful byte | 2.17 | 1.90 |

The pages are one run of the pages model, with 800 and 360 pages, on profiles of 1,000 recordings and no pool. Why the first pages are slower was not traced. The room that was bought for whole profiles may have served them too.
The visits that were played keep the whole profile's sizes, lengths and scenes: the largest Kolmogorov-Smirnov distance for `news` and `app` is 0.021, and was 0.019.

About half of a large profile's share is its gap tables, of up to 512 points each. Fewer were not tried.

## Faults and fairness

| Problem | Rule now | Not chosen |
|---|---|---|
| One node that was down stopped every pool | A batch opens when half of the relays have it. Taps have no say | Asking taps which relays are alive: more protocol for the same result |
| A successor that lacked the batch reset the flow | For a second, the gate's offers show the will, and such a relay lets them pass | Holding a restarted relay back: it cannot know that it is behind. Closing without the visit: it cannot know where the half-sent record ends |
| One tunnel could take every unplayed share | It earns one by 32 flows. It may have 8 unearned, but not of the newest batch | No advance: a small station's light users would then never get one |
| Each client's deck drew 49 visits from the listed profile, which has 64 recordings | A new client is sent a share of the pool first, and any client draws its deck anew at its first | |
| Relays began their turns at neighbouring shares | They begin evenly apart | |

Drawing the deck anew broke two things. A client whose relays had lost the batch had no other visit left, and one starter visit is too short to fetch a share: it now drops a batch's shares when it falls back to the starter.
And it asked for its next share after 8 visits, which threw half of a large unplayed one away.

## Not done

- A relay's memory and time to reload were not measured.
- A client's deck holds 49 drawn visits when its share's time ends. A returning client plays 8 visits of its stored share to each decoy before it asks for another.
- A relay that was away for hours deals batches that the others have dropped, until the next round reaches it. If it dies meanwhile, no successor has those visits, and their flows are reset.
