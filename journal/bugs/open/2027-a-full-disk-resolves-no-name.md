# Bug 2027: on a full disk the whole device resolves no name (open)

**Found by** a tester (a model), on the running programs.

**How it shows.** In whole-device mode on a full disk, new names fail until there is room. The log says why.

**Cause.** The count of addresses must be stored before one is given out, so that none stands for two names. That file has no spare room set aside.

**Not fixed.** No fix was tried. The lead is a spare, as `spent` and `decoys` have.

**Test,** expected to fail: `test_the_device_resolves_a_name_on_a_full_disk`.
