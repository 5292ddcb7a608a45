# Real networks, programs and hosts

On several ordinary networks the client never connected while plain curl worked, and it then blamed the clock. Each was reproduced in the
lab, and is now a case in `tests/lab/test_networks.py` with curl as its control.

| Network | Before | The front page from a cold start, worst of two to four runs |
|---|---|---|
| `tcp_ecn=1`; `tcp_ecn=3` | Never, with the first | 1.20 s; 1.16 s |
| No SACK or timestamps; no window scaling | Never claimed without SACK | 1.21 s; 1.38 s |
| IPv6 with no tap; leading nowhere | No page in 70 s; 31 s | 1.68 s; 1.68 s |
| The hello cut at 2; at 40 and 150; sent out of order | Never, at 2 or 40 | 1.21 s; 1.27 s; 1.49 s |
| The hello cut into TLS records at 6; at 150 | Never | 1.29 s; 1.25 s |

## Address families

A tag is bound to the decoy's address, so the race is between flows and not, as in a browser, between the sockets of one. Connecting is
also not enough to win: a route can work and pass no tap. So each decoy's addresses take turns, and the one that meets a station is kept.

A first version judged a round of turns by its last try. A client with no IPv6 then held every lost race against the decoy as an outage,
which no relay's return would pardon. A round is now judged by the try that got furthest.

## The client's TCP

A program without root cannot switch ECN off or SACK on for its own socket, and its flows would then differ from the machine's others. So
the relay learned both. All 18 new scripts agreed with a live socket at the first try. One old recording did not: Linux answers CWR at
once only where ECN was agreed.

## A hello in pieces

The kernel's part only copies more: segments of a flow whose first is short, and any that starts in the first 500 bytes. The checker joins
them. An uncut hello takes the same path as before.

A hello cut into records changes the offer's key and every later offset. Hashing only TLS's own transcript would have changed the offer's
format, so the relay joins the records and subtracts the added headers. That worked for a cut in the server name, and failed for a cut in
the random: the flow was claimed and then reset, because the greeting read the tag at a fixed offset. Only the lab case showed it.

Urgent bytes and short-lived fakes stay plain. The relay cannot know which bytes the decoy got.

## HTTP

Debian 12 has no llhttp for C. Boost.Beast is maintained and needs no library at run time, but is strict and slow to compile, so one small
wrapper forgives what RFC 9112 allows and hides the headers. cpp-httplib 0.11 has no limit for chunked or compressed bodies and gives each
connection a thread, so the nodes' ports use the same wrapper on one thread.

An `http://` request gets a connection of its own. Keeping the program's connection would mean following every response's framing, and
moving between streams in mid-connection. The price is a tunnel round trip more for each file that apt fetches.

## Captures and names

libpcap refuses a pcapng file whose interfaces differ, which is what merging makes, so the two formats are read here. A merged file may
hold both ends' views or one direction on each interface. It is dissected both ways, and the interfaces count apart if any has a whole
connection.

c-ares 1.18 sends a channel's overlapping queries from one port. A new channel for each lookup would read the system's files each time,
so up to 64 are kept and lent out. Beyond that, lookups share ports again.
