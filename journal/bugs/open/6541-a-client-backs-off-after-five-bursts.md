# Bug 6541: a client backs off from a silent refusal only after five bursts (open)

**Found by** a developer (a model), in [a check of changed tests](../../runs/check-of-tests-after-the-stalls.md).

**How it shows.** Twelve flows that start together are all refused, and none has been taken over for a minute. The pause between flows used to exceed 3 s then. After one to five such bursts it is now 3 ms, 3 ms, 24 ms, 384 ms and over 3 s. So a station that is overloaded and cannot say so gets some 60 flows from a busy client, where it got 12.

**Cause.** A choice: [a stall's plain flows count once](../../decisions/stalls-at-the-client.md), since a stall takes a whole burst too, and the long pause cost pages seconds. That entry has the weights that were tried.

**A lead,** not tried. A burst could count in full when no flow has been taken over for long. But a page after a quiet minute that meets a stall looks the same.

**Test.** `AssessmentTest.OneBurstOfRefusalsStopsAClientThatNothingHasServedForAMinute`, expected to fail. It has the earlier test's bound.
