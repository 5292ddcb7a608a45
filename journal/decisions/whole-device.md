# The whole device, and direct sites

Subject: The client and the tunnel

Many programs ignore proxy settings. A trial had loaded pages through a TUN device, but `connect()` succeeded before the relay had dialled, an address kept over a restart could
mean another name, and it had no UDP, no IPv6 addresses, no DNS over TCP and no bounds. Only the chosen options below were built, so the others have reasons and no numbers.

## Whose TCP

| Option | For | Against |
|---|---|---|
| **Turn segments round to a listener** | The kernel's TCP, and the proxy's rules for endings unchanged | Each packet crosses the client once more |
| lwIP or libslirp | No listener | Another library for three systems, and a second `Connection` |
| nftables' redirect or TPROXY | No packets in the client | Accepts before the relay has dialled; Android has neither |

IPv6 segments are rewritten as IPv4, so there is one listener. The program's socket has other addresses than the listener sees, so `sock_diag` is asked with the original ones.

Four downloads of 10 MB each way, alternately, by one client on three cores that three other labs shared, in Mbit/s:

| Through | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| The device | 19.7 (a cold client) | 23.9 | 24.1 | 23.3 |
| SOCKS5 | 25.3 | 23.9 | 24.4 | 21.9 |

The tunnel is the limit, so packets are read one at a time, with no offloads. The device's own limit, which would matter for a fast direct site, is not measured, nor is its effect on flows' timing.

## Addresses for names

| Option | Why not |
|---|---|
| A small range, from a random start, as in the trial | An old address sometimes means another name |
| A hash of the name | Collides, and cannot be turned back after a restart |
| Store the table | Leaves the user's history on the disk |
| **Count through 240.0.0.0/5, and store the count** | Chosen. It costs one synced write for 1,024 new names, on the client's own thread. |

The usual 198.18.0.0/15 would be used up after 131,072 names. A page that invents a thousand names a second could use up the larger range in 19 to 37 hours; so [its end is rationed](../bugs/fixed/1128-a-page-uses-up-the-addresses.md).
A program that refuses reserved addresses cannot be served.

Other record types get "not implemented". An empty answer would be wrong, and to pass the query through the tunnel would often deliver it to the censored network's own resolver.

## What may leave

The client is known by its account. A closed socket's last packets have no owner: in the trial, routing by account alone sent 14 and 9 of them into the device, so routes go by source address too.
The trial's filter passed every ownerless packet, which could include those of connections that other programs had closed earlier. Now they pass only to an address and port that the client has used
in the last 15 minutes, which [later became 2](../bugs/fixed/2150-an-ended-flow-draws-resets-for-15-minutes.md). A connection mark would do the same, but conntrack forgets a closed flow before some decoys send their FIN.

## Direct sites

The client dials them itself, behind the same calls as the tunnel's streams, so the proxy and the device share one decision. Kernel routes would be faster, but would stay open with the client dead.
Giving programs a direct name's real address would also send direct any blocked site that shares it.

A DNS service on the machine asks the device even on the client's behalf: [bug 1127](../bugs/fixed/1127-a-local-dns-service-hides-direct-sites.md).

## What the tests found

- 64 random ways of ending a stream came out alike through the device, through a direct rule, and with no client. The lab test keeps those whose readers do not stall.
- A lost association refused datagrams for up to 5 s, since only the periodic sweep removed it.
- A script that was sent SIGTERM ended before its client, took that for another one, and did not abort programs' connections.
- The first bound of 128 UDP sockets was above the 64 that a relay allows. That was found by reading.

## A reload of the firewall

`nft flush ruleset`, with which Debian's firewall file begins, deleted the filter. We had believed that only programs that bind the real address would then leak, and said so in the guide.
A [tester](../runs/newcomer-trial.md) (a model) showed every name leaving for a link-local name server, and a container's packets too. Routes cannot stop either.
A table with an owner survives the flush, but goes with its process; the flag that keeps it needs Linux 6.9. So there are two copies: a plain one that outlives any kill, and an owned one that outlives any flush.
