# A browser's spare connections wait for the first

Subject: The client and the tunnel

**Problem.** On surveyed sites half of a page's 45 flows buy room upward, most of it for TLS hellos of 2 KB. A browser dials a new host up to six times, and then uses one connection if the host speaks HTTP/2.
[Holding the others' hellos](page-forecast.md#the-known-cures-and-the-order-of-bytes) had saved one flow, since each hello was sent in the end.

**Wrong guess:** that a browser finishes every connection that it has dialled. That was read from runs in which all dials succeeded at once. Behind a mock proxy that withheld its answer to the later dials,
Firefox hung up on all 56 within 10 ms of the first one's Finished, and Chromium on 22 of 23 within 5 ms.

**Design.** The relay dials each stream as before, but the program hears of a spare one's success only 30 ms after the first stream to that host has written again after its answer. Nothing waits if that stream
is not TLS, says nothing for 100 ms, takes 3 s or is closed. A stream that hears from its destination, or fails, is released at once. So no code is untrue, and only its time changes.

| The model, 576 or 864 loads of the tuning traces | Wait, s | MB | Flows |
|---|---|---|---|
| Chromium, surveyed: without; with | 2.27; 2.25 | 4.85; 4.54 | 44.9; 39.3 |
| Firefox, surveyed | 2.27; 2.26 | 4.88; 4.61 | 44.2; 39.1 |
| Chromium, five decoys | 1.88; 1.88 | 4.64; 4.67 | 14.4; 14.3 |

Over HTTP/1.1 the spare connections lose a round trip, which these figures include. To hold the dials themselves would spare the relay some connections, but cost those hosts two round trips. It was not built.
The first version waited 10 ms for the browser to hang up, which is too close to what Firefox takes. [The lab's figures](../runs/browsers.md#one-forecast) are for both changes together.
