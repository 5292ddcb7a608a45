# Bug 3880: the promise check blames the station for a handshake that a router ended (open)

**Found by** the `routed` part, seed 1: one `broken_fallback` in one of six runs.

**How it shows.** The carrier's router restarted just after a decoy's SYN-ACK. The client's hello got through 1.9 s later, and the decoy reset it. No relay had claimed the flow.

**Cause.** The decoy repeated its SYN-ACK while the router had no route. Linux drops a half-open connection at an ICMP "network unreachable", and then resets the client. That was reproduced on loopback; the ICMP itself is inferred, since the record has none.
Any connection would fare so. The judge has a clause for ordinary flows among restarting routers, but none for refused ones.

**Test.** `test_a_handshake_that_a_routers_restart_ended_is_no_broken_fallback`, expected to fail.
