# A bed of real browsers

Subject: Testing

**Problem.** The scheduler was fitted to `lab-web`, whose pages have two waves, small hellos and one connection to a host. It took 1.8 times the direct time. In a trial, Chromium took 3 to 5 times,
but on six pages of one shape, all cold, with one direct run. Nothing could be tuned on that. The old traces were no better: manuals of 35 KB on one host, cut into rounds by the proxy that recorded them.

**Design.** [docs/traffic.md](../../docs/traffic.md#pages-for-real-browsers) describes the corpus and the method. These were the choices:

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
