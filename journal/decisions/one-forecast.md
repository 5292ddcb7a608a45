# One forecast for all programs

Subject: The client and the tunnel

**Problem.** Browsers had [the learned forecast](page-forecast.md), and `lab-web` and all other programs the old guesses, chosen by the size of the TLS hello. So the main number ran on rules that users did not get.
One network for both had been 5% slower at `lab-web`'s median.

**Design.** One network and one set of dials serve every page, and the guesses are deleted. Both were fitted to a mix: browsers' traces, `lab-web`, small pages, single transfers with and without TLS, and users who lack most decoys.
A fifth of each program's users had the other's hello, so that a hello's size tells the forecast how much room new streams need, and little about the page. The dials do not see it, but they do see how much a page has written.
The loss still differs: mostly the median for `lab-web`, which is what the main number is bound by, and mostly the mean for browsers.

## Method

The pages model loads 20 pages a second on a core, and two loads from the same state differ by 15%, so it cannot fit 300 numbers. [A sketch](../prototypes/page-sketch.patch) of the client that only counts bytes loads 500.
It has the real demand model, forecast, users and browsers, and copies of the chooser, the packing of records and the stand-in's TCP. For the same weights it agreed with the model within 2% on `lab-web`'s median and wire.
It has no working set, so it is 3 flows out on surveyed sites. **The shipped weights come from 1.6 million episodes in the sketch, with changes by hand between the fits and after the last.** `./run bench fit_pages` has the same loss on the slower model, and would need hours to match that.

| `lab-web` on the five decoys, in the sketch | Middle third, s | All pages, s | MB | Flows |
|---|---|---|---|---|
| The guesses; two samples | 2.74 to 2.77 | 3.19 to 3.23 | 4.55 to 4.59 | 12.2 |
| The network refitted, with the mean of the two old sets of dials | 2.81 | 2.96 | 4.82 | 12.6 |
| The dials fitted | 2.86 | 3.05 | 4.71 | 12.1 |
| A sharper step in patience for pages that will be slow, by hand | 2.83 | 3.14 | 4.61 | 12.3 |
| Fitted again, with the forecast's shape in time, and a loss that is nearer to the median | 2.72 | 3.02 | 4.66 | 12.0 |
| **By hand: a slow page's backlog counts for less** | 2.73 | 3.17 | 4.56 | 11.9 |

**The guesses were not better at forecasting.** They held the median by letting pages of 3 to 6 s wait for the second scenes of visits that are paid for. The fifth row makes such pages a fifth quicker for 3% more wire,
and is the better product. But `lab-web`'s wire was not to rise, so the last row gives that up, for browsers too.

**Wrong guess:** that more loads would move the curve. The first 250,000 gained 1% of the loss. The aim of 1.7 wire bytes and 10 flows at the same median needs about 17%. Together with [the earlier designs](page-frontier.md), that puts it out of a forecast's reach on these decoys.

## Result

The pages model, with the same users, pages and seeds. Each cell is before, and then after, with [spare dials held](spare-dials.md). Browsers replay their tuning traces.

