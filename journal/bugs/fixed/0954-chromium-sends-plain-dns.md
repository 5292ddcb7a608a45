# Bug 954: a page could make Chromium send plain DNS

**Found** by a tester (a model). A visit to `localhost` or a link-local address drew queries for `google.com`.

**Cause.** Such addresses bypass the proxy, and failed by our resolver rule as a DNS error. Chromium's probe for that error obeys neither.

**Fix.** Nothing bypasses the proxy, and a new profile has the probe off.

The new test also showed that a page's WebRTC call made the machine join the group of multicast DNS, at a moment of the page's choice. A resolver rule for `.local` did not stop that; turning off `WebRtcHideLocalIpsWithMdns` did.
Under our policy a call has no candidate, so there is no address to hide. The test checks that the page learns none.

**Cost.** This browser cannot reach `localhost`.

**Test.** `test_a_browser_uses_only_the_proxy_and_leaves_no_history[chromium]`.
