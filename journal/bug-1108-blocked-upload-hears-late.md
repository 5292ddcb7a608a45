# Bug 1108: a blocked upload hears late that its relay's uplink is dead

**Found by** a developer (a model), as the cost of the fix of [bug 1222](bug-1222-uplink-outage-cuts-a-closed-upload.md).

**How it showed.** The uplink dies during an upload, which has no error a minute later. It waits until the relay's TCP gives up, as in 0.5.0, where that took 16 minutes.

**Cause.** The relay cannot tell a program that waits from one that has written all and gone, whose bytes an error would lose. Loss is the worse fault.

**Not fixed.** The client would have to give its program the error and keep the bytes, on a new notice from the relay. That is a change of protocol.

**Test.** `BlockedUpload.AProgramThatStillWaitsHearsOfTheOutageWithinAMinute` is expected to fail.
