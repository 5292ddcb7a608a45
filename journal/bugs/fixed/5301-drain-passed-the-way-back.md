# Bug 5301: `drain` passed a tap that carried only the way back

**Found by** a tester (a model), who followed the guides on the real programs.

**How it showed.** On a split route it called the tap idle, and no page came afterwards. Once `roll --detach` emptied a quiet tap whose dead warden had closed nothing.

**Cause.** It counted only tags, for 2 s, and only after the drain had begun.

**Fix.** A tap is watched for 3 s before its drain, and until it is idle: for tags, for diverted packets and for granted claims. A roll with no `--routes` needs the warden's word that the link is closed.

**Cost.** A tap's drain takes at least 3 s. Users who send nothing in that time still go unseen.

**Test.** `Drain.CallsNoTapIdleThatUsersCrossAndLeavesItInService`, `Roll.EmptiesNoQuietTapWhoseLinkNobodyHasClosed`, and `tests/lab/test_drain.py`.
