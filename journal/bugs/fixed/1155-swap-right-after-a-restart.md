# Bug 1155: `relay swap` failed right after the spare's restart

**Found** by a developer (a model), who looked for the cause of [ten failed swaps](../../runs/third-fault-record-of-050.md).

**Showed** in 8 of 10 swaps that followed the restart at once, as in the guide, and in none of 10 without a restart. No stream was harmed. Whether the ten earlier failures had this cause is not known.

**Cause.** The swap asked the spare once, before its control port was open.

**Fix.** It waits up to 10 s for the spare.

**Cost.** A swap to a dead spare takes that long to fail.

**Test.** `tests/lab/test_relay_swap.py`.
