# Bug 61: a bare line feed among chunks aborted the client

**Found by** a reviewer (a model) that read the code against its libraries.

**How it showed.** A request whose chunked body was `0\r\n\n` ended the client and all its streams. The same parser reads decoys' answers, in the client and in `refractctl`.

**Cause.** Beast asserts what follows from lines that end with CR LF. The parser mended the endings of a head's lines, but gave it a chunk's framing as it came.

**Fix.** Every line gets its ending in one place. The fuzz target for HTTP seldom got past a head by chance, so the new `fuzz/http_forwarder.cpp` builds its input from whole phrases.
It ran 600,000 inputs with no failure.

**Cost.** None.

**Test.** `HttpReader.TakesChunksThatEndWithBareLineFeeds` and `Forwarder.PassesChunksAsServersTakeThem`.
