# Bug 6542: a shard that is stopped nearly all the time still admits large seats' flows (fixed)

**Found by** a developer (a model), in [a check of changed tests](../../runs/check-of-tests-after-the-stalls.md).

**How it showed.** A test of a shard that is stopped for 80% of the time had demanded three refusals: of a new user, of a large seat's flow, and of any flow. Its replacement demanded only the first and the last, and the second no longer held. Only flows that had passed the check of their tag could get that far.

**Cause.** The fix of [bug 5601](5601-a-shard-takes-stalls-for-load.md) took stalls out of a shard's lag. It kept hopeless lateness as a reason to refuse in the other two checks, but not in `check_large_seat`.

**Fix.** That check has it too.

**Cost.** None below that lateness.

**Test.** `AdmissionTest.AShardThatIsStoppedNearlyAllTheTimeRefusesEveryFlow`.
