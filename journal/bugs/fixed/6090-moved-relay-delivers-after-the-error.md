# Bug 6090: a relay that got a new address or port delivered requests after their errors

**Found by** a tester (a model), who tried to break the fixes to `refractctl`.

**How it showed.** A relay that was still draining got a new port, or one that was cut off got a new address. Its program was reset, and 5 s later the site read all 200,000 bytes. Release 0.6.0 does the same.

**Cause.** Bug 3470's fix asked for proof only when a relay's id left the fleet file. Taps look for a relay at its id, address and port.

**Fix.** The same proof is needed whenever any of the three changes.

**Cost.** A relay whose machine is off can no longer be moved with `set`. It is removed with `--force`, and added again.

**Test.** `test_a_relay_is_removed_only_once_it_has_nothing_to_deliver`
