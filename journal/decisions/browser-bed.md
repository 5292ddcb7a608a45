# A bed of real browsers

Subject: Testing

**Problem.** The scheduler was fitted to `lab-web`, whose pages have two waves, small hellos and one connection to a host. It took 1.8 times the direct time. In a trial, Chromium took 3 to 5 times,
but on six pages of one shape, all cold, with one direct run. Nothing could be tuned on that. The old traces were no better: manuals of 35 KB on one host, cut into rounds by the proxy that recorded them.

**Design.** [docs/reference/traffic.md](../../docs/reference/traffic.md#pages-for-real-browsers) describes the corpus and the method. These were the choices:

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How a page reports | The DevTools pipe and Marionette, which pass no proxy | The trial's pages posted their times, which woke the scheduler while the user read |
| How bytes are checked | Each file is read back from the cache after the load. One that had to be fetched again fails the load | Integrity attributes do not cover images, and their CORS mode changes which connections a browser uses |
| Hosts | A port for each | With one address and one certificate, a direct browser joins all hosts' connections |
| Sizes | Evenly spread over the published percentiles | Independent draws, with which the median of 20 sites would swing from seed to seed |
| Traces | Requests with their dependencies, and the browser's rules for dialling | Bytes on sockets, which freeze how many connections the browser opened. That depends on how slow the proxy is |
| Shadowsocks's server | Beside the origin, which flatters it | At a relay's place, which needs routes that the lab lacks |

None of the options in the last column was built here.

**What went wrong.** Browsers refuse port 10080, so one site failed on every way. Firefox lists no image that it has in memory, and hides the sizes of other hosts' files.
`ss-local` listens on `::1` if its server has an IPv6 address. Marionette returns nothing at once if its scripts have no time limit.
In the first run all labs stalled at the same moments, for up to 40 s. A busy disk was the first guess, and the profiles moved to memory, where `refract-browser` keeps them too. The stalls came again.
The host's withheld time adds up to about their length, so each load now records it.

## Fitting the model

The sizes of hellos and requests were read from a capture. Two numbers were fitted, on the tuning sites of seed 5803 and the good link. Each cell is the model's median over the lab's, from one replay, which is good to about 0.05.

| | Chromium: five | Surveyed | Shadowsocks | Firefox: five | Surveyed | Shadowsocks |
|---|---|---|---|---|---|---|
| Dependencies and dialling; 14 images at once in Chromium | 0.88 | 0.73 | 0.86 | 0.97 | 0.89 | 0.89 |
| Idle connections close when they really do; 25 ms to act on an answer | 0.88 | 0.81 | | 0.95 | 0.96 | 0.92 |
| 35 ms; 8 images | 1.02 | 0.88 | 0.94 | | | |
| 35 ms; 5 images | 1.28 | 1.07 | 1.07 | | | |
| **35 ms; 7 images** (two replays) | 0.99 | 0.95 | 1.01 | 1.05 | 0.95 | 0.97 |

With the last row, wire bytes were 0.92 to 0.99 of the lab's, and flows 0.89 to 1.01. The second row raised the flows on surveyed sites from 0.83 to 0.89 and 0.96.
The seven images stand for all of Chromium's rationing, on every way, so the model overstates what lifting it would gain. The 35 ms include the wait for a busy core.
The model answers HTTP/2 requests in order, and loses no handoff, while 11% of the lab's flows stayed plain in one look at a starved run. A load costs it about 90 ms of a core, with no function above a tenth of that.

On the held-out sites of seed 5802, with nothing changed, the model's medians over the lab's were as below. The host withheld 15 to 20% of the cores in that run, against 7% in the one that was fitted to.
That may be the whole gap, since Firefox missed as widely with Shadowsocks, but no quiet run has shown it. The poor link was not fitted, and the held-out traces come from this run.

| | Five | Surveyed | Shadowsocks | Direct | Wire: five; surveyed | Flows: five; surveyed |
|---|---|---|---|---|---|---|
| Chromium | 0.75 | 0.78 | 0.93 | 1.08 | 0.82; 1.08 | 0.94; 1.04 |
| Firefox | 0.91 | 0.92 | 0.73 | 0.76 | 0.85; 1.09 | 0.84; 0.94 |

## The first runs

All are of the programs of f4a0e776, on five shared cores. [A later entry](../runs/browsers.md#the-first-run-on-a-starved-host) has seed 5802. Seeds 5801 and 5803 had the tuning sites. Medians on the good link, Chromium and then Firefox:

| Seed | Withheld | Direct | Shadowsocks | Five decoys | Surveyed | Note |
|---|---|---|---|---|---|---|
| 5801 | 11 to 14% | 1.90; 1.45 | Broke down | 3.66; 3.01 | 4.28; 3.19 | 32 browsers at once, which slowed the direct loads. One site had the refused port. Four other loads failed on surveyed sites |
| 5803 | 7% | Not run | 1.23; 1.11 | 2.95; 2.51 | 2.95; 2.36 | One load of 192 failed on each station, during a stall of all three labs |
| 5804 | 19 to 20% | 1.65; 1.35 | 1.48; 1.31 | Stopped | Stopped | Held-out sites, in the hope of a quiet host. A quarter of the loads lost a quarter of the cores |

These ratios are lower than the trial's, partly because half of the pages are cached and a sixth are small. Cold pages took 2.4 to 3.0 times as long as by Shadowsocks or directly with seeds 5802 and 5803.
One load on the poor link failed in the held-out run, with Chromium on surveyed sites: a script was not in the cache afterwards. That was not traced.
A lead for the scheduler: in a first try, two cached pages of 0.5 and 1.3 MB took Chromium 11 and 13 s on surveyed sites, twice as long as the cold pages before them, with fewer flows.
