# Bug 524: with its farewell blocked, a capped client leaves destinations waiting (open)

**Found** by an independent tester (a model), in the fix of [bug 418](bug-418-capped-client-leaves-destinations-waiting.md).

**How it shows.** Four users with a quiet stream lost every decoy but `feed` shortly before a cap of 6 MB. Their destinations were reset 0, 0.1, 6 and 65 s after their programs. None spent over 6.2 MB.
With no decoy blocked, all 22 destinations were reset within half a second.

**Cause.** The farewell's visits do not connect, and the listening visit has no room upward. So this is bug 418 again: that visit plays on, and counts as contact.

**Lead.** Leave the listening visit once both tries have failed. Bug 418's journal has the price: a censor who blocks some decoys could then see a visit cut short. It has not been built.

**Test.** `LongListener.NorIfTheDecoysWithRoomForTheFarewellAreBlocked` is expected to fail.
