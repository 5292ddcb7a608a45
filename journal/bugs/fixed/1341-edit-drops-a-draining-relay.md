# Bug 1341: an edit dropped a relay that carried streams

**Found** by a tester (a model), who tried the operator's tools on the real programs.

**Showed** with an older copy of the fleet file, if the relay was draining or took no orders. Its chat was reset.

**Cause.** Draining was taken for drained, and a relay that cannot be asked for one that is down.

**Fix.** No edit drops a node that answers, with or without a key. Where the folder speaks to no node at all, a relay must at least be draining, as a silent tap must.

**What failed.** To count every relay without a key as serving. The seeded test showed that a removal which was killed after deleting the key could then not be run again.

**Cost.** An idle node that still runs needs `relay remove` or `tap remove`.

**Test.** `test_an_edit_does_not_drop_a_relay_that_may_have_streams`.
