# Bug 194: an outage behind a sign-in page was held against decoys

**Found** by an independent tester (a model) that tested the client.

**Showed** with 48 decoys, after 34 s in which connections opened and then failed: 10 of 18 streams were reset once it was over. New users had no service for 20 to 45 s after logging in, also after a restart.

**Cause.** The fixes of bugs 110 and 111 suspected an outage only when connections did not open, and took any accepted connection for its end.

**Fix.** Any failed handshake raises the suspicion, and only bytes past a finished handshake end it, since only the decoy can give those.
A first try counted only new handshakes. A client with one long listening flow then took each of its renewals for the end of an outage, and dialled blocked decoys too often.

**Cost.** The end of an outage is noticed one round trip later.

**Test.** `WorkingSet.ASignInPageCostsANewUserNoDecoyInThisRunOrTheNext`. The reset streams showed only in the lab.
