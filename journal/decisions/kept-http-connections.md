# The `http://` proxy kept its connection, and no longer does

Subject: The client and the tunnel

**Problem.** Since [bug 60](../bugs/fixed/0060-one-site-answers-for-another.md) the proxy closed after each answer, so each request paid for a new stream. apt took 32 s for 30 files that SOCKS fetched in 2.6.

| Option | Result |
|---|---|
| Close the program's connection, and keep a pool of streams | Not built. A site may close an idle stream while a request is on its way. The proxy must not send it twice, and a program does not ask again after a fresh connection has failed |
| Keep the connection, with one request at a time | curl's 30 requests of 150 KB took 31.8 s, against 4.2 direct. We had expected the dials to be the cost. But SOCKS was as slow, 0.9 s a request, since room for an answer is ordered once its size is known |
| Also pass on up to 16 pipelined requests to the same site (kept) | apt's 30 files of 20 to 280 KB: 3.8, 3.4 and 3.2 s. SOCKS took 3.2, 3.3 and 3.4 s, and direct 1.6 to 1.7 |

**Bug 60 must not return.** A request for another site gets a new stream, and the old one is dropped with whatever it still brings. What remains is a program that sees a body end earlier than the proxy does, and takes the rest for the next answer.
So a connection is kept only after HTTP/1.1 with one plain length under 2^31, or with chunks, which the proxy writes anew.

An upload gets a new stream, which no close can be racing. It is the last request on its connection, since the close is what tells a program that all of it arrived ([bug 373](../bugs/fixed/0373-early-answer-hid-a-cut-upload.md)).

**A mistake.** The first version answered 502 when a site closed a kept connection before its next answer. Programs expect that race, and ask again only if they get no answer at all.

## Why it was undone

Its safety rested on a list of answers that no program can misread, and on guesses about what programs repeat. Testers (models) broke both, in bugs 900 to 905. The last commit with it is f41f8b92.
Now a connection carries one request and one answer. So none carries two sites' bytes, and no request goes out whose answer would be dropped.

Seconds for 20 files of 20 to 280 KB in a lab of one client, with every byte checked. The versions ran in turn on an idle 32-core AMD EPYC.

| | Kept (f41f8b92) | One request each (1df06e8f) |
|---|---|---|
| apt | 2.7, 2.4, 2.7 | 23.1, 25.1, 22.1 |
| wget | 11.7, 12.0, 10.1 | 23.4, 23.4, 23.7 |

apt keeps its speed by `socks5h://`.
