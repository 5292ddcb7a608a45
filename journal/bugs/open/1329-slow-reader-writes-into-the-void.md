# Bug 1329: a program that reads slowly goes on writing to a dead stream (partly fixed)

**Found by** a tester (a model), on the running programs.

**How it showed.** A site had sent 3 MB ahead. The program read 16 KB a second, and wrote a line a second. 90 s after its relay's restart, or the site's reset, its writes still succeeded.

**Cause.** The error waited behind the unread bytes, and writes counted only once reading had stopped for 30 s.

**Fix.** From 2 s after a tunnel is lost, any write brings the error, unless all of the destination's bytes and their end have arrived.

**Cost.** A slow reader that writes, as HTTP/2 does, loses what the client still held for it after a crash.

**Not fixed** for a site's reset. A site that has sent all and closed answers a slow reader's next window update with a reset, and the same rule would cut that download, which plain TCP completes. In the lab, once each, with a reader of 16 KB/s:

| The site | Plain TCP | The proxy |
|---|---|---|
| Offers 3 MB, and resets after 10 s | A write fails at 10 s, and 248 KB are read | No write has failed at 100 s, and 1.6 MB are read so far |
| Sends 800 KB, and closes once they are acknowledged | All are read | All are read |

TCP fails a write only by a reset, which also drops all that the proxy has yet to pass on. So the first row can be mended only by losing bytes that came before the error, and the client cannot tell it from the second: both reach it as *failing*, and then code 1. That would take a new notice.

**Tests.** `Player.DoesNotGoOnWritingToALostTunnel`. `Player.NorToASiteThatHasReset` is expected to fail.
