# Bug 222: a running tap did not put back a record that had gone

**Found by** an independent tester (a model) that tested the fix of [bug 3](../open/0003-wiped-tap-did-not-wait.md).

**How it showed.** A running tap's folder was brought up to date from a fresh export, which deleted its record. The next power cut of the station passed for a first start: the decoy was heard on 26 of 75 flows, and on none of 49 with the record.

**Cause.** The daemon compared the record with what it had last written, and not with the file.

**Fix.** It compares it with the file, twice a second and as it stops. That also mends one that was damaged or replaced by an older copy. It does not make a folder that has gone, since `mv` or `cp -r` would then put the new folder inside it.

**Cost.** One small read every half second. A folder that is replaced while the tap is down is still a lost disk (`all-forgot`).

**Test.** `RecordOnDisk.*` and `test_a_running_daemon_puts_its_record_back`.
