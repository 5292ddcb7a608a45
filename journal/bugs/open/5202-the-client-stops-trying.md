# Bug 5202: the client stops trying after 10 s, and its state stays false (open)

**Found by** a tester (a model), on the running programs.

**How it shows.** A client connected during an outage of 45 s. Two minutes after its end the page still said "No internet", although a page loaded when asked for. An app that awaits `CONNECTED` waits for ever. A second tester reported it as bug 5902.

**Cause.** `Planner::plan` seeks a tunnel only in its first 10 s, or while a stream waits.

**Not yet tried.** Go on slowly while no decoy answers. Where decoys answer but no station does, stop after a bounded search and say so, since each try repeats a starter.

**Test,** expected to fail: `ClientTest.OneThatStartsInAnOutageConnectsByItself*`.
