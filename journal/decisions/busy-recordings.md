# Profiles from a busy machine

Subject: Cover

## Problem

With profiles that were recorded beside four spinning processes for each core, two lab tests failed. The recorded programs had stood still for up to 2 s at any
point, and the learner kept that as their habit. Of the visits to `news`:

| | Idle machine | Four spinners a core | Eleven |
|---|---|---|---|
| Time to compute the Finished, p50 | 2.3 ms | 543 ms | 2,658 ms |
| Scenes in a visit, at most | 2 | 4 | 14 |
| Length of a drawn visit, p50 | 0.27 s | 3.1 s | 3.8 s |

- A client that stalls after its request acknowledges `SETTINGS` only once the document has come, in one turn with the next requests. An idle one never does, which is a fixed tell.
- Flights of seconds outlast a relay's watch, so flows fell back.
- A request that was held up within a page shared its table of gaps with the pauses between pages, so 10 ms could be played as 3 s.
- A frozen flow counted as useful for as long as the client wrote on it, and calls that go by the clock write to the visit's end. Its room seemed always just about to come, so no flow replaced it. Any profile shows this; slow ones made it last.

## Options

| | Verdict |
|---|---|
| Refuse the capture | An operator would have no profile until the machine is idle. Not built |
| Leave out each visit with a stall | Nine in ten had one in the hello alone, and the rest lean to short visits. Not built |
| Call every long gap a stall | Servers look answers up, and browsers parse. Not built |
| Find out from the first writes whether a side stalled, and only then repair its gaps | Chosen. An idle machine's profile stays as it was |

The first repair asked of every kind of step that a tenth came at once. With eleven spinners fewer requests did, and stalls of seconds stayed. Only answers and endings are asked that now.

## Measured

After the repair the four-spinner profile has 2.4 ms, 2 scenes and 0.26 s. With eleven the scenes are right, but a late close still stretches visits to 3.6 s.

Seconds to download 600 KB over flows that freeze after 12 KB, in the client tests' virtual network with the lab's `news`, `files` and `app`, on eight seeds:

| Recorded with | Before | Repaired profiles | And the client's two changes |
|---|---|---|---|
| No spinner | 23 to 31 | | 16 to 22 |
| Four | 36 to 45 | 20 to 36 | 16 to 23 |
| Eleven | 39 to 62 | 24 to 35 | 15 to 24 |

A stalled server answers several calls in one record, and such calls cannot be drawn apart. They are played in bursts, which a classifier can tell.
