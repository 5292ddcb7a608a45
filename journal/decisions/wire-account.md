# Where the wire's bytes go, and what could be saved

Subject: The client and the tunnel

**Problem.** 0.6.0 spent more than 5b999a08: 2.01 to 2.03 wire bytes for each useful one against 1.97 to 1.98 in the main number, 2.21 against 2.00 on mixed routes, a tenth more on uploads, and 30% more in the promise check on a lossy backplane.

**Method.** The pages model, with [counters in every record and a switch for each trial](../prototypes/wire-account.patch). Both versions read profiles that 5b999a08 had learned from the same recordings.
*Before* is d3cbd2e1, which gave the same pages as 3222be88 to the byte on symmetric routes, `lab-web`'s and browsers' alike, and under 1% more for video. Times are geometric means. 960 pages are good to about 1.5%, and 30 transfers to about 3%.

## The account

A mean `lab-web` page on the five decoys, before. It takes 5.1 visits to `news` and 6.6 to `app`.

| | KB | Of the wire |
|---|---|---|
| Useful, with the programs' own TLS and HTTP | 2,389 | 53% |
| Room downward that comes after the page's end: 718 in `news`, 297 in `app`, 52 in `files` | 1,067 | 23% |
| Room downward during the page with nothing new to carry. A third holds copies | 467 | 10% |
| Room upward with nothing new to carry, nearly all in `app` | 215 | 5% |
| IP and TCP headers, and bare acknowledgements | 326 | 7% |
| Records' and frames' headers | 43 | 1% |
| Handshakes, and requests before the takeover | 36 | 1% |
| Bytes sent again as lost; listening (0.14 visits to `feed`) | Under 5 | |

The stand-in's certificates are shorter than real ones, and its plain visits are answered with two bytes. So it counts too little for handshakes, and for tries of untapped decoys.

| The decision that bought it | Visits | Room downward, KB | Used |
|---|---|---|---|
| A page begins: `app`, for its round trips | 5.8 | 711 | 45% |
| A page begins: `news`, on a guess | 0.35 | 202 | 43% |
| The first wave: `news` | 3.2 | 1,887 | 68% |
| The second wave: `news` | 1.5 | 887 | 63% |
| All else | 1.1 | 220 | 60% |

**The least that the frame allows** is about 1.12, with every record full. No planner comes near it on these decoys. An `app` visit lasts 4 s, and a third of `news`'s bytes come 1 to 5 s after its first page, while the median page is over in 2.7 s.
A page of 0.27 MB costs 1.9 MB, and one of 14 MB costs 17.9.

Transfers waste otherwise. An upload of 10 MB took 20 visits to `app`, which cost 3.7 MB and carried 0.6. A download of 50 MB filled nearly every record until its last byte, and then 11 MB more came.

## What had changed

| Symptom | Cause |
|---|---|
| The main number | Over many seeds nothing: 1.978 against 1.992 on 800 first pages, at the same median. But 0.6.0 spends more on short paths and less on long ones. With round trips of 40 to 60 ms it takes 5 to 8% more wire for 6% less wait, and from 80 ms on 1 to 5% less. A seed draws the decoys' distances for all its users, so near decoys would give the 2.02. That seed was not replayed |
| Mixed routes | Users without `app` pay 11% more for 3% less wait, and those without `news` 18% more for 11% less. The others are unchanged. The forecast has no sign for either lack |
| The lossy backplane | Not the loss: [a run of calls was taken for a page](../bugs/fixed/6381-a-run-of-calls-is-taken-for-a-page.md) |
| Uploads | The model shows no difference between the versions, but [one waste in both](../bugs/fixed/4011-uploads-take-more-wire.md) |
| Downloads | [They saved ports that were not scarce](../bugs/fixed/6380-downloads-save-ports-that-are-not-scarce.md) |
| The slowest pages | [They waited for second scenes again and again](../bugs/fixed/4010-slowest-pages-got-slower.md) |

## Each change alone

| Change | Measured on | Wire | Time |
|---|---|---|---|
| An upload's short queue counts for little | 33 uploads of 10 MB | 1.53; 1.38 | 18.4; 18.8 s |
| A port's price rises with the square of their use, and no room is ordered seconds ahead | 24 downloads of 50 MB | 1.33; 1.27 | 12.4; 11.6 s |
| ... the latter alone | | 1.22 | 12.9 s |
| ... no price at all for the first 40% of the ports, alone | | 1.35 | 11.3 s |
| A run of calls is served by its latest bytes | 1,500 calls | 3.58; 2.89 | 0.79; 0.71 s |
| A slow page's large backlog counts as a transfer's | 100 pages of over 4.5 MB | 1.349; 1.358 | 8.8; 8.1 s |

