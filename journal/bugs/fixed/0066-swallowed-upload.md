# Bug 66: an `http://` upload with odd chunks was swallowed

**Found by** an independent tester (a model) that tried conditions from other projects' bug reports.

**How it showed.** With a space behind a chunk's size, 6 of 4,133 bytes arrived, and both ends waited for over a minute.

**Cause.** The forwarder took a failed parser for a finished request, and dropped the rest.

**Fix.** Such spaces are accepted, as servers do. Chunks that cannot be followed reset both ends, with a line in the log. A request whose `Transfer-Encoding` does not end in `chunked` was swallowed
too, and now gets a 400.

The first version still waited when a chunk was longer than it had said: Beast judges that only after the next line. The parser now checks it itself.

**Cost.** None.

**Test.** `Forwarder.FailsAtChunksThatItCannotFollow`, and `test_an_upload_with_malformed_chunks_fails_at_both_ends`.