| | Loads | Median, s | All pages, s | p99, s | MB | Flows |
|---|---|---|---|---|---|---|
| `lab-web`, first pages | 900 | 2.63; 2.65 | 3.06; 3.08 | 11.5; **15.1** | 4.35; 4.35 | 12.2; 12.3 |
| `lab-web`, later pages | 1,440 | 2.70; 2.72 | 3.17; 3.14 | 11.4; **14.2** | 4.46; 4.51 | 12.2; 12.1 |
| ... with the Chromium persona | 720 | 2.66; 2.71 | 3.19; 3.12 | 11.7; **14.1** | 4.62; 4.70 | 12.5; 12.4 |
| ... on mixed routes | 720 | 3.27; 3.02 | 3.76; 3.60 | 14.1; **17.6** | 5.78; **6.04** | 14.3; 14.5 |
| ... on the poor link | 384 | 8.27; **8.82** | 9.21; 9.56 | 48; **56** | 4.44; 4.40 | 12.2; 11.7 |
| ... on surveyed sites | 480 | 2.68; **2.86** | 2.94; 3.03 | 9.9; 9.6 | 4.62; 4.21 | 40.7; 28.1 |
| Chromium, five decoys | 864 | 1.99; 2.03 | 1.87; **2.02** | 6.8; **8.4** | 4.70; 4.47 | 14.5; 12.9 |
| Firefox, five decoys | 864 | 1.99; 2.05 | 1.91; **2.03** | 7.7; **9.3** | 4.64; 4.46 | 14.1; 12.9 |
| Chromium, surveyed | 576 | 2.30; 2.27 | 2.30; 2.21 | 9.0; 8.2 | 4.99; 4.70 | 45.9; 39.6 |
| Firefox, surveyed | 576 | 2.26; 2.27 | 2.26; 2.20 | 10.2; 9.6 | 4.97; 4.68 | 44.6; 39.3 |
| Chromium, five, mixed routes | 864 | 2.14; 2.14 | 2.17; 2.20 | 16.3; 14.5 | 5.96; 5.95 | 17.3; 16.0 |
| Chromium, surveyed, mixed routes | 576 | 2.69; 2.28 | 2.77; 2.35 | 17.8; 12.6 | 5.64; 5.47 | 64.2; 56.4 |
| Chromium, five, poor link | 288 | 6.27; 6.31 | 6.03; 6.03 | 42; 42 | 4.13; 3.99 | 14.6; 13.4 |
| Chromium, surveyed, poor link | 288 | 8.48; 7.59 | 8.17; 7.74 | 48; 50 | 3.66; 3.31 | 50.7; 45.4 |

"All pages" is the geometric mean. Medians and bytes are good to about 1.5%, so `lab-web`'s row is held only within that: its median and its wire each read about 1% higher.

**Longer paths.** The model's paths are shorter than the lab's, and with 30 ms more the median page counted as slow. It took 3.66 s against the guesses' 3.54, and with 70 ms more 5.05 against 4.83.
So the time at which a page counts as slow now grows with the round trip, from 90 ms on. The tables are from before that. From 83 ms on it gave 3.42 and 4.32 s, but for 4% and 9% more wire than the guesses.
With the real crowd (`./run bench relay --only pages --taps 2 --persona chromium --rates 5 --seed 111`, three cores, one run each, good to about 5%) the guesses had a median of 3.42 s at 1.71 wire bytes and 13.5 flows, and the shipped forecast 3.35 s at 1.69 and 14.3.

| Other uses, 12 users on the good link: seconds and MB, before; after | Five decoys | Surveyed |
|---|---|---|
| A new host that is dropped before a word, as Chromium's look for updates is | 1.10; 0.95 MB | 2.74; 0.30 MB |
| A page of 30 KB each minute, with a browser's hello | 1.12, 0.76; 0.99, 0.72 | 1.05, 0.60; 1.01, 0.45 |
| The same with libcurl's | 1.23, 0.47; 0.99, **0.62** | 0.69, 0.48; **0.99**, 0.31 |
| Sending 100 KB, with a browser's hello | 1.83, 1.45; 1.33, **2.13** | 2.63, 1.92; 2.93, 1.46 |
| Fetching 300 KB, with libcurl's | 1.33, 2.26; 1.48, 1.64 | 0.95, 1.80; **1.39**, 0.82 |
| A video's start. None stalled | 2.00; **2.38** s | 1.59; **2.28** s |
| A first byte after a relay's crash | 0.79; **0.91** s | 0.68; **1.11** s |

Until it writes, the look for updates is like any new page, so on the five decoys it still costs a megabyte. `refract-browser` could switch it off, but it also fetches the list of revoked certificates.

## What the guesses had hidden

The client's tests had only ever met the guesses, whose surplus of room covered these. Browsers had met them already.

| Fault | Rule now |
|---|---|
| Prices that were fitted to surveyed sites ran away where no decoy has room upward: a page of 1 MB took 6 s in place of 2 | That case has an input of its own, and was in the fit. Patience is kept between 0.25 and 3.2 |
| Behind a censor who freezes flows, a page took 7.3 s in place of 4.5 | Flows that are being broken are ordered with the thrift of a recovery |
| With starts 350 ms apart, light visits took every turn while half a megabyte waited | A flow also pays for its turn |
| [Bug 3900](../bugs/fixed/3900-a-damaged-bundle-was-not-asked-for-again.md) | |
