# Bug 1506: three features of the classifier score about 60% each (open)

**Found by** models, in checks of 0.5.0 and earlier, and once listed as K8.

**How it shows.** `data_after_bare_ack`, `echo_prompt` and `early_gap` did so in [the last check](../../runs/final-check-of-050.md).

**No fix has been tried since.** Their causes are unknown. In a small run at 0c79bfe6, with profiles from a lab that had no users, `early_gap[4]` on `news` was 0.9 ms too short, where it had been 0.5 ms too long. So it may follow the machine's load, and no fixed flaw.

**Test.** None of its own. It adds to [bug 1's](../../decisions/classifier.md) expected failure.
