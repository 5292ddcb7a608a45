# Bug 1921: a successor held back its own resets (fixed)

**Found by** the promise check, as five `died_without_cause` in `overlapping` 736402, shortly after f3b25a7a. A second run of that seed had two, which a developer (a model) traced.

**How it showed.** A successor sent the gate a reset at once, and another for each try of the client. None reached the censor. A try drew a reset only 8 to 16 s later.

**Cause.** The gate was sound. All 11 captured resets bore `kPlayedLoss`, which tells it to drop them.
Both successors had started after their flow, and so [doubted](1762-a-new-successor-left-a-gap.md) that the client had the first bytes. They then [aborted](../open/2100-a-successor-aborts-on-a-guess.md).
`Voice::would_show_gap` holds back all that lies beyond those bytes until the socket takes an acknowledgement of them, and a closed socket takes none.

**Fix.** A RST without ACK passes. Its number is the one that the client has just acknowledged, so it shows no gap.

**Cost.** None.

**Test.** `DoubtedStart.AClientIsResetOnceTheSuccessorHasGivenUp`. `./run bench promises --again` has the seed.
