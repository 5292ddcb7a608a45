# Bug 1324: one stop counted as two, so no relay was told

**Found by** a tester (a model) that tried to break the proxy's fixes.

**How it showed.** After Ctrl+C at `refract-device up`, or Tor's end, destinations heard nothing: 12 of 12.

**Cause.** A second signal ended the client at once, and both add one of their own.

**Fix.** Further signals change nothing; a stop takes at most 3 s anyway. Tor starts a new transport at once, so a new client waits that long for the state folder.

**Cost.** A second client on one folder gets its error after 4 s.

**Test.** The stopped clients of `test_stream_ends.py` get two signals. `StateFolderTest.WaitsForAClientThatIsStopping`.
