# Bug 1331: behind `ssh -L`, a POST went out after its program had given up

**Found by** a tester (a model) that tried to break the proxy's fixes.

**How it showed.** An order was done three times, as in bug 1160.

**Cause.** A program that has sent its FIN got two bytes, and no time if it was local. sshd takes both, and closes only after two round trips.

**Fix.** It gets the seven bytes that begin every answer, 200 ms apart, and the request goes out only if none draws a reset.

**Cost.** A program that half-closes waits 1.4 s. A forwarder that takes longer still cannot be told from one.

**Test.** `test_nor_is_one_whose_forwarder_needs_several_bytes_to_learn_that`.

That test later failed in a whole run. Its program closed after three bytes, which takes 0.33 s if a flow has room at once, and the client takes a close within 0.5 s for a program that wants no answer.
In 25 tries in a row, the request went out in all 16 that closed within 0.4 s, and in none of the others. The program now waits a second, and takes four bytes.
A second reader (a model) found it as strict. It can still fail if the test stalls for most of a second, or on Windows if the stream connects in under 0.1 s, which took 0.11 s at the least in the lab.
