# Bug 6381: a run of calls is taken for a page (fixed)

**Found by** a tester (a model) of 3222be88, whose streams on a lossy backplane took 30% more wire than with the client of 5b999a08.

**Cause.** Not the loss. The promise check opens about ten short streams a second to one host, as a script does. The learned forecast took each ten seconds of that for one large page. It bought room for objects that never came, and from the third second on made the calls wait as a slow page does.
With no loss at all the model gave 33% more wire, and calls 17% slower.

**Fix.** After sixteen streams in a row to one host, the client expects more of the latest bytes and frequent exchanges. A stream to another host, or a second's pause, ends that.

**Cost.** A page over `http://` with many objects on one host is served in this way too, which was not measured. Calls still take [more than with 5b999a08](../../decisions/wire-account.md#result).

**Test.** `DemandTest.ManyStreamsInARowToOneHostAreNoPage`. The pages model has the load, as the activity `streams`.
