# Bug 1326: a page in Firefox reached `localhost` around the proxy

**Found by** a tester (a model).

**How it showed.** A page in the tunnel read a local service, and sent the answer home.

**Cause.** Firefox exempts loopback from any proxy unless `network.proxy.allow_hijacking_localhost` is set.

**Fix.** `refract-browser` and the guide set it.

**Test.** `test_a_browser_uses_only_the_proxy_and_leaves_no_history` opened such an address already, but had nothing listening there.
