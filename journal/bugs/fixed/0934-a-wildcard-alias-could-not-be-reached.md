# Bug 934: a site behind a wildcard alias could not be reached

**Found** by an independent tester (a model), on the real programs.

**Showed** with a name that was a CNAME of `*.cdn.example`. curl loaded it with no proxy, and got SOCKS 1 through ours.

**Cause.** The parser of c-ares 1.18 refuses an answer that holds such a name.

**Fix.** c-ares only carries the query now. The C library's `ns_parserr` splits the answer, and the relay takes its addresses without looking at their owners' names.
So the order of records no longer matters either. A hostile zone gains nothing, since it can list any address anyway, and the policy judges each.

**Cost.** A name in `/etc/hosts` gives only its first address of each family.

**Test.** `ResolverTest.AnAliasMayHaveAnyName`.
