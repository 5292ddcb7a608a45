# Bug 249: two paths to one decoy pass for jitter, and flows on the longer are answered too soon

**Found** by an independent tester (a model) that tried to break the fix of bug 141.

**Showed** with two paths to one address, of which the longer was the commoner. 60 of 143 and 19 of 119 refracted flows on it were answered up to 12 ms sooner than any packet could be,
and none of 66 ordinary ones. With one path it was 0 of 112.

**Cause.** The short path's samples lie below the median, and passed for the decoy's jitter. The least delay that is played fell with that, and the bound for a flow's own trips rose.

**Fix.** A flow's two trips, the SYN's and the hello's, share a path. So the jitter is at most what those differ by, over many flows. With the true jitter the paths fall apart, and a flow is played by those of its route's
samples that lie near its own quicker trip, once there are six. A SYN that its own hello shows to have met a queue is no sample, or stalls would make a path. The tester's script then had 0 of 173 such flows,
and 0 of 227 after a short spell on another way. Six of 472 flows stayed plain, all at the start.

Options that lost:

- Never to answer sooner than the flow's own quicker trip, less a margin. With a wide jitter that trip lies well above the path's least, by 0.8 of the jitter on average. A real flow has many later trips below it, and ours would have none.
  To refuse such flows would leave nine in ten plain at a jitter of 3 ms.
- To bound the jitter and keep one median. Nothing is early then, but users on the rarer path never get a flow.

**What a classifier sees.** On one path, next to nothing. Old and new code were given the same 50,000 drawn handshakes for each row, at a least round trip of 10 ms. The classifier itself was not run.

| Jitter, ms | Trips that stall, by 1 ms on average | Least played: old; new | Jitter played | Spread of the flows' means |
|---|---|---|---|---|
| 0.3 | None | 9.978; 9.978 | 0.301; 0.301 | 0.009; 0.009 |
| 3 | None | 10.091; 10.094 | 2.905; 2.902 | 0.093; 0.093 |
| 0.3 | 10% | 9.976; 9.977 | 0.320; 0.315 | 0.011; 0.025 |

The last figure is the cost of bug 141's rule: a flow that stalled twice is played up to 0.85 ms late. As many flows stayed plain as before.

**Limits.** Paths that differ by less than their jitter pass for one. A server whose acknowledgement of the hello varies widely by itself loosens the bound.

**Tests.** `FirstFlight.AFlowOnTheLongerOfTwoPathsIsNotPlayedByTheShorter`, and in `DistancesTest`: `EachOfTwoPathsIsPlayedAtItsOwnLength`, `AWideJitterOnOnePath*` and `SynsThatMetAQueueMakeNoPath`.
