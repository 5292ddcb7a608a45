# Counts in the product

Subject: Cover

## The problem

With few recordings a censor learns which files our flows never ask for, and a starter's 12 visits are told almost always. [A model of the site](site-model.md) with counts had cured most of that offline, but it gave only record lengths, and nothing supplied the counts.

## What was built

| Question | Chosen | Not chosen |
|---|---|---|
| What a draw makes | A recorded scene keeps its outline, causes and gaps. Its files are drawn anew, and the model of the server cuts their answers | Whole visits from a model, as first proposed. Every gap, ending and control frame would need a model too. It was not built again |
| Where a scene's turns come from | They are found afterwards, from each record's count of heads and ends. So the learner is unchanged, and a stored profile can be counted | A note by the learner |
| A file's size | One real fetch, with the persona's encodings. A log lacks the head, whose length differs from file to file, and where gzip flushes | The log's size field |
| Where counts are kept | In the listed profile, from which each later batch takes them. The bundle and the operator's state keep their formats | A file of their own, with its own hash. It would save 23 KB in each share of `news` |
| Which paths are published | Those that a logged-out visitor finds, as for a probe. A log is full of secret links | All that many addresses asked for. A censor can be many addresses, and a secret link is often shared |
| Model or remix | For each content type, the model if it writes 70% of the recorded answers exactly | Running the classifier on the operator's machine |
| What a tap keeps | A sum of record sizes for each address. A connection counts once its server has closed it, which leaves out refracted ones | Delays, which were not built |

A log says how often a file was in a page, not how often it was drawn. The favourite of `news` is 12% of draws, but only 5% of requests, since no page has it twice. So the weights are fitted until the draws give the counts.

## Scores by record lengths

`lab.classifier.offline`, on real Chromium's visits to nginx from a busy machine: 1,300 flows of each class, one seed, ±1.9 points or better. **No time, packet or TCP feature is in these.**
The log holds 100,000 visits that the lab's visitor planned with another seed. No counted or recorded visit is scored. Real visits against real ones scored 51.0% on `news` and 50.5% on `files`.

| Without counts → with | `news` | `files` | `docs` |
|---|---|---|---|
| Shares of 128 recordings | 85.6 → **58.2** | 79.3 → **53.5** | 85.4 → **68.7** |
| A profile of 1,024 (`docs`: 512) | 66.2 → **54.4** | 55.3 → 54.1 | 67.9 → 65.8 |
| 512 dealt, and a censor who searches them | 68.0 → **56.6** | 66.3 → **53.2** | |
| The starter | 99.7 → **68.1** | 96.8 → **63.3** | 98.4 → **78.8** |
| A starter's size, in KB | 9 → 31 | 3 → 6 | 5 → 14 |

With counts a dealt recording gets other files too. That scores as remixing does: 56.6 against 55.7% on `news`. A draw of `news` takes 23 µs, where it took 13 to 20, and a client fetches 1.2 KB for each visit, where it fetched 0.8.
`docs` gains least, since only its pages are drawn, and their objects are recorded ones. Its starter was scored only with the finer cookies below.

| The counts of `news`, with 128 recordings | Score |
|---|---|
| None | 85.6 |
| A log of 1,000 visits; 10,000; 100,000 | 60.6; 58.6; 58.2 |
| A real tap's tally of 5,477 visits by libcurl, as first read | 78.0 |
| The same, read as now | 59.9 |

The last row was tuned on that same tally. The first reading had two faults, which were mended together. It took a file's chance to show as a record of its own from files of its size, but favourites are asked for first, and find room in the socket.
And it took libcurl's heads, which no recording had, for the end of one rare page. The counts are still 17% off in all, most of all for large files.
The tap counted 5,477 of the 5,481 visits, with 0.8% of a core and 144 MB. What the copies cost the data path was not measured.

| The counted starter, each change in turn | `news` | `files` |
|---|---|---|
| Counts alone | 80.7 | 66.4 |
| Relays fit its first records to the client, as they do a share's | 73.2 | 65.4 |
| Its 12 visits are an even spread of lengths, and not the first 12 | **68.1** | **63.3** |
| 128 cookie lengths in place of 9. This lost, and is in commit 09c23b77 | 70.3 | 66.6 |

What is left of a starter is its few outlines. Without counts, fitting the first records changed nothing: 99.8 and 99.7%.

## On the wire

Two runs in turn of `./run bench classifier --clients 4 --decoys news,files --seed 31 --seconds 170`, with the same 872 recordings, scored by `lab.classifier.budget`. They had three shared cores that were 90% busy, so **neither is a valid run.**

| | Without counts | With |
|---|---|---|
| Flows | 1,078 | 1,278 |
| Script alone | 63.6 (60.7 to 66.5) | 58.2 (55.5 to 60.9) |
| All features | 97.7 | 94.8 |

Late relays and browsers carry both totals, by the same features. So this shows that counted visits play and add no gross tell of timing, and no more. The strongest feature of the script with counts is the order of Chromium's first records, which follows the load.

## Real sites

On the surveyed sites, with a survey's profiles and a log of pages:

| Site | Pages drawn | Recorded pages written exactly |
|---|---|---|
| `python` | 527 | 78 of 80 |
| `ikiwiki` | 466 | 74 of 77 |
| `httpd` | 2,463 | 96 of 97 |
| `postgres` | 1,163 | 85 of 85 |
| `sqlite` | 758 | 83 of 83 |
| `gallery`, `atlas` | None | |

At first the three sites with HTTP/2 were all refused. In a survey the first head often leaves with the acknowledgement of the SETTINGS, and a returning reader gets no body. Both were counted against the model.
`httpd` is meant to be held out, but its visits were read to find that, beside the other two's. Counts do not make a survey's visits a reader's: see [the second tests](second-tests.md).

## Wrong guesses

- That a scene lists its steps in the order of time. It lists causes first, so a burst's requests seemed to be three turns. Turns are now found by what each request waits for.
- That a copy of a site is the same site. With other modification times, and so other `ETag`s, the model wrote 36 of 174 bursts exactly, and rightly left them to the remix.

## Not done

- Made-up bodies gain nothing: `app`, `photos` and `feed` are as before. Only nginx was tried.
- Nothing detects counts that a censor has planted. A limit for each address would not help, since it has every address in its country.
- A survey that learns a site again drops its counts, and only says so.
- An invitation's samples have no room for counts.
