# Real networks, programs and hosts

Subject: The client and the tunnel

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

## Further cases

These were chosen after the fixes above and tried once, each beside plain curl, a clean file or a sound host. Times are the front page's, from a cold start.

| Kind | Case | At first | Now |
|---|---|---|---|
| Addresses | IPv6 loses packets over 1,280 bytes | 1.4 s | |
| | Four of five decoys are dropped without a word | 4.2 s; with 150 decoys and half dropped, 2 of 10 modelled users had no page in 15 s | 2.7 s; all 10 have it |
| | The network comes 20 s after the client | 1.4 s from then, but no message before | `no network` after 3.8 s |
| TCP | MTU probing from 512 bytes | 1.3 s | |
| | 16 KB buffers and `tcp_notsent_lowat` | 1.3 s | |
| | Reno, Fast Open, one SYN retry, a 1 GB window and 77 ports | 1.5 s | |
| Boxes | A NAT with random ports that clamps the MSS to 536, strips timestamps and sets the TTL | 1.3 s | |
| | A tool that rewrites the first windows, to 1 and 40 | 1.2 s | |
| | A sign-in page that answers port 443 in plain HTTP | It blamed tools | It names the sign-in page |
| Programs, names | socat, `nc -X`, `openssl -proxy`, `Expect: 100-continue` | Work | |
| | An `http://` answer with a space before a colon, or with both a length and chunks | A reset | Passed on as it came |
| | A name server that truncates, changes case or fails AAAA; a dead first one | Work; the last adds 1.2 s to a lookup | |
| Captures | editcap's split files and embedded keys; a key log with a BOM and CRLF; zstd, xz and modified pcap | Read; the last three are refused | The refusal says what to do |
| | Each packet twice: `-i any` on a router; both ends merged into one interface | Learned without a word, the last with visits half as long again | Copies count once; left out, with the cause |
| | Rotated files joined by `mergecap -a` in the wrong order | Refused with a wrong cause | It names the order |
| `--check` | A link port that is down; that has an address | The tap raises it; not named | A warning for the address |
| | A bridge as a link port | Passed, and the tap could not start | Fails |
| | The metrics port is taken; a relay has no default route | Passed | Warnings, since the port may be the node's own |

A handshake that is silent for 2.5 s now counts against its decoy at once. The flow goes on as its persona's would and can still be taken over: ending
it would shut out a network whose round trip is that long.
