# Bug 300: a site that was unlisted for a while locked out a user who also reached an event stream

**Found** by an independent tester (a model) that tried to break the fix of bug 250.

**Showed** for a user of `files` and a GET-only `feed`. `files` was unlisted for 30 s, and the client was restarted once it was back. It stayed in `no room` for good.

**Cause.** `files` was forgotten since `feed` has room downward. But `feed` has none upward, so a new tunnel could never ask for the bundle that listed `files` again.

**Fix.** Bugs 192, 250 and 300 have one rule: a withdrawn decoy is kept until the listed ones that work could themselves ask for a later list and fetch it. That takes affordable room both ways, by the same test that gives `no room`.

**Tried.** Keeping it until they have ample room both ways would spare users `little room` too. But every user with no decoy for requests would then go on visiting an unlisted site for ever, and `AnUnlistedDecoyIsLeftAloneForGoodOnceAnotherHasWorked` failed.

**Cost.** Users whose other decoys have no room upward go on making plain visits to the unlisted site. One whose others are merely slow gets it back only with the next bundle.

**Test.** `ScarceRoom.ASiteThatWasUnlistedBesideOneWithNoRoomUpwardServesAgain`.
