# Bug 5300: draining a group's only tap, as told, let decoys be heard

**Found by** a tester (a model), who followed the guides on the real programs.

**How it showed.** `drain` refused until traffic was routed off the tap, and the guide said the same. The decoy was then heard on 7 to 11 flows.

**Cause.** Only `roll` knew that a lone tap's flows must end before its routes move.

**Fix.** [One function](../../decisions/leaving-service.md) decides for both. A tap counts as lone if no other that covers its clients is listed as serving. It is drained with its routes on, and `drain` says when they may move.

**Cost.** `drain` no longer refuses such a tap, so its users wait until `resume`. It says so.

**Test.** `Drain.LetsTheFlowsOfTheLastTapEndBeforeItAsksForItsRoutesToMove`, and `tests/lab/test_drain.py`.
