# Bug 6220: on stalling machines a stream can crawl for so long that its destination gives up

**Found by** the developer (a model) who added the promise check's part `cells`, in its first run: `./run bench promises --part cells --seed 620431`, on six cores of a busy machine.

**How it showed.** One stream had 534 of its 542 KB after 97 s, when the run ended. Its bytes were right and kept coming, with one gap of 11 s. The origin had sent them all and waited 60 s for the close, so the judge counts "a cut that the application never heard of". 42% of the flows with a gate stayed plain.
The same run had 6.3% of refracted flows change their flow label, against none of the ordinary ones. That has no target in this part, and was not traced either.

**Cause.** Not traced. The lab's routes are mixed, and a backplane of 8 ms loses every decoy within 4 ms, so that user may have had only decoys with little room.

A stall's plain flows also doubled the client's pause and rested its decoys, which [is mended](../../decisions/stalls-at-the-client.md) and would fit. That is a guess.

**Test.** None. It was seen once, and the part was not run again.
