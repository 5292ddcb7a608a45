# Bug 70: aborted dials kept their places, and healthy streams were refused

**Found** by an independent tester (a model) that tested the system under stress.

**Showed** after a program had reset over 512 streams to a host that drops SYNs. The next was refused, though none was open.

**Cause.** The client freed a place once its reset was acknowledged. The relay kept dialling, to deliver the bytes that came before that.

**Fix.** The client counts a stream until the relay says that it is done with it. And since the fix of bug 20 no byte comes before the dial's end, so a reset ends it at once.

**Test.** `SessionTest.AnAbortedStreamKeepsItsPlaceAtTheClientWhileItHasOneAtTheRelay`.
