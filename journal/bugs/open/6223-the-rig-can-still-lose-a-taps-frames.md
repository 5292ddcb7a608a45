# Bug 6223: the rig of `bench stalls` can still lose a few of a tap's frames

**Found by** the developer (a model) who built it, through the run's own count.

**How it showed.** `--only near --rate 6 --seed 418207`, on six cores of a busy machine, lost 33 frames from one tap's `west`, and called itself invalid. That was after [the far ends' rings were mended](../../decisions/stalls-bed.md#where-the-frames-went). Two runs with stalled taps lost none.

**Cause.** Not shown. The likeliest: one poll takes 64 datagrams from the backplane, and each can hold four Emits. That is 256 frames, which is the whole ring, before its core can empty it. The test's burst is of single frames, so it would not see that.

On a quiet machine, one of 39 runs lost frames: 12, from `west`.

**Left to try.** Pace the link simulator's release, so that a poll finds fewer than 64; or deal a tap's frames over two rings.

**Test.** None. A run that meets it fails as invalid.
