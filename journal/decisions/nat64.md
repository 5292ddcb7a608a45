# A network with only NAT64

Subject: The client and the tunnel

Some mobile networks give a phone only IPv6, and translate to IPv4 for it. Programs normally get translated addresses from the network's resolver. A bundle has addresses and no names to look up,
so on such a network the client said `no network` unless a decoy had IPv6, while curl reached the same decoys.

| Option | |
|---|---|
| Try the well-known prefix, `64:ff9b::/96` | Sends no query, but many carriers use a prefix of their own. Not built. |
| Look up the decoys' names | The censor's resolver would choose the addresses, and most would pass no tap. Not built. |
| Ask for `ipv4only.arpa` at every start (RFC 7050) | A query that most users never need, at a moment that marks the start. Not built. |
| **Ask for it only when IPv4 has no route and no station is reached** | Nothing changes for anyone whose client works. |

An answer, or a denial, [ends the queries](../bugs/fixed/1125-the-search-for-a-nat64-repeats.md) on that network.

The price: a user whose IPv6 decoys work never gets the IPv4 ones. A resolver that lies about the prefix can only send flows astray, which its network could do anyway; the decoy's certificate is still checked.
