# Bug 1024: the daily cap is passed by up to 5% (open)

**Found by** a tester (a model), on the unchanged programs of 0.5.0.

**How it showed.** Over IPv6 the wire carried 1.015 times the count for a download, and 1.035 times for a call or a chat. Over IPv4 it was 1.01 to 1.02 for an upload.

**Cause, by reading.** `wire_size` guesses a sixteenth and 40 bytes for headers, in either family, and counts no retransmission.

**Lead, untried.** Count each socket's segments from `TCP_INFO` where there is one, and guess by the family elsewhere.

**Test.** `test_the_days_count_covers_every_byte_over_ipv6` is the expected failure.
