# Bug 283: `recover` failed while a node of 0.3.0 answered

**Found** by an independent tester (a model) that tested the operator's tools.

**Showed** after a restore in the middle of an upgrade: `recover` ended with a JSON exception, and every change was refused.

**Cause.** An old node answers an unknown request with its status. Reading the file from that threw the JSON library's exception, which the callers that go on to the next node do not catch.

**Fix.** A reply with no file is an `Error` like any other refusal.

**Test.** `Ports.AReplyThatLacksTheFileIsAnErrorOfOurs`. The tests have no program of 0.3.0, so only the tester's script runs `recover` beside one.
