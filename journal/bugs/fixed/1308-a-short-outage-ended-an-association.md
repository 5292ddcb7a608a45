# Bug 1308: a short outage of the uplink ended a UDP association

**Found by** a tester (a model), on the running programs.

**How it showed.** A quiet association first sent to a new name during an outage of 12 or 16 s, and was ended.

**Cause.** The lookup failed after 7 s and the resolver's test after 4 more. The fix of bug 932 took that for a dead resolver, without asking whether anything else got through.

**Fix.** The resolver must stay dead for 8 s after a connection has shown that the way out works. That is two rounds of its test, since a round can join a query that has no try left.

**Cost.** An association leaves a relay whose resolver is really dead about 8 s later, and that may take one more test of the decoys.

**Test.** `UplinkTest.AnAssociationWhoseLookupWasLostOutlivesAShortOutage`.
