# Bug 6320: in a crowd, a chat with no light decoy is dear and late (open)

**Found by** a developer (a model), as what is left of [bug 3830](../fixed/3830-chats-on-heavy-decoys-fill-the-backplane.md).

**How it shows.** In the client's model, a user whose only light decoy leads to no station spends about 270 KB on a line, and 61 of 80 lines come within 5 s.

**Cause.** The payload never changes a visit's length, so a line costs a whole visit of a decoy that works. Lines are late while a try of the light decoy uses up the seat's pause.

**Not tried.** Lines could share a heavy visit by waiting for each other, which makes them later still.

**Test.** `HeavyStart.AChatIsCheapAndPromptThoughNoLightDecoyWorks`, expected to fail.
