# Bug 125: the first stream a minute after the start was reset

**Found** by an independent tester (a model) that tested the client.

**Showed** with no fault, for 13 of 100 users whose decoys were `photos` and `files`.

**Cause.** The opening visit had no room upward, so the relay heard nothing and dropped the tunnel after 50 s. The client trusted it for 120 s, and sent the stream's first bytes into it.

**Fix.** None of its own. Since bug 126 the client speaks on every tunnel that it keeps, and since bug 20 a stream that no relay has confirmed moves to another tunnel.
The tester's script now fails 0 of 40 first pages.

**Tests.** That of bug 126, and `ClientTest.AnIdleUsersNextStreamWorksThoughItsRelayHasDiedOrRestarted`.
