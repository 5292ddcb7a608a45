# Bug 1329: a program that reads slowly goes on writing to a dead stream (partly fixed)

**Found by** a tester (a model), on the running programs.

**How it showed.** A site had sent 3 MB ahead. The program read 16 KB a second, and wrote a line a second. 90 s after its relay's restart, or the site's reset, its writes still succeeded.

**Cause.** The error waited behind the unread bytes, and writes counted only once reading had stopped for 30 s.

**Fix.** From 2 s after a tunnel is lost, any write brings the error, unless all of the destination's bytes and their end have arrived.

**Cost.** A slow reader that writes, as HTTP/2 does, loses what the client still held for it after a crash.

**A second fix,** for a site's reset. If the site breaks off with no FIN while the relay's window has been shut for 250 ms, it had more to send. The relay says so by the notice *cut short*. A program that has then been behind in reading for 2 s gets its error at its next write. One that keeps up, or writes nothing, gets every byte as before.

**Its cost.** That program loses what the proxy still held, which plain TCP would not have taken from the site. A site whose very last byte fills the window, and which resets before the window has reopened, is taken for one that had more. Before Linux 6.2 a relay cannot read its window, and says nothing.

## What is left, and why

A site that resets after the relay has taken all of its bytes. In the lab, once each, with a reader of 16 KB/s:

| The site | Plain TCP | The proxy |
|---|---|---|
| Offers 3 MB, and resets after 10 s | A write fails at 10 s, and 248 KB are read | No write has failed at 100 s, and 1.6 MB are read so far |
| Sends 800 KB, and closes once they are acknowledged | All are read | All are read |

**Wrong guess:** that a notice for a reset with no FIN would mend the first row. Take a site that sends the same 3 MB, and resets once the connection has been idle for 10 s, as load balancers do. On plain TCP it is never idle, and the reader gets all. The relay takes those bytes at once, so it gets the same packets at the same times from both sites.
TCP fails a write only by a reset, which drops all that the proxy has yet to pass on. So any rule that fails the first site's writes cuts the second's download, if its reader sends so much as HTTP/2's window updates. The bytes are kept, since the writer still gets its error behind them. Only a relay that read no further ahead than the program could tell the two apart, and cover must be ordered seconds ahead.

**Tests.** `Player.*`, `TcpSocketTest.KnowsWhetherADestinationThatResetHadMoreToSend`, and in the lab `test_a_slow_readers_writes_fail_once_its_site_has_broken_off`. `Player.NorToASiteThatHasReset` is expected to fail.
