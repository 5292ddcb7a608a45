# Bug 208: the client ignored the address that Tor told it to send from

**Found** by an independent tester (a model) that tested the client.

**Showed** with `OutboundBindAddress` in Tor's settings: every flow left from the default address. A user who had tied Tor to one link was seen on another.

**Cause.** The transport read neither of the two variables in which Tor passes it on.

**Fix.** Flows of that family are bound to it, and fail if the machine lacks it. The port is still chosen at `connect`: `bind` would draw odd ports, which browsers' flows seldom have.

**Tests.** `test_flows_leave_from_the_address_that_tor_names` and `test_tor_is_told_if_that_is_no_address`.
