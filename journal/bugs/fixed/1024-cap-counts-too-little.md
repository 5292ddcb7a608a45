# Bug 1024: the daily cap was passed by up to 5%

**Found by** a tester (a model), on the unchanged programs of 0.5.0.

**How it showed.** Over IPv6 the wire carried 1.015 times the count for a download, and 1.035 times for a call or a chat.

**Cause.** The client guessed a sixteenth and 40 bytes for headers, in either family, and counted no handshake or retransmission.

**Fix.** When a flow ends, its count is raised to what the kernel says of its segments and bytes. Windows counts no segments. There each read and write is reckoned as segments of 1,208 bytes, with an ACK for each.
Under Wine that came to 1.10 to 1.15 times the wire's bytes in ten runs, against 0.98 before. So the cap comes that much early, which is also all the room that there is for retransmissions.
Data that a site sends after the client has closed cannot be counted. The count covered it in 20 of 20 runs, once by only 0.01%, so the test leaves it out.

**Test.** `test_the_days_count_covers_every_byte_over_ipv6`, which failed 10 of 10 times before. It runs under Wine and QEMU too.
