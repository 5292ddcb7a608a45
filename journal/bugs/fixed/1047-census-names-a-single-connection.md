# Bug 1047: a census named a server that had one connection

**Found** by a tester (a model), on the programs of 0.5.0.

**Showed** when one connection's hello was lost beyond the tap, so that TCP sent it seven times. The census held that person's server, its name, and the time of the SYN.

**Cause.** Hellos were counted as connections. A server's repeated hello, or the second hello after a HelloRetryRequest, did the same.

**Fix.** Each count, of a server or of a name, remembers the last five client ports that it counted, and passes over a hello from one of them. So it reaches five only with five different ports, whatever comes in between.
The sequence number is left out, since the hello after a retry has another. The samples of SYNs could not serve: they do not tell which name a connection asked for.

**Cost.** Ten bytes for each count, which stay in memory. Two connections that have the same port, and come within five of each other, count as one. Beyond five, a late repeat can still count again.

**Test.** `tests/census/census_test.cpp`: `HellosThatAreSentAgainMakeNoServerOrNameCommon`. The other tests' connections all had one port, and now each has its own.
