# Bug 5303: a corrected `roll` routed traffic onto a detached tap

**Found by** a tester (a model), who followed the guides on the real programs.

**How it showed.** The first command failed after `$DETACH`. The corrected one skipped the tap as down and turned its routes on, and 0 of 4 ordinary visits worked.

**Cause.** A new command cleared what the note said of restarts, but not of routes, and routes came back whatever the tap's state.

**Fix.** Routes go only onto a tap that is in service. The note also says that the tap was idle when the command ran, so the next roll may run its command for it although it is down.

**Test.** `Roll.StartsATapThatAFailedCommandLeftDownBeforeItGivesItRoutes` and `Roll.DoesNoHarmWhateverBefallsItAndEndsOnceThatIsOver`.
