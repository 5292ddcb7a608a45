# Bug 139: a restarted tap never became ready if another was over 95 ms away

**Found by** an independent tester (a model). Ordinary visits through the tap failed for the whole minute.

**Cause.** A tap sends copies only to one that answers its pings. It judged that by when the answered ping had left, so a far tap never counted. The wiped one heard it, and waited.

**Fix.** It judges by when the pong came. A tap of another route group is not waited for at all. It costs nothing.

**Test.** `Readiness.ATapThatIsFarAwayStillTellsAWipedOne`.
