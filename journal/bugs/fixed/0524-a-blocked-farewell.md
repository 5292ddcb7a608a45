# Bug 524: with its farewell blocked, a capped client leaves destinations waiting

**Found** by an independent tester (a model), in the fix of [bug 418](0418-capped-client-leaves-destinations-waiting.md).

**How it shows.** Four users with a quiet stream lost every decoy but `feed` shortly before a cap of 6 MB. Their destinations were reset 0, 0.1, 6 and 65 s after their programs. None spent over 6.2 MB.
With no decoy blocked, all 22 destinations were reset within half a second.

**Cause.** The farewell's visits do not connect, and the listening visit has no room upward. So this is bug 418 again: that visit plays on, and counts as contact.

**Fix.** At the cap, the client leaves an older visit on which the relay speaks once the farewell is overdue, which is after six round trips and at least a second. The relay then sees a client that has gone.

**Cost.** A censor who blocks every decoy with room upward sees a capped user leave one visit early, as it does whenever a user closes the client. A farewell that arrives cuts no visit short.

**Since replaced,** as destinations could still wait over a minute: [bug 671](0671-late-error-at-the-cap.md).

**Tests.** `LongListener.NorIfTheDecoysWithRoomForTheFarewellAreBlocked` and `LongListener.AFarewellThatArrivesCutsNoVisitShort`.
