# Bug 1506: three features of the classifier score about 60% each (open)

**Found by** models, in checks of 0.5.0 and earlier, and once listed as K8.

**How it shows.** `data_after_bare_ack`, `echo_prompt` and `early_gap` did so in [the last check](final-check-of-050.md).

**No fix has been tried since.** Their causes are unknown.

**Test.** None of its own. It adds to [bug 1's](classifier.md) expected failure.
