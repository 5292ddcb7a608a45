# Bug 49: a lost stream could pass the checks

**Found** by a reviewer (a model), by reading the judges.

**Showed** in the lab as about 18 streams that never reached the origin, and were excused by the crash of any relay that their client had lately used. The simulator
took any relay's failure since 10 s before the stream opened. Refused and unfinished streams failed nothing.

**Cause.** A proxy took bytes before a relay had connected, so neither judge could know which relay had a stream.

**Fix.** The proxy now waits for that (bug 20), so the origin always has a connection. The lab asks for a nameless one from the relay that crashed, begun in the stream's
life. The simulator asks that the stream's own relay failed after it opened. Only a late refusal that no relay ever saw keeps the old excuse. In `busy-profiles`, the part
with no fault, one refused or unfinished stream fails the check, unless its user has no gated decoy with room. The check does not read that user's status.

**What failed.** Before bug 20 was fixed, the simulator's new rule convicted 134 of 150 runs.

**Tests.** `test_streams` in `tests/lab/test_judges.py`, and `test_a_refused_stream_fails_the_part_that_has_no_fault` in `test_excuses.py`.
