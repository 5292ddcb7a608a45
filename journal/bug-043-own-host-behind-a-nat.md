# Bug 43: users can reach a relay's own host through a NAT

**Found** by a reviewer (a model), by reading.

**Showed** in the lab with a rule that maps a public address to the relay's own: a user's stream reached a port on that host.

**Cause.** The egress policy knows the host's addresses from its routing table, where a NAT's address does not appear.

**Open.** No fix was built. Nothing on the host tells that address from any other; the relay would have to ask a service outside, and trust it.
`egress.deny` closes it.

**Test.** The expected failure `test_users_cannot_reach_the_relays_host_through_a_nat` in `tests/lab/test_changes.py`.
