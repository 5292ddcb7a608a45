# Bug 2180: an open page takes the whole ration of addresses (open)

**Found by** a reviewer (a model), who took out the second of rest that the fix of [bug 1128](../fixed/1128-a-page-uses-up-the-addresses.md) had put into its test. It was shown only in a unit test.

**How it shows.** Once the device's addresses are rationed, after some 33 million names or more, a page that keeps inventing names leaves none for another program's new name.

**Cause.** Each second's address goes to whoever asks first.

**No fix is possible** while no address is given twice. The device sees only a name and a socket of the resolver. A page can invent domains as well as names, repeat its queries, and connect to what it is given, and it runs under the user's own account.
So no rule for shares can tell its names from another program's. Closing the page ends the fault at once.

**Test,** expected to fail: `Names.AnOpenPageStarvesNoOtherProgram`.
