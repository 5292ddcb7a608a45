# Bug 1622: after an early 2xx, the next POST failed

**Found by** a tester (a model) that tried to break the client's fixes.

**How it showed.** Python and Node reused the connection, and met its close.

**Cause.** That of [bug 1620](1620-one-site-answers-for-another.md).

**Fix.** The same. Both POSTs now succeed. The tester's script still objects, since it prints each piece of the first answer on a line of its own.

**Test.** `Forwarder.EndsNoAnswerWhileAnAcceptedUploadGoesOn`.
