# Bug 1241: `apply` leaves leases on if a listed node takes no orders

**Found** by a tester (a model), who tried to break the fixes that followed 0.5.0.

**Shows** in a station of 0.5.0 with leases, where one node has no node key or is not exported yet. `apply` says that the leases stay, but exits with 0. Once the relays were upgraded, none of 4 pages came.

**Cause.** `end_leases` waits for the fleet text of nodes that are never asked. The new relays' roster then differs from the old taps'.

**Open.** No fix has been tried. The changelog has the steps by hand. No tap may stop fencing while a relay leaves it out, and `apply` cannot tell a node that never ran from one that takes no orders. A fix needs the operator's word, as `key rotate --copied` has.

**Test.** `tests/operator/test_in_force.py`: `test_apply_does_not_succeed_and_leave_leases_as_they_are`, which is expected to fail.
