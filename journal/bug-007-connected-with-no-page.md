# Bug 7: the client says `connected` when no decoy can carry a page

**Open.** Found by the project's own promise check, and seen again by an independent tester (a model).

**Shows** where the only decoys that work have short answers, as `photos` does. The client spends data, and no page loads.

**Cause.** Any record from a relay makes the state `connected`. No state says that there is too little room. Room itself cannot be made, since the payload never changes a visit.

**To do.** A state for it, with streams failed promptly and no more spending. Not tried yet.

**Test.** `ScarceRoom.AClientThatCanLoadNoPageDoesNotSayConnected`, expected to fail.
