# Bug 3967: the promise check's new users all went to the emptier relay (open)

**Found by** the promise check, as one `shut_out` in `defaults` 910028.

**How it showed.** After the load, 20 new users were each served in time, and all by one of the two relays. The check wants each relay to serve one.

**Cause,** by reading. That relay had lost power near the end, so the other had all 13 users, and any tunnels that they had left in the last 150 s. Taps send a new user to the relay with fewer tunnels, where the check assumes that they draw lots.
The other relay's count of tunnels at that time was not recorded, so this is not proved. It had won flows until the load ended, and its gauges all came back.

**Test.** None. `./run bench promises --again` has the seed.
