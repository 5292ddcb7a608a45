# Bug 5316: `decoy count` made old recordings look new

**Found by** a tester (a model), who followed the guides on the real programs.

**How it showed.** Recordings of 60 days showed as 0 days, also in the metric of `RefractProfilesOld`.

**Cause.** Any new profile got today's date.

**Fix.** A count keeps the old date in a new key, `recorded`, which `status` and the metric go by. Keeping `learned` itself was the first try, but relays also tell stale batches by it.

**Cost.** Nodes of 0.6.0 do not read that key, so `decoy count` waits until all are upgraded.

**Test.** `test_a_log_makes_public_files_popular_and_publishes_no_other`.
