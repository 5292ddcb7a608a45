# Bug 1623: a search list made a blocked name direct

**Found by** a tester (a model) that tried to break the client's fixes.

**How it showed.** With a rule such as `com.vn` and the list `vn com`, the provider got `blocked.com.vn` and the user's address.

**Cause.** Any name that a direct rule covered was taken to exist.

**Fix.** That holds only for one label below the search domain, as in `nas.lan`. Longer names work at the resolver's next try.

**Test.** `Dns.NoSearchListMakesANameDirect`.
