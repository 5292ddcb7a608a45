# Bug 2027: on a full disk the whole device resolves no name

**Found by** a tester (a model), on the running programs.

**How it shows.** In whole-device mode on a full disk, new names fail until there is room. The log says why.

**Cause.** The count of addresses must be stored before one is given out, so that none stands for two names. That file has no spare room set aside.

**Fix.** Every count has ten digits, so it is written over the last one and synced.

**Cost.** A file system that copies on write may still refuse that when it is full.

**Test.** `test_the_device_resolves_a_name_on_a_full_disk`.
