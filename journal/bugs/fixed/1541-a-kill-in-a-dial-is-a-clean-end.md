# Bug 1541: a client that was killed as it dialled left the site a clean end

**Found by** the promise check, in the first run of its part `direct`.

**How it showed.** A direct site read end-of-file, with no byte before it, 20 ms after the kill of its client had begun.

**Cause.** The socket was set to reset on close only once the client had seen that it was connected. The kernel finishes the handshake by itself, and closed such a socket with a FIN.

**Fix.** The option is set before the dial. The relay had the same gap, for the few system calls after its own `connect`, and is mended alike. That costs it four more `setsockopt` calls for each dial.

**Test.** `test_a_client_that_dies_as_it_dials_is_no_clean_end_for_the_site`. No test stops a relay inside its gap.
