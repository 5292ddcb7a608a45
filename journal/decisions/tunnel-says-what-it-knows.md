# Each end of a tunnel says what it knows

Subject: The client and the tunnel

**The problem.** Several fixes had one end guess at what only the other knew, and testers (models) found each wrong guess as lost data. The client took any refusal for a full tunnel ([bug 1221](../bugs/fixed/1221-refused-association-cuts-uploads.md)).
The relay took an upload that was not backed up for one whose program still waited ([bug 1301](../bugs/fixed/1301-slow-closed-upload-is-cut.md)).

**The rule.** The end that knows decides, and the other tells it what it needs.

| Who knows | What it says | Who decides what |
|---|---|---|
| Each end, its limit on streams | *places* | The client, whether a stream waits |
| The client, that a program has gone | *gone* | The relay, which upload gives way |
| The client, that a program has had its error | *left* | The relay, whether the rest of its upload can be dropped |
| The relay, that its way out is dead | *stranded* | The client, whether anyone is there to get an error |
| The relay, what it lacks | Two codes | The client, whether to try another |
| The client, how much of a bundle it has | A mark | The relay, where to go on |

**Where neither end knows, no byte is dropped.** The client once sent *left* for a request that seemed to have been given up. That was a guess too, and lost wanted bytes (bugs 1612 and 1615). It now cuts and withdraws a stream only if its program is surely there to see the error, whether the relay is stranded or out of reach (bugs 1611 and 1780).

| Considered, on paper | Why not |
|---|---|
| A new version in the greeting, or new frames | Clients of 0.5.0 would break. They ignore unknown notices and messages, and give SOCKS 1 for an unknown code. |
| A code for "no place", with the client still choosing | It cannot see a slow destination read bytes that the relay already has. |
| Leaving a relay at every lack | A request for an IPv6 address would make a tunnel each time, and in a full fleet cost the user its place. |
| A wait in the refusal | The seat's message has one already. |

**Both mixes** with 0.5.0 passed the lab's tests of transfers and of renewed bundles.
