# Bug 1510: slow or odd handshakes are never taken over (open)

**Found by** models, in checks of 0.5.0 and earlier, and once listed as K52.

**How it shows.** A flow stays plain if its handshake takes over 25 s, its hello is 6 s late, a tool adds urgent bytes or fakes with a low TTL, or the decoy fragments or lacks DF.

**No fix has been tried since.** Some slow handshakes within those limits were refused too, and not traced.

**Test.** `SlowHandshake.SoIsOneBehindHalfAMinute` is expected to fail. The other cases have none.
