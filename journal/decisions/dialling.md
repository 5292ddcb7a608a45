# The order of a dial's attempts

Subject: The client and the tunnel

**Problem.** A tester (a model) found that a site's dead address cost every connection 2 s, and that one sound address of eight was never reached (bug 3204). A relay whose first name server was silent paid a second for every name (bug 3207), since each query has a channel of its own and no channel knew of another's timeouts.
IPv6 addresses that came 50 ms after those of IPv4 were never dialled.

**The rule.** Attempts start 250 ms apart, as in RFC 8305. One table in each shard holds, for five minutes, the hashes of addresses that failed or lost to a later attempt, and of sites that answered only by IPv6. Another holds name servers that were silent while a later one answered. They only order attempts.

| Seconds to open on the real programs, one run each | Before | First dial | Later dials |
|---|---|---|---|
| A sound site | 0.1 | 0.2 | 0.1 to 0.2 |
| One of two addresses dead | 2.1 to 2.5 | 0.4 | 0.1 |
| Four IPv4 addresses dead, IPv6 sound | 9 | 1.6 | 0.1 |
| Seven of eight dead | Fails after 30 | 0.9, with four known from the row above | 0.2 |
| The first name server silent, a new name each time | 1.2 to 6.4, on a busy machine | Not timed | 0.1 to 0.2 |

The first dial shows the gain of the shorter delay alone, and the later ones that of the memory. The first four rows' earlier figures are the tester's.

**One departure from the RFC.** It alternates families from the second attempt on. Then each lost SYN would show the site our other family's address, which undoes [one exit address](one-exit-address.md). So the other family waits 1.5 s, which covers one repeat of a SYN. A site whose IPv4 is dead costs that once in five minutes.

| What lost, on paper | Why |
|---|---|
| Remembering each user's family for each site | It needs memory that outlasts a tunnel, and names destinations by user |
| Putting a family last when all its addresses have lost a race | With a rotating answer of one address, one lost SYN would move every user |
| Keeping each query open for its late AAAA | A server that never answers AAAA would hold a port for 7 s for every name. Asking again costs only a dial that is failing |
| Turning the list of name servers at each timeout | A slow name would put a dead server first. The socket that brought the answer names its server |

**Cost.** A site more than 250 ms away gets a second SYN, if it has a second address. A user who times a dial can tell that another has dialled a partly dead site at that shard within five minutes.
A refusal by a site whose name server ignores AAAA is passed on up to 8 s later.

**Tests.** `DialOrderTest.*`, `ResolverTest.ASilentServerIsAskedLastButStillAsked` and `.AnAnswerThatLeftIpv6Out*`.
