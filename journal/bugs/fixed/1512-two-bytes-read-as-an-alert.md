# Bug 1512: the lab's censor took two bytes of a page for an alert

**Found by** CI.

**How it showed.** In `test_an_altered_raced_or_replayed_handshake_gets_what_it_gets_without_a_tag`, the server seemed to hang up first on one of 66 untouched flows. The test failed in 2 of 25 runs at 4b3cf2d0.

**Cause.** The capture shows an ordinary flow, on which the client closed first. nginx began a full record at byte 724,600, and its write ended at 741,030: 24 bytes after that record. So the last record held two bytes, as an alert does, and the censor knows an alert only by its size. The first suspect, a change to the relay's close, was innocent.

**Fix.** A server's record of that size is no alert if a full record lies just before it. A FIN or a reset counts as before, and the test's load and assertions are unchanged.

**Test.** `test_two_bytes_that_a_full_record_left_over_are_no_alert`.
