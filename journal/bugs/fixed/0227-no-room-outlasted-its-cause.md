# Bug 227: `no room` refused a connection long after its cause had gone

**Found** by an independent tester (a model) that tried to break the fix of bug 7.

**Showed** for a user who came back 40 s after all decoys worked again: the first connection was refused at once, and the next was served.

**Cause.** Decoys are tried only while programs ask. The connection that started the trials was refused before the first could end.

**Fix.** After 30 s with no demand, the state refuses and resets nothing for 5 s.

**Cost.** Where the cause is still there, such a first try fails after 5 s, and costs the visits of that time ([bug 270](0270-retries-in-no-room-were-dear.md)). Where several decoys would help and only some work, 5 s may not reach one of those.

**Test.** `OnlyUploadsWork.TheFirstStreamAfterAPauseIsNotRefusedOnOldEvidence`.
