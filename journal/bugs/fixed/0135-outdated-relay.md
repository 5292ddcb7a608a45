# Bug 135: a relay that had missed a change drew and refused every new user

**Found** by an independent tester (a model) that tested the operator's tools.

**Showed** when one of two relays was off during `key rotate`, or while a decoy was relearned, and came back. Four of four new users got no page, beside an idle relay that had the change.

**Cause.** Taps chose by load, and a relay that refuses everyone has none. The case of the key went away when bundles began to wait for every node to have their key. That of the profile did not.

**Fix.** A relay keeps a fading count of the flows that asked for a key, profile or decoy that it lacks, and its pings carry the number of binary digits in it, in four bits of `load` that were
always zero. A tap passes over a relay that has two digits more than the lowest, however near or idle it is. The count is the whole relay's, so 64 shards need no more tries than one.

The same held for a relay that had missed a change of taps, or did not hear one of them: if it was the nearest, it drew everyone. Its pings show both, and both now count in that comparison.

Options that lost:

- A generation of the files in each ping. The fleet file has none, copies may be made by hand, and the ping has no room left.
- To stop accepting after such a refusal. Clients with an old bundle cause the same refusal, and anyone could then close every relay. A comparison always leaves one open.
- To count refusals of every kind. Lost races and silent taps would then drown the choice by load and distance.

**Cost.** The first three tries still fail, and about two more a minute. Clients that are out of date can send new users to a farther or busier relay that still accepts them.
A tap reads every shard's load for each new tunnel. A tap of 0.3.0 takes the bits for load, and so avoids such a relay too.

**Tests.** `AdmissionTest.EveryShardTellsOfTheFlowsThatAskedItsRelayForWhatItLacks`, `RouteGroups.ARelayThatIsOutOfDateDrawsNobodyThoughItIsIdleAndNear`, `NorDoesOneThatLacksATapOrListsOthers` and `ClientsThatAreOutOfDateChangeNoChoice`.
