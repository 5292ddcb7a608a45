# The fleet in cells, with its hosts' stalls on record

Subject: Scale, and versions compared

## The question

[Eighty cells failed 30% of their pages](cells-again.md) on hosts that withheld much of their time. One machine [reproduces that](stalls-of-060.md) with stalls of 40 ms, but that length is a guess.
How long do real hosts stall, and is that longer than the cures bridge? Only real, separate machines can say.

The plan is eight cells and 20 relays, first with 0.6.0 alone, for the stalls' lengths, and then old and new at once. Only if the new holds there does the full size run, with a crash of a third of the relays.
