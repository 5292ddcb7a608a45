# Bug 3681: a plain WebSocket is no real visit (fixed)

**Found by** a developer (a model), on [the bed of long connections](../../decisions/long-connections.md).

**How it showed.** A plain visit sends only Pongs, so the site's program never heard a login, and pushed little of what the script has. A censor could tell that from a visitor's socket.
TigerVNC blacklisted its own proxy during a run, probably for such sockets, and that locked its real visitors out too.

**Cause.** A socket was listed if its plain visit was valid by RFC 6455 and the owner had consented. Neither says how the site's program treats it.

**Fix.** A survey, a batch and `profile probe` play plain sockets against the real site, and keep a profile's sockets only if the site treats those as it treated the recorded ones. A profile with untried sockets cannot be newly listed, and the next survey learns it again.

**Test.** `PlainSocket.*`.
