# Bug 2022: a SYN from a used decoy draws a reset (open)

**Found by** a tester (a model), on the running programs.

**How it shows.** In whole-device mode, a SYN from the address and port of a lately used decoy draws a reset, and others draw none. Two packets so show the mode to a neighbour, or to a censor with no NAT in the way.

**Cause.** The filter passes ownerless packets to any place that the client spoke to in 15 minutes, from any local port.

**Not fixed.** No fix was tried. To drop SYNs as they come in would leave the same probe by an ACK. The lead is to remember the local port too. That needs new sets across an upgrade, and a bound that holds for an entry per connection.

**Test,** expected to fail: `test_a_syn_from_a_used_decoy_draws_no_reset`.
