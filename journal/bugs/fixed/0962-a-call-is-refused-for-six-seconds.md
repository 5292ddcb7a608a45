# Bug 962: after a relay's crash a call was refused for 5.5 s

**Found** by a model's review, and shown by a tester (a model).

**Cause.** The device's periodic sweep overwrote the earlier deadline of a lost association.

**Fix.** The next sweep is no later than any association's end. The tester's script now sees 0.9 s.

**Test.** `DeviceTest.ASweepDoesNotPutOffTheReplacementOfALostAssociation`.
