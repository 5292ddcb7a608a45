# Bug 2022: a SYN from a used decoy draws a reset

**Found by** a tester (a model), on the running programs.

**How it shows.** In whole-device mode, a SYN from the address and port of a lately used decoy draws a reset, and others draw none. Two packets so show the mode to a neighbour, or to a censor with no NAT in the way.

**Cause.** The filter passes ownerless packets to any place that the client spoke to in 15 minutes, from any local port.

**Fix.** The filter remembers the local port too. Nor does it pass an ownerless segment with the sequence number 0, which is how Linux resets a SYN, or anything else that has no ACK.
To drop SYNs as they come in would have left the same probe by an ACK to any port. The sets have new names, since an upgrade keeps the old ones until `down`.

**Cost.** An entry for each connection, so the bound is now a million: 1,165 new connections a second. Beyond it, only ownerless last packets are lost.
So are those of flows that closed just before the filter was replaced, and of one flow in some four billion, whose last sequence number is 0.
An ACK to the very port of a flow still draws a reset: [bug 2150](2150-an-ended-flow-draws-resets-for-15-minutes.md).

**Tests.** `test_a_syn_from_a_used_decoy_draws_no_reset`, `test_only_a_late_segment_of_the_clients_own_flow_draws_a_reset`.
