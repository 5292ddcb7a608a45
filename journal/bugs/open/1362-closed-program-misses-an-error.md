# Bug 1362: a program closes before the error that plain TCP would have given it (open)

**Found by** testers (models), in records of streams. It was once listed as K28.

**How it shows.** A server reads nothing and resets after 15 s. The same programs ran in the lab on plain TCP and through the proxy, once each:

| The program | 50 and 300 KB | 3 MB | 20 MB |
|---|---|---|---|
| Writes and closes, or has already read the server's FIN | No error either way | An error only on plain TCP | An error both ways |
| Half-closes and waits | An error both ways | The same | The same |

**Cause.** Such a program hears of an error only while it is blocked in writing. The tunnel and two more sockets hold more than one connection does, so it gets to its end sooner.

**Not fixed,** and nothing was built. Smaller buffers would narrow the range and not close it, since a proxy's kernel acknowledges bytes that it has not passed on. They would also starve uploads, whose visits must be ordered seconds ahead.
In the lab a program wrote 0.4 MB to a server that read nothing before it blocked, and 11.8 MB through the proxy. To a socket on its own machine that had a buffer of 4 KB and was never read, it wrote 2.0 MB, which its own kernel held. So no proxy on that machine can match plain TCP.
The destination never takes such an upload for whole.

**Nor could a new frame.** Suppose that the relay reported each byte that the destination has taken, and the client read nothing beyond those. The program's own kernel would still take 2.0 MB where plain TCP's took 0.4, since Linux sizes a send buffer by the segment, and loopback's is 64 KB. A program that writes 1 MB and closes has gone before the client can act.

**Test.** `StreamEndTest.ASenderGetsNoFurtherAheadOfItsReaderThanOnPlainTcp` is expected to fail.
