# Bug 132: the documented Chromium set-up sent a multicast lookup

**Found** by an independent tester (a model) that tested the client and the relay's way out.

**Showed** on a page that adds a WebRTC candidate with a `.local` name, as any call does. Chromium asked the local network for `~NOTFOUND`, which marks a user of this set-up.

**Cause.** Chromium 156 takes `~NOTFOUND` in a resolver rule for a host name. The test counted only packets toward the origin.

**Fix.** The guide has `^NOTFOUND`. Older versions of Chromium were not tried with it.

**Test.** `test_the_documented_browser_set_up_leaks_nothing`, whose page now has such a candidate, and which counts every datagram.
