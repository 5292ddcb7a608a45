# Bug 1454: the check refuses some sound sites (open)

**Found** by a reviewer (a model). It was once listed as K59.

**Shows** as "too short to fill two windows", for a site with a lone small certificate or a large first window. Uploads to [a virtual machine](stock-servers.md) were also refused in 2 of 9 tries, which has not been traced.

**Cause.** The check learns how a server slows down from its handshake alone. Linux sends no segment under 48 bytes, so a handshake of 850 bytes is over before the window after a loss is full.
The server is then limited by its data, and CUBIC, Reno and others that keep as much send the same packets.

**Why it stays open.** No rule on the handshake can tell, and to list such a site anyway could expose its users. The check would have to finish the handshake over its hand-made TCP, and ask for a large page. That was not tried.

**Test.** `test_a_site_whose_handshake_fills_no_two_windows_passes`, which is expected to fail.
