# Bug 912: under Wine a clean close reached the destination as a reset

**Found by** a tester (a model), on the unchanged programs of 0.5.0.

**How it showed.** A program uploaded and closed, while its last bytes waited in the client for two minutes. The destination got them and a reset, in 6 of 6 streams.

**Cause.** The client's own keep-alive probe met a socket that the kernel had forgotten. Linux tells that the reset came behind a FIN. Windows does not, and is said to destroy the unread bytes too.

**Fix.** On Windows the client does not probe a socket that it has stopped reading before its end. A first try put the probes off by a week, which changed nothing under Wine: Linux takes no more than nine hours.
The second began them again as soon as reading did, and failed one run in three, most likely since the overdue probe raced the reading of the FIN. They now wait until nothing is left to read.

**Cost.** There, another machine that vanishes in mid-upload is noticed only once the upload moves again.

**Test.** `test_a_close_stays_clean_while_its_last_bytes_wait_in_the_client`, under Wine.
