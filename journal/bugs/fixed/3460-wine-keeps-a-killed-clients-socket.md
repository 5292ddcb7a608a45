# Bug 3460: under Wine, a killed client's program now and then got no reset

**How it showed.** `test_a_killed_client_is_a_reset_and_no_end` once timed out under Wine, on a busy machine. The first guess was a socket that the client had not set to reset.

**Trace.** On one core it failed in 3 of 5 rounds. Each time `ss -p` showed the connection established, long after the client's death, and held by `wineserver64` alone.
On one core the SOCKS reply wakes the test at once, which so kills the client inside the call that sends that reply. Wine's server makes a record of each such call, and waits for the program to report its result.
That this record keeps the socket open is inferred from Wine's `server/async.c` and from the cure.

**Not the product's fault.** No code of the client runs after the kill, and its socket was set to reset. Windows closes a dead program's sockets in its kernel.

**Fix.** The test first has a greeting answered on another connection, which shows that the call has returned. It demands the same reset. On one core 0 of 91 rounds then failed.
