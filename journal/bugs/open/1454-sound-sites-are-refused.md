# Bug 1454: the check refuses some sound sites (open)

**Found** by a reviewer (a model). It was once listed as K59.

**Shows** as "too short to fill two windows", for a site with a lone small certificate or a large first window. Uploads to [a virtual machine](../../decisions/stock-servers.md) were also refused in 2 of 9 tries, which has not been traced.

**Cause.** The check learns how a server slows down from its handshake alone. Linux sends no segment under 48 bytes, so a handshake of 850 bytes is over before the window after a loss is full.
The server is then limited by its data, and CUBIC, Reno and others that keep as much send the same packets.

**Why it stays open.** No rule on the handshake can tell, and to list such a site anyway could expose its users. The check would have to finish the handshake over its hand-made TCP, and ask for a large page. That was not tried.

**Test.** `test_a_site_whose_handshake_fills_no_two_windows_passes`, which is expected to fail.

**Tried since,** for the large first window. The check offered room for one segment, let the server's timer run out, and acknowledged each flight until one had eight segments. It reported the loss in that one.

| Server | `initcwnd` 10 | 32 and 100 |
|---|---|---|
| CUBIC | Flights of 2, 4, 7, 7, 9: refused | 2, 4, 8: named |
| Reno | 2, 4, 5, 6, 7, 8: refused | 2, 4, 8: refused |
| BBR | Its window comes back whole: refused | The same |

So as a second trial it would admit CUBIC with a large window. It was not kept: it never sees the initial window, and both sites were then listed with one of 10 ([bug 2160](../fixed/2160-a-larger-initial-window-is-learned-as-ten.md)).
A window over the handshake's length cannot be counted in any handshake. One below that, such as 32, could be taken from the first trial, which is the way on. Nothing here helps a short handshake.
