# Bug 550: the back-off delays the search for other decoys (open)

**Found** by a developer (a model), when a changed constant of the scheduler made `WorkingSet.ReplacesMembersThatStopWorking` fail.

**Shows** in the model, when every decoy that a user has visited leaves the taps at once. Of 12 users, 2 waited 11 and 12 s for the next page; the median was under 2 s.

**Likely cause.** Plain flows to decoys that have worked count as the station's refusals, and each doubles the pause between flows. The slow users' flows were up to 3.1 s apart, which is the longest such pause.

**Lead.** It is not built. Exempt a few tries at decoys that have never been tried. That must not undo what the back-off does for an [overloaded](overload.md) station.

**Test.** `WorkingSet.EveryUserSoonReplacesMembersThatAllStopAtOnce`, expected to fail.
