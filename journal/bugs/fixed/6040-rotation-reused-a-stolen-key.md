# Bug 6040: `key rotate` made a key that a thief already had

**Found by** a tester (a model), on the real programs.

**How it showed.** A rotation reached only the taps and was given up. One tap was stolen and removed. The next rotation's key was the one on that tap.

**Cause.** The given-up key's files stayed in the folder, and a key that exists was kept.

**Fix.** A rotation draws a new key, unless the state, the fleet in force or the bundle has that one.

**Test.** `test_a_new_station_key_is_not_one_that_was_lying_about`.
