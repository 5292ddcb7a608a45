# Bug 90: a profile that was never probed was listed without a word

**Found by** a model, on the standard lab, whose profiles were not probed.

**How it showed.** At Caddy, 18 of 18 idle refracted flows closed at 75 s and no ordinary one. One late ChangeCipherSpec closed 14 of 14, and no ordinary one.

**Cause.** `profile probe` was a step that could be left out, and a relay then ends flows as nginx does.

**Fix.** `decoy add` and `decoy import` refuse such a profile, unless the decoy is listed with it already. `check`, `apply` and `status` name those that are listed. A profile counts as probed if its limits are not
exactly the defaults, so the format is unchanged. The lab probes its decoys side by side, once for each build of `refractctl`.

A timer that outlasted a short wait was taken as three times that wait, so the lab's 1 s would have closed idle flows after 3 s. It is now never less than the default.

At first an edit of the fleet file by hand still listed such a profile, with only the warning. Now every change, `check` and `export` refuse one that the last
state did not list. The lab writes its fleet file as a folder of 0.3.0 has it, since its catalogue's profiles are not probed.

**Left.** The standard lab learns what its servers do with odd records but not their timers, which take minutes;
`./run bench probes` waits for those. Shortening the servers' timers would have changed every fault test.

**Cost.** An operator who learns a profile by hand must probe it, which takes six minutes. The lab's first start after a build takes 30 s longer.

**Test.** `tests/operator/test_unprobed.py`, and `test_a_relay_ignores_the_odd_record_that_its_probed_decoy_ignores`, now on the lab's own profile.
