# Bug 6503: a stream is dialled again after its relay's reboot, and its upload vanishes (open)

**Found by** a tester (a model), on the running programs.

**How it shows.** A relay loses power just after it has dialled `nc -l 8001`, and is back after 10 s. The program is told of success at 12 s, and uploads. Netcat prints nothing: it waits on the first connection, for which no reset came, and the bytes lie in a second that it never accepts. The program gets no error.
If the relay stays off for over 45 s, the program gets one. The window is from the dial until its confirmation arrives. 0.6.0 did the same.

**Cause.** A gap in the fix of [bug 1363](1363-second-dial-is-not-the-served-one.md). `Streams::handle_loss` lets every unconfirmed stream move, on any port. But that a relay is gone does not prove that it never dialled. After a kill its kernel ends the first connection, and after a loss of power nothing does.

**Tried.** [The rule without that exception](../../prototypes/no-second-dial-after-a-relays-loss.patch): unless it is for a web server, a stream fails if its lost relay may have read the request. The tester's script then passed, with an error at 12 s, and so did the test below.

| | Without the patch | With it |
|---|---|---|
| Real daemons, two kills and a wipe: streams that failed, of about 400 | 19 to 22, in 4 runs | 34 to 52, in 8 |
| ... of those, refused with no crash of their own relay on record | 0 | 0 to 14 |
| Virtual time, a user who was busy 1 s before a kill: new streams that failed | 0 of 80 | 7 of 80 |
| ... who had been idle for 5 s or more | 0 of 160 | 0 of 160 |

It was not kept. It doubles the streams that each ordinary crash costs, for a case that takes a loss of power within one round trip. Five of those seven streams were even opened after the relay's restart, so that the dead process cannot have read them. A fix must first wait for the answers to the flows that carry the request, or otherwise rule those out.

**Leads.** A client cannot tell a kill from a reboot by who says that the relay is gone, since a restarted relay says it after either. A greeting would have to say when its machine booted, which is a change of protocol.

**Test.** `OnlyDial.NorIsAnotherMadeOnceItsRelayHasRebooted`, expected to fail.
