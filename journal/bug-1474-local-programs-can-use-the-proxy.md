# Bug 1474: other local programs can use the proxy's port

**Found by** a reviewer (a model), by reading [the threat model](../docs/threat-model.md). It was once listed as K53.

**How it shows.** Any local program can use the proxy, and even without its password can seize a UDP association that named no port. A web page may find the port by timing.

**Cause.** The proxy listens on loopback, which every local program can reach, and SOCKS datagrams carry no password.

**Not fixed.** No fix was tried.

**Test.** None yet.
