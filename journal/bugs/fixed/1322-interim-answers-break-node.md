# Bug 1322: by `http://`, Node got no answer after an interim one

**Found by** a tester (a model) that tried to break the proxy's fixes.

**How it showed.** `Parse Error: Data after 'Connection: close'`, though the POST had been done.

**Cause.** [Bug 1203](1203-interim-answers-dropped.md)'s fix marked interim answers with a close, for programs that take them as final.

**Fix.** Each passes as a bare `100 Continue`, which every HTTP/1.1 program must pass over. None goes to HTTP/1.0, and only a real 100 to a program that waits for one.

**Cost.** Early hints are lost.

**Test.** `Forwarder.PassesInterimAnswersAsTheOneThatEveryProgramKnows`.
