# Bug 5003: a clean close became a reset, and netcat lost the end of a file (fixed)

**Found by** a tester (a model), in records of streams, which had 87 such resets.

**How it showed.** With no fault, one end sent a file and closed. The other end's netcat fed a slow consumer. A minute or two later it got a reset, dropped the 67 to 81 KB that it had yet to read, and exited with 0. Plain TCP lost nothing.

**Cause.** The closer's kernel forgets the connection after 60 s, and answers our keep-alive with a reset. `StreamEnd` passed that on, to free the stream. A lab test demanded that reset.

**Fix.** The closer's end only says *gone*, a notice that clients sent already and that relays now send too. Once its reader's TCP has everything, the other end finishes in that reader's place, and the stream ends cleanly both ways. A byte that crosses the notice cannot be delivered, and is an error as before.
The other end could not have decided alone: a tunnel acknowledges bytes that its connection then fails to deliver, so only the receipt shows that nothing was lost.

A lost tunnel, or a stopped client, made the same reset. It now leaves alone a reader who has the whole stream and its FIN, and has never sent a byte. One who has sent some is still reset, since those may be lost.

SOCKS, `http://`, the device and the library all end their streams through `ProxyConnection`, and direct sites through the same `StreamEnd`.

**Cost.** A reset that a program itself sends behind its FIN no longer reaches a destination that only reads, since it looks the same.
If only one end has the fix, a stream whose closer is at that end stays open until the other side writes or closes.

**Tests.** `StreamEndTest.OneThatFinishedAndWentLeavesItsReaderACleanEnd` and those that follow it. In the lab, `test_a_stream_goes_with_its_program_and_leaves_its_destination_no_error` and its mirror image.
