# Bug 1329: a program that reads slowly goes on writing to a dead stream (partly fixed)

**Found by** a tester (a model), on the running programs.

**How it showed.** A site had sent 3 MB ahead. The program read 16 KB a second, and wrote a line a second. 90 s after its relay's restart, or the site's reset, its writes still succeeded.

**Cause.** The error waited behind the unread bytes, and writes counted only once reading had stopped for 30 s.

**Fix.** From 2 s after a tunnel is lost, any write brings the error, unless all of the destination's bytes and their end have arrived.

**Cost.** A slow reader that writes, as HTTP/2 does, loses what the client still held for it after a crash.

**Not fixed** for a site's reset. A site that has sent all and closed answers a slow reader's next window update with a reset, and the same rule would cut that download, which plain TCP completes. That is from reading, and was not tried.

**Tests.** `Player.DoesNotGoOnWritingToALostTunnel`. `Player.NorToASiteThatHasReset` is expected to fail.
