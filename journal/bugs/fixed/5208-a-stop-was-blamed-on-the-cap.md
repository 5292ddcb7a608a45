# Bug 5208: a stop was blamed on the daily cap (fixed)

**Found by** a tester (a model), through the library.

**How it showed.** A dial that was under way at a stop got `OVER_LIMIT`, though the client had no cap. A proxy's programs got SOCKS 1.

**Cause.** A stop was written as a spent allowance, which refuses streams.

**Fix.** A stop refuses nothing. A stream that is still opening gets no answer, and is reset when the client ends, which the library reports as `NOT_SERVED`.

**Cost.** Such a dial waits for the stop, which takes up to 3 s.

**Test.** `ClientTest.AStopIsNotBlamedOnTheCap`.
