# Bug 550: the back-off delays the search for other decoys

**Found** by a developer (a model), when a changed constant of the scheduler made `WorkingSet.ReplacesMembersThatStopWorking` fail.

**Showed** in the model, when every decoy that a user has visited leaves the taps at once. Of 12 users, 2 waited 11 and 12 s for the next page; the median was under 2 s.

**Likely cause.** Plain flows to decoys that have worked count as the station's refusals, and each doubles the pause between flows. The slow users' flows were up to 3.1 s apart, which is the longest such pause.

**Fix.** A challenger that had just worked was dropped for being farther away than the best of its kind, though that one was failing. Both now stay, and are used. None of the test's 40 users then waits 10 s.

**Left.** The back-off is as it was, and with an earlier fit of the scheduler 2 of 24 users still waited over 10 s. If it shows again, exempt a few tries at decoys that have never been tried. That must not undo what the back-off does for an [overloaded](../../decisions/overload.md) station.

**Test.** `WorkingSet.EveryUserSoonReplacesMembersThatAllStopAtOnce`.
