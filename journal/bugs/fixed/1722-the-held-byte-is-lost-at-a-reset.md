# Bug 1722: by `http://`, an early answer lacks its last byte if the site resets

**Found by** a tester (a model), on the running programs.

**How it shows.** A site gives a whole 2xx during an upload, and then resets. curl prints `id=1234` for `id=12345`, 9 of 9. It has an error, as on plain TCP, but there the answer is whole.

**Cause.** The fix of bug 1320 holds that byte back until the upload is whole.

**Tried.** To release it just ahead of the reset. A stand-in for the proxy did that to curl, five times each, with 300 KB at 50 KB/s:

| The answer | curl prints | Its exit code |
|---|---|---|
| Plain, with no `close` | All of it | 55 |
| With `close`, and the byte held | All but that byte | 56 |
| With `close`, and the byte released | All of it | 0 |

So the cut upload would look like a success, which is worse. The root is that of [bug 1725](../open/1725-the-held-byte-hangs-a-program.md).

**Fix.** [The answer is now copied](../../decisions/http-answers-are-copied.md), and an early one goes in chunks. So only framing waits: curl prints all of it, and has its error.

**Tests.** `test_an_early_body_is_whole_though_its_site_resets` and `Forwarder.EveryByteOfAnEarlyBodyFlowsAtOnce`.
