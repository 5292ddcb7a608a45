# Bug 1624: the client dropped a search domain that glibc uses

**Found by** a tester (a model) that tried to break the client's fixes.

**How it showed.** With a first dot or an escape in the domain, bug 1330 was back.

**Cause.** The client left out whatever was no plain name.

**Fix.** It reads both forms as glibc does.

**Test.** `Dns.NoSearchListLeadsANameIntoTheProvidersZone`.
