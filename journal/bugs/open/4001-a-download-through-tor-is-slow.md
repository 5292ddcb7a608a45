# Bug 4001: a download through Tor takes five to seven times as long as directly (open)

**Found by** [`./run bench ways_in`](../../runs/browsers.md#ways-in), in one run: 5 MB took 10 to 13 s, and 1.9 s directly.

**Likely cause.** Tor's sender keeps a window of its own, and sends on only when the reader's acknowledgements have come back through the stream. The relay thus never has a long queue, and each window waits for room upward and then for room downward.

In virtual time, 5 MB on a stream that had been idle for 20 s, with a round trip of 80 ms and one small acknowledgement for each 25 KB; two seeds and two sets of decoys:

| The sender's window | Seconds |
|---|---|
| None, and no acknowledgements | 1.7 to 1.9 |
| None | 1.6 to 1.8 |
| 500 KB | 4.2 to 4.8 |
| 250 KB | 8.6 to 11.1 |

So such a window alone gives a slowdown of the size that was seen. The real Tor's was not measured, nor which of the two waits is the longer.

**Not fixed.** Nothing was tried.

**Test.** `WindowedDownload.TakesLittleLongerThanAnother` is the expected failure.