## Result

The model, on seeds that nothing was tuned to. Each cell is wire bytes for each useful one, and seconds.

| | Loads | 5b999a08 | Before | After |
|---|---|---|---|---|
| `lab-web` | 960 | 1.84; 3.20 | 1.88; 3.16 | 1.88; 3.12 |
| ... its middle third; p99, s | | 2.80; 12.7 | 2.78; 14.4 | 2.80; 12.8 |
| ... on mixed routes | 720 | 2.21; 3.75 | 2.35; 3.58 | **2.36**; 3.54 |
| Browsers' traces, five decoys, Chromium persona | 600 | | 2.16; 2.39 | 2.15; 2.39 |
| ... five surveyed sites | 400 | | 2.08; 2.76 | 2.07; 2.77 |
| Uploading 10 MB | 48 | 1.58; 18.1 | 1.56; 18.7 | 1.37; **19.4** |
| Downloading 50 MB | 16 | 1.28; 10.8 | 1.34; 11.5 | 1.26; 11.1 |
| ... 200 MB | 2 | | 1.16; 47 | 1.13; **50** |
| ... 20 MB within a window of 2 MB | 24 | | 1.36; 8.2 | 1.38; 8.0 |
| A video, and its start | 24 | | 2.45; 2.45 | 2.43; 2.45 |
| A run of calls | 2,000 | 2.61; 0.70 | 3.45; 0.82 | **2.85**; 0.72 |

The real daemons, on eight cores of a busy machine, once each. Eight users uploaded together, and downloaded four at a time. Each cell is wire, and the median user's Mbit/s.

| Seed | Version | Uploading 10 MB | Downloading 50 MB |
|---|---|---|---|
| 640217 | 3222be88 | 1.68; 3.6 | 1.34; 22. 1.33; 32 |
| | After | 1.39; 3.5 | 1.23; 32. 1.30; 33 |
| 915533 | 3222be88 | 1.51; 4.3 | 1.27; 31. 1.32; 25 |
| | After | 1.44; 4.0 | 1.28; 32. 1.27; 32 |
## What lost

| Attempt | Result |
|---|---|
| A page counts as slow sooner on short paths, and later on long ones | Under 80 ms, 2 to 4% less wire for 6 to 11% more wait. Above, 1 to 2% more for 1 to 3% less. It only moves the cost |
| Expect a large page's second wave during its first, since second scenes would then be used | Pages of over 4.5 MB were 22% quicker for 10% more wire. That is the usual price, and the wire has no room for it |
| Go back to a transfer's worth after 5 s, as 5b999a08 did after 7 | Those pages were 9% quicker for 3% more wire, which is 1% of all pages' |
| Also buy nothing for what may follow a large backlog | `lab-web` gained 0.2%, and browsers' pages took 1% longer |
| Begin a new page at a host's sixteenth stream, as 5b999a08 did | Calls took 5.1 wire bytes in place of 3.5, since each such page buys room anew |
| For a video, a light visit's bytes count three times | On the five decoys 4 to 10% less wire, with the same buffer. But on surveyed sites 28 videos stalled six times, against none |
| Without `app`: fit all 22 dials, on 2,700 loads | Half of the fitted step gave 13% less wire for 6% more wait. The fit was too short, and a quarter of its users and all its browsers had starved profiles |
| Without `app`: requests and answers count half, a flow costs a third, and a queue counts a fifth more | 6% less wire at the same wait, for 12% more flows. That is 1.6% on mixed routes, and needs a sign for the lack. **It is the best lead left** |

**Wrong guess:** that the account would show a waste in pages that is no trade, such as repeats, farewells or listening. It shows none. So pages stay on [their curve](page-frontier.md), where 1% of the wire buys about 1.4% of the median.
The main number's wire runs from 1.8 to 2.03 with the seed, at medians of 1.8 to 1.9 times the direct one. A margin of 5% on the wire would cost about 7% of the median, and so its other limit. That is [bug 6382](../bugs/open/6382-pages-have-no-margin-on-wire.md).
