# Bug 43: users can reach a relay's own host through a NAT

**Found** by a reviewer (a model), by reading.

**Showed** in the lab with a rule that maps a public address to the relay's own: a user's stream reached a port on that host.

**Cause.** The egress policy knows the host's addresses from its routing table, where a NAT's address does not appear.

**Open.** Two ways for a relay to find the address by itself were tried with sockets, behind a NAT in a namespace of its own:

| The NAT | A probe to a port of the relay's own at that address | Finding the other end of the dialled connection on this host |
|---|---|---|
| Maps the whole address | Finds it | Possible, by the source port |
| Forwards one port | Misses it | Possible, by the source port |
| Forwards one port, and rewrites source ports | Misses it | Misses it: neither address nor port is the relay's |

The probe would also go to every destination. The search comes too late, since the service has been connected to by then. Where one port is forwarded, nothing but a SYN to
that port tells the address from a stranger's, and the kernel answers that SYN. A filter in the host's kernel that knows the relay's own SYNs by their sequence numbers might stop it, unless the NAT is a
proxy; that was not built. `egress.deny` closes it.

**Test.** The expected failure `test_users_cannot_reach_the_relays_host_through_a_nat` in `tests/lab/test_changes.py`.
