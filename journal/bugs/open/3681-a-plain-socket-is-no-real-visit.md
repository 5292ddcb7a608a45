# Bug 3681: a plain WebSocket is no real visit (open)

**Found by** a developer (a model), on [the bed of long connections](../../decisions/long-connections.md).

**How it shows.** A plain visit sends only Pongs, so the site's program never hears a login, and pushes little of what the script has. A censor can tell that from a visitor's socket.
TigerVNC blacklisted its own proxy during a run, probably for such sockets, and that locks its real visitors out too.

**Cause.** The recorded messages cannot be sent: a profile is public, and the site would act on them.

**Not fixed.** Sockets are listed only with a consent of their own, and the guide tells the operator to warn the site's owner. A lead is a list of messages that the site itself gives as harmless.

**Test.** None. The classifier has not scored sockets.
