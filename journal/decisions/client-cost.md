# What a page costs the client's core

Subject: A relay's speed

The client's core was the dearest program in a load run, and it drains phones' batteries. The aim was half. **It fell to 0.64 on the lab's decoys and 0.61 on surveyed sites, so that is missed.**

## Method

`bench-tape` records with real client cores in virtual time. For this it ran on one thread, with 40 users who stay, 5 pages a second for 60 s, and seed 3. `perf` sampled stacks, and only those inside the client's core count.
The machine was a busy Intel Xeon VM, and each figure is of one run. The handoffs and the cover bytes came out the same to the last digit before and after.

A first profile was wrong. The recorder starts a thread for each 15 ms, and a clock that samples every 4 ms seldom fires in so short a life. It showed almost nothing but clients' starts.

## What each change gained

| Milliseconds a page | Five decoys, 11 flows | Surveyed, 37 flows |
|---|---|---|
| Before | 27 | 53 |
| The persona's hello was parsed whole for each record, to learn which TLS library it imitates. Now only its cipher suites are read | −3.2 | −4.0 |
| A deck's twelve cards were weighed one by one, each a chain of 132 dependent steps. Now they go side by side, and the compiler uses vectors | −4.2 | −10 |
| Every plan priced all decoys, to see whether withdrawn ones could be forgotten. Now it first asks whether there are any | −1.0 | −2.1 |
| ML-KEM's key: digests are fetched once, sums are reduced once, and sampling has no branch | −0.3 | −2.2 |
| After | 17 | 32 |

The changes went in together, so each gain is the fall of its own functions' samples. The rest of the difference is allocation and noise.

## What lost

- **Keeping each flow's timer in a table,** and skipping kinds of decoy that nobody lists, gained 1 to 3%. The timers' cost was cache misses, which moved to the next code that touched a flow.
- **Planning every 20 ms in place of 10** while packets come gained a further tenth, to 0.58 and 0.53. Browsers' pages in the model took as long as before: four medians moved by −1 to +3%. But eleven tests of the client failed, on pauses, refusals and caps, and were not traced. It was one constant, in `Client::with_flow`.

## What is left

On surveyed sites, checking the server's signature is 17%, ML-KEM 8% and the rest of the handshake 10%. No flow can skip them, since any flow may stay plain. Planning is 30%, with no function over 4%.
A surveyed page is dear because of its flows, so fewer flows are the next gain.
