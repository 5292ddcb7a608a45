# Bug 55: a stopped client made a cut download look complete

**Found** by two independent testers (models): one tested the client, and one checked its record of streams.

**Showed** after Ctrl-C or SIGTERM: curl exited with 0 and kept 0.3 MB of 20. The lab's test sent only SIGKILL, which did reset.

**Cause.** The linger time of zero was set through Asio, whose destructor takes such an option back before it closes.

**Fix.** `io::TcpStream`, which the relay uses too, sets it on the descriptor. So the kernel resets however the process ends, until the stream is complete both ways.

**Test.** `test_a_stopped_client_is_an_error_for_the_program` in `tests/lab/test_stream_ends.py`, with five signals.
