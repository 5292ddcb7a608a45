# Bug 21: a packet that the backplane loses leaves a mark

**Found** by the project's own promise check.

**Showed** as skipped IP IDs in 0.7 to 2.8% of refracted flows against none of the ordinary ones, and changed flow labels in 2.2 to 7.1% against at most 0.3%,
when a tap is cut off or the backplane loses datagrams.

**Cause.** A lost Emit has used its IP ID, and the timeout that follows changes the IPv6 flow label. Both are true marks of a loss, but ordinary flows on that link had none.

**Open.** Sending every Emit twice adds load just when the backplane is congested, and no repeat hides the stall of a cut. Nothing was built.
`./run bench promises` used to exit 0 when it missed these targets, and now exits 1.

**Test.** `test_a_cut_of_the_backplane_leaves_no_mark_in_the_headers` in `tests/sim/test_campaigns.py`, a strict expected failure.
