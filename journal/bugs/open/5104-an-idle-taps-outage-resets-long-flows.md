# Bug 5104: the outage of a tap that no route crosses resets long flows (open)

**Found by** a tester (a model), on the running programs.

**How it shows.** With no warden, a tap that was neither gate nor up tap was cut off for 70 s. 28 of 34 refracted flows that reached the age of 160 s drew a bare reset. No ordinary connection failed, so that marks their users.

**Cause.** `Notices::outlives_an_entry` gives a flow of over 140 s up once any tap of its group misses a renewal, since that tap may forget it ([bug 85](../fixed/0085-owned-entry-lapses.md)).

**Not yet tried.** End such a visit with the decoy's own close, or have a tap that was away so long catch up afresh.

**Test,** expected to fail: `VoiceTest.AnOldFlowGoesOnOrIsClosedAsByItsDecoy*`.
