# Cover: what a flow plays

Subject: Cover

## The problem

Sizes and times must come from real visits, yet the classifier looks for repetition between flows. A full test holds about as many
refracted flows to a decoy as its profile has recordings, 3,000. Replayed whole, 63% of them (1 - 1/e) would have an exact twin,
where ordinary visits to `news` or `app` never do.

## Options

| Option | Against it |
|---|---|
| Replay whole visits, with gaps redrawn | Twins. We saw this by accident, when a bug left clients on the 12-visit starter: the distance to the nearest other flow alone then told `photos` at 80% and `feed` at 85%. |
| Fit a model to each decoy | It needs code for each site, and cannot give the exact sizes of files, which recur in ordinary flows too. |
| Swap bytes in a live visit to the decoy | Every byte would cross the decoy's link, and the flow would be as slow as the published systems that do so. Not built. |
| **Recombine scenes** | Chosen. It knows HTTP but no site. |

## What recombining took

- **Scenes alone were not enough for pages.** A page and its objects are one scene, and no two real `news` pages share a list. But nginx
  writes most objects in records of their own, so those are now reordered and replaced. Replacing all of them would have been a tell too: by
  arithmetic, the most popular object is in nine real pages of ten and would have been in six. So popular objects only move.
- **Free sizes.** A size moves by rank among its kind, not by a percentage, so that a constant stays constant and a uniform range keeps its
  edges.
- **Pauses are shuffled, not redrawn.** Redrawn, the events of a 10 to 30 s stream would add up to lengths that never occur.
- **A fixed order of steps** lets a successor find its place from two byte offsets. The order of independent steps depends on the round trip,
  so the seed carries that.
- **Writes, not packets.** A record that waited for the congestion window left when an ACK came, not when it was written. The learner takes
  such a gap from like records that did not wait, and TCP puts the waiting back.
- **Two captures.** The path's jitter is about 0.5 ms and nginx thinks for 0.1 ms. Gaps learned from the far end would add that jitter twice.

## Wrong guesses

- That a server's gap counts from its own last record. Caddy sends its ticket a round trip before the client's Finished, so its SETTINGS
  came a round trip late: 99% on that one feature.
- That a RST_STREAM near the end means the visitor gave up. libcurl resets streams whose body it already has. About one visit in seven then
  closed by the clock, before the last records had arrived on a slow link.
- That every scene must be kept. Capping each pool at 10,000 scenes took `app` from 1.6 MB to 0.7 MB.
