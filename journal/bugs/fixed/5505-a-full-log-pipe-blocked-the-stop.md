# Bug 5505: with a full log pipe, the client ignored SIGTERM

**Found by** a tester (a model), in 0.6.0.

**Cause.** A stop waits for the last callback, and the console's was blocked in a write.

**Fix.** The console waits for room before it writes, and gives up once a stop has begun. The library still waits for a program's own callback, since none may follow `refract_stop`.

**Cost.** A reader that is behind at a stop loses the last lines. Windows cannot ask a pipe for room, so it still waits there.

**Test.** `test_a_log_that_nobody_reads_holds_up_no_stop`
