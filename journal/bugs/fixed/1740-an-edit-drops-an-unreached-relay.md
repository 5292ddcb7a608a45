# Bug 1740: an edit dropped a relay that the operator could not reach for a moment

**Found** by a tester (a model), who tried the operator's tools on the real programs.

**Showed** as a chat that was reset after `apply` of an older fleet file, which exited with 0.

**Cause.** The fix of bug 1341 took a timeout for a relay that is down.

**Fix.** A relay is in service unless its machine refuses the connection.

**Cost.** A relay whose machine is gone needs `relay remove`. A firewall that rejects the operator still passes for that machine.

**Test.** `test_an_edit_does_not_drop_a_relay_that_is_not_heard`.
