# Bug 1241: `apply` leaves leases on if a listed node takes no orders

**Found** by a tester (a model), who tried to break the fixes that followed 0.5.0.

**Shows** in a station of 0.5.0 with leases, where one node has no node key or is not exported yet. `apply` says that the leases stay, but exits with 0. Once the relays were upgraded, none of 4 pages came.

**Cause.** `end_leases` waits for the fleet text of nodes that are never asked. The new relays' roster then differs from the old taps'.

**Fix.** The rule asked too much. To stop leaving taps out is always safe, so that step waits for nobody. To leave one out takes a relay and the word of at least two taps, so fences can end once every relay, or all taps but one, have that step.
Otherwise `apply` exits with 1, names the nodes, and goes on after `apply --copied`. It now also waits a second between the steps, for which a tap's word holds.

**What lost,** on paper. New relays could put the lease into their roster as 0.5.0 does. That is code for old programs alone, and would leave old taps fencing.

**Cost.** A second, once.

**Tests.** `tests/operator/test_in_force.py`: `test_a_node_that_takes_no_orders_keeps_no_lease_on`, `test_apply_does_not_succeed_and_leave_leases_as_they_are`.
