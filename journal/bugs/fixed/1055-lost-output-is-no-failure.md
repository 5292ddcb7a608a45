# Bug 1055: `refractctl` exited with 0 when its output met a full disk

**Found** by a tester (a model), on the programs of 0.5.0.

**Showed** as an empty file and status 0 from `decoy candidates ... >names.txt` and `status --json >FILE`.

**Cause.** Only the census checked that its output was written.

**Fix.** The frame of every program flushes the output at the end, and exits with 1 if any write has failed. It does not stop earlier, so a survey with a full log still saves what it has found.

**Cost.** A command also exits with 1 if it writes to a pipe whose reader has gone. A change that it made stands, and the message says that it ran.

**Test.** `tests/operator/test_lost_output.py`.
