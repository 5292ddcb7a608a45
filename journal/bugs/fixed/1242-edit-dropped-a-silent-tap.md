# Bug 1242: an edit dropped a tap whose daemon did not answer

**Found** by a tester (a model), who tried to break the fixes that followed 0.5.0.

**Showed** when an older copy of `fleet.toml` was applied while the tap's daemon was stopped, or took no orders. Routes then moved, and the decoy was heard on 45 of 142 flows.

**Cause.** The fix of bug 982 took any failure to answer for a node out of use. A tap forwards without its daemon.

**Fix.** An edit drops no tap that may have run, unless it is drained.

**Cost.** A dead tap needs `tap remove`. A tap that was removed still needs a new id to come back.

**Test.** `tests/operator/test_in_force.py`: `test_an_edit_does_not_drop_a_tap_whose_daemon_is_silent`.
