# Bug 52: a test passed only on the day it was written

**Found** by a run of `.ci/run` on the day after the release.

**Showed** as a failure of `tests/operator/test_released.py`, which wants the client to leave a released state folder unchanged. On any later day the
client rightly starts a new count in `spent`.

**Cause.** The test ran the programs by today's calendar. Two more faults hid behind that one. The bundle of 0.2.0 expires on 2028-01-05, which would have
failed the same test a year later, and so does the bundle of `test_a_small_bundle_cannot_swell_in_the_client`. And the test stopped the client as soon as it listened, often before it had its signal handlers, so that it died
without storing anything: on a busy machine the test passed with the wrong date, and so showed nothing.

**Fix.** The programs run under libfaketime, on the day on which the files were stored. The test waits for the client's first state, and demands the line that
it logs after storing its notes. Leaving `spent` out of the comparison would have been shorter, but then nothing would show that a stored count survives.

**Test.** The same one. With its date moved by a day it now fails every time.
