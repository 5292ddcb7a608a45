# Bug 2020: by `http://`, Java posted twice after a 102 and a relay's crash

**Found by** a tester (a model), on the running programs.

**How it showed.** A site took a POST and said 102 or 103. The relay was restarted, and `HttpURLConnection` posted again and reported 200. By SOCKS and on plain TCP it posted once, and had an error.

**Cause.** The fix of [bug 1953](1953-a-relays-crash-is-a-520.md) brought [bug 1726](1726-java-posts-twice-after-a-102.md) back for a lost tunnel: Java repeats a request that has drawn only a 100.

**Fix.** The program gets a 520 that blames the proxy and lacks its last byte, and then the reset. So Java has an answer, and curl still has an error.

**Cost.** A program that reads only the status sees a 520 and no reset.

**Test.** `Forwarder.ALostTunnelBeginsAnAnswer*`.
