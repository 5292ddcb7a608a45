# Bug 329: the decoy was heard on an upload when the owner's notice was late

**Found by** an independent tester (a model) that tried to break the fix of [bug 215](../open/0215-forged-syn-at-a-watching-tap.md).

**How it showed.** On split routes, with the notice to the client's tap 0.3 s late, the decoy's acknowledgement, alert and reset reached the client on 35 of 160 uploads that had lost a packet. Before that fix it was 0 of 170.

**Cause.** That fix kept the decoy's socket for up to 0.5 s, while a tap that only watched passed the upload. A gate knows the old socket by an acknowledgement within 128 KiB of the flow's start, and passed one beyond that as another connection's.

**Fix.** That fix is undone: it traded a leak that needs a forgery for one that needs none. The gate resets the decoy as soon as the grant is used.

The same could happen if the notice and every RST to the decoy were lost together, which is [bug 338](../open/0338-upload-behind-lost-resets.md).

**Test.** `OpenClaim.AGateResetsTheDecoyOnceTheOwnerHasSpokenThoughNoTapHasItsNotice`.
