# Bug 1302: stopping the client lost an upload that the relay had

**Found by** a tester (a model), on the running programs.

**How it showed.** A server read nothing for 70 s, and sent a line every 5 s. After SIGTERM to the client it got 89 of 250 KB, and a reset.

**Cause.** A reader that goes on writing got its error after 30 s. That suits a program, but a destination is owed what the relay has acknowledged.

**Fix.** If its client has gone, the stream then only leaves the tunnel. The relay keeps its bytes as a `Leftover`, which drops what the destination writes. Those give way as other abandoned uploads do.

**What failed.** The same after a program's own reset. A server that wrote and never read then got no error, where plain TCP gives one; `test_random_streams_end_as_they_do_directly` showed that.

**Cost.** After a client's stop, a destination that writes and never reads gets its error after 15 minutes, and holds up a drain for as long.

**Test.** `AbsenceTest.ABusyServerThatReportsProgress*`.
