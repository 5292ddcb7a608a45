# Bug 911: repeated SOCKS5 credentials grew the client

**Found by** a tester (a model), on the unchanged programs of 0.5.0.

**How it showed.** A program that sent credentials over and over, and read nothing, grew the client to 500 MB in 20 s.

**Cause.** Credentials that nobody had asked for were taken any number of times, and each queued a reply.

**Fix.** The handshake has a stage for them, which it leaves for good.

**Test.** `ProxyHandshake.TakesCredentialsOnlyOnce`.
