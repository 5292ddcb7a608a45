# Bug 2000: refused streams kept a relay full

**Found by** a tester (a model), on the running programs.

**How it showed.** Users asked a relay with a small `max_megabytes` for more streams than it had room for. It went on refusing most of them, with next to no socket open.

**Cause.** A refused stream counted as 66 KB until its client had acknowledged the refusal. So each refusal brought on the next.

**Fix.** It counts as one that has [given way](2120-streams-that-gave-way-are-miscounted.md): as no stream, and as the 1 KB that it does hold. The tester's relay of 6 MB then served 84 streams a second, with 62 sockets open.

**Cost.** A drain does not wait for a client to hear of such a refusal.

**Test.** `AbsenceTest.RefusedStreamsKeepNoOtherOut`.
