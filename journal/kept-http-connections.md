# The `http://` proxy keeps its connection

**Problem.** Since [bug 60](bug-060-one-site-answers-for-another.md) the proxy closed after each answer, so each request paid for a new stream. apt took 32 s for 30 files that SOCKS fetched in 2.6.

| Option | Result |
|---|---|
| Close the program's connection, and keep a pool of streams | Not built. A site may close an idle stream while a request is on its way. The proxy must not send it twice, and a program does not ask again after a fresh connection has failed |
| Keep the connection, with one request at a time | curl's 30 requests of 150 KB took 31.8 s, against 4.2 direct. We had expected the dials to be the cost. But SOCKS was as slow, 0.9 s a request, since room for an answer is ordered once its size is known |
| Also pass on up to 16 pipelined requests to the same site (kept) | apt's 30 files of 20 to 280 KB: 3.8, 3.4 and 3.2 s. SOCKS took 3.2, 3.3 and 3.4 s, and direct 1.6 to 1.7 |

**Bug 60 must not return.** A request for another site gets a new stream, and the old one is dropped with whatever it still brings. What remains is a program that sees a body end earlier than the proxy does, and takes the rest for the next answer.
So a connection is kept only after HTTP/1.1 with one plain length under 2^31, or with chunks, which the proxy writes anew.

An upload gets a new stream, which no close can be racing. It is the last request on its connection, since the close is what tells a program that all of it arrived ([bug 373](bug-373-early-answer-hid-a-cut-upload.md)).

**A mistake.** The first version answered 502 when a site closed a kept connection before its next answer. Programs expect that race, and ask again only if they get no answer at all.
