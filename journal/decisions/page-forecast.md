# A learned forecast for browsers' pages

Subject: The client and the tunnel

**Problem.** The guesses about a page were fitted to `lab-web`, which has two waves and hellos of 517 bytes. A browser has up to six waves, and sends 36 KB a page, most of it hellos of 2 KB.
On a quiet machine the programs of 5b999a08 took 2.65 times the direct time with Chromium and 2.17 with Firefox, on the five decoys. On surveyed sites a page took over 70 flows.

**Method.** Unless the lab is named, figures are the [model's](browser-bed.md), for Chromium's tuning traces on the good link, with 400 to 800 loads each. *Wait* is the geometric mean, and is good to about 1.5%.
Along the curve, 1% more wire buys about 1.1% of the wait on the five decoys and 0.6% on surveyed sites. Designs are compared by sweeping the thrift to equal wire.
[The run](../runs/browsers.md) has the lab's figures for held-out pages.

## The known cures, and the order of bytes

| Alone | Five: wait, MB, flows | Surveyed: wait, MB, flows | |
|---|---|---|---|
| Before | 2.71, 4.34, 13.6 | 2.67, 5.25, 72 | |
| A stream after 1 s of quiet begins a page | 2.70, 4.35, 13.6 | | Kept. These users read for 5 s or more, so it cannot show |
| Traffic to three hosts is no video or download | 2.84, 4.20, 12.9 | | Kept. It only moves along the curve |
| Chromium is told that its network is fast | 2.28, 4.40, 12.7 | | Kept |
| **Those three** | 2.31, 4.19, 12.1 | 2.31, 5.63, 63 | |
| ... and expect a hello for each new stream | 2.29, 4.26, 12.2 | 2.27, 5.44, 63 | Left to the forecast |
| ... and the client sends its shortest stream first | 2.33, 4.17, 12.1 | 2.18, 5.21, 63 | |
| ... or only those of up to 1,400 bytes; 700 | | 2.21, 5.14, 63; 2.27, 5.51, 64 | 1,400 is kept, since it sorts nothing |
| ... and the relay sends its shortest stream first; its youngest | 2.34, 4.22; 2.37, 4.22 | | No gain |

The model was thought to overstate what Chromium's flag would gain. It does not: with the three cures the lab gave a median of 2.17 s on the tuning sites, where the model has 2.39.
The model no longer rations Chromium's images.

**Spare connections.** A browser dials up to six times for a host before it learns that one connection will do. With an oracle that spared those, surveyed pages took 9% less wire and 7 fewer flows.
The client cannot see which protocol was agreed. Holding such a stream's hello until nothing else waited gained 2% of the wire, and holding it for 1.5 s, or until the host acted as HTTP/1.1 does, 4%.
Both saved one flow, since the hello is sent in the end. Neither is kept. A limit of three connections to a host, which Firefox allows, cost 6% of the wait and 60% at p99.

## The forecast

The chooser is unchanged but for its inputs. For a browser's page, they come from two learned parts, in `page_forecast.cpp`:

- **A network** with 28 inputs and 24 hidden units. It sees sizes, counts and times, and gives the bytes each way that will come within eight spans of up to 5.6 s, at the 40th and 75th percentile, and the exchanges.
  It is fitted to what really followed each forecast in the model, on pages newly drawn from the tuning corpus.
- **22 dials,** which say how much of that to believe, and what waiting, bytes and flows cost. Each is a weighted sum of seven of the inputs. An evolution strategy moves them, loading each page twice from the same state.

`./run bench fit_pages network dials` fits both. Its budgets for each kind of user are in `bench/page_fit/crowd.py`.

| | Five: wait, p99, MB, flows | Surveyed: wait, p99, MB, flows |
|---|---|---|
| Before | 2.75, 15.7, 4.32, 13.5 | 2.71, 13.8, 5.30, 72 |
| The cures, and requests first | 2.32, 10.3, 4.19, 12.2 | 2.22, 9.2, 5.29, 64 |
| The network, believed in full | 1.52, 6.0, 9.79, 30 | |
| With dials set by hand | 2.03, 7.4, 4.39, 13.0 | 1.88, 7.3, 5.92, 66 |
| Fitted, thrifty | 2.17, 8.1, 4.15, 11.9 | 2.32, 9.2, 3.94, 53 |
| **Fitted as shipped** | 1.92, 7.0, 4.61, 14.4 | 2.29, 8.6, 5.00, 46 |

So at equal wire the forecast alone gains 8% on the five decoys, and about a fifth at p99. On surveyed sites it gains about 10%, and all of that is spent on fewer flows.

**Wrong guess:** that fitting the dials would move the curve. Some 100,000 loads moved it by 1 or 2%. They mostly choose the point on it.

**The aim of 40 flows is missed.** About 24 of the 46 are visits to `postgres`, which brings 2 KB of room upward, and 12 are to `gallery`, the lightest. Half of the room upward arrives when nothing waits for it.
Acknowledgements take under 3%. Going from 50 flows to 46 cost 6% of the wait and 5% more wire. With the [lasting sites](lasting-bed.md) added, two of which take uploads, a page took 2.06 s and 37 flows, but 6.1 MB, or 3.1 for each useful byte.
Their light sockets bring only a few kilobytes upward in a minute, so they are no standing room for pages, and none is ordered for that.

## Other programs kept the guesses

[One forecast](one-forecast.md) has since replaced this.

One network for all programs was built, with a set of dials for each kind (a3708f11). On `lab-web` it lost: at equal wire its wait was 3% shorter, but its median 5% longer, which is what the main number is bound by.
The guesses had been fitted to that median with three million loads, at the cost of large pages.

So a burst gets the learned forecast only if a stream that writes in it began with a hello of 1,400 to 2,800 bytes, as post-quantum TLS does. **The main number therefore runs on other guesses than browsers do.**
Any program with such a hello counts as a browser. Pages like `lab-web`'s then took 3% less time for 17% more wire on the five decoys, and 14% more time for a quarter fewer flows on surveyed sites.

| A browser's other uses, on the five decoys: guesses; learned | Seconds | MB |
|---|---|---|
| A page of 30 KB each minute | 1.26; 1.09 | 0.52; 0.75 |
| Sending 100 KB | 1.41; 2.04 | 1.97; 1.59 |
| Fetching 10 MB | 3.84; 3.81 | 18.8; 18.6 |
| A video's start, and all its data. None stalled | 2.21; 2.23 | 18.4; 17.9 |
| A connection that is dropped before a word | | 1.5; 1.5 |

The last row is not cured: until its hello, such a connection looks like any new page.
In the corpus a known host always means a cached page, and servers answer at once. The network has learned both, and real sites were not tried.

## What lost

Both are in b3512347, in the model only. Each had the network fitted anew for it, and the same dials.

| At equal wire, against the forecast alone | Five: all pages; cold ones | Surveyed | Why not |
|---|---|---|---|
| The browser says, with no delay, whether a page is loading | -2%; no clear change | -4% | The traffic shows a page's start at the same moment, and its end soon after. It would need an extension for each browser |
| Success before the relay has connected | -6%; -13% | -5% | See below |

Early success is the best lead that is left. But Chromium cannot ask for it in SOCKS, so it needs a second port that the launcher must know of.
And a stream that has sent bytes cannot move to another relay, so a page that begins just after a crash would fail where it now waits. A trial with real Chromium and the old guesses had gained nothing.
