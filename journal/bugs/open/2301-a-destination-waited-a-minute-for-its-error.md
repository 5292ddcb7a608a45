# Bug 2301: an end waited over a minute for its error (open)

**Found by** the promise check, on seed 419263.

**How it showed.** As one `silent_cut` in `egress` 419290. The program had its whole answer, and the destination none of the upload. Both got an error in the end.

**Cause.** Not traced.

**Fix.** None has been tried.

**Others that were not traced.** [Eighty cells](../../runs/cells-again.md#the-promises) had 12 `silent_cut` and 2 `long_wait` in a collapsed fleet, of which a third of the relays lost power. Their records are gone, so nothing shows that they share a cause with this one.

**Test.** None, since no cause is known that could be staged. `./run bench promises --again` has the seed.
