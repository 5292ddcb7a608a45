# Bug 378: bytes that were never sent counted toward the daily cap

**Found by** an independent tester (a model) that tested the client.

**How it showed.** The censor reset each flow after 20 KB. Uploading users were counted 28 MB while 4 crossed their link, and a cap of 30 MB locked all six out until midnight.

**Cause.** A socket that had failed took every write, so a flow that a reset woke played the rest of its upload into it before a read told of the failure. What lay in the kernel's buffer was counted too.

**Fix.** A failed socket stays full. When one is closed by a reset of either side, what it never sent pays for the next bytes, so the count never goes back.
The same run then counted 6.7, 7.3 and 8.2 MB, with 6.9, 7.6 and 8.3 on the links.

**Limit.** What a frozen flow leaves in its buffer at an orderly close is counted, since the kernel may yet send it.

**Test.** `test_what_a_reset_kept_from_being_sent_is_not_counted_as_spent`.
