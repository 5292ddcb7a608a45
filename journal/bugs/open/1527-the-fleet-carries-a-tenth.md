# Bug 1527: the full fleet has carried a quarter of its load at most (open)

**Found** by the [design load](../../runs/design-load.md), and once listed as K41.

**How it showed.** Of 3,000 pages a second 248 were carried, and 6% failed. Since flows that meet a queue are served, [64 cells](../../runs/cells.md) have carried 492 with 2.6% failed, and 817 with 13%.

**Cause.** A queue on the way to the decoys makes flows lose their races. No seat follows that queue, so clients fall back on the back-off of [bug 16](0016-admitted-users-time-out.md).

**Since then** such flows are [played](../../decisions/queued-paths.md), and late handoffs [are pressure](../../decisions/room-elsewhere.md). The design load has not been run again with the second.

**On 60 and 80 cells** it carried [744 and 926 at most](../../runs/cells-again.md). The second run's promise check also had 4 bare resets and 1 broken fallback, which were not traced.

**On 72 taps,** after the cures for stalls, it carried [1,004](../../runs/cells-under-stalls.md). What failed there is [bug 6460](6460-one-late-tap-takes-its-group-down.md).

**Test.** `BackOffTest.AnAdmittedUsersPagesLoad*` is the expected failure for one such user. `./run bench design_load` shows the whole.
