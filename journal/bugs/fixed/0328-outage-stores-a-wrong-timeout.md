# Bug 328: an outage during the wait for a server's timeout stored a wrong one

**Found** by an independent tester (a model) that tested the operator's tools.

**Showed** with a site that closes idle connections after 12 s. The operator's machine heard nothing from 9 s into the wait, the survey exited with 0, and relays then hung up after 75 s, which a censor can see.

**Cause.** The probe took silence for a timer that outlasts its patience, and any reset for the server's.

**Fix.** While it waits, the probe sends a TCP keepalive each second, which the server's program does not see. Three unanswered ones fail it, and silence counts only once the server has been heard after the wait.
A reset with no record before it counts only if a second connection ends at the same time. One check at the end would have missed an outage that heals, and stores a late timeout.

**Cost.** A 60-byte packet each second on two connections, and up to a second more. A server that hangs up with a bare reset is waited for twice. A path that drops keepalives cannot be probed.

**Left.** An outage of under 4 s just as the server hangs up makes the timeout a few seconds late.

**Test.** `test_an_outage_is_not_taken_for_the_servers_timeout`.
