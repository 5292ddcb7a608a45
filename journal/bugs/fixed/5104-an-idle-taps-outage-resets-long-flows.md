# Bug 5104: the outage of a tap that no route crosses resets long flows (fixed)

**Found by** a tester (a model), on the running programs.

**How it showed.** With no warden, a tap that was neither gate nor up tap was cut off for 70 s. 28 of 34 refracted flows that reached the age of 160 s drew a bare reset. No ordinary connection failed, so that marks their users.

**Cause.** `Notices::outlives_an_entry` gives a flow of over 140 s up once any tap of its group misses a renewal, since that tap may forget it ([bug 85](../fixed/0085-owned-entry-lapses.md)).

**Fix.** 5 s before that, the owner closes the flow as its decoy closes an idle connection. The time at which it gives the flow up has not moved, so P1 rests on nothing new.

To let the flow go on, every tap would have to keep an entry that nobody renews, and a relay would have to know that it does. That was not built.

**Cost.** Such a visit ends sooner than its script, and so do all the group's flows of that age. A tap that returns in those 5 s no longer saves them.

**Test.** `VoiceTest.AnOldFlowIsClosedAsByItsDecoyWhenAnIdleTapIsAway`.
