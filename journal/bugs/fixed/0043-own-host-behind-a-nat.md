# Bug 43: users can reach a relay's own host through a NAT

**Found** by a reviewer (a model), by reading.

**Showed** in the lab with a rule that maps a public address to the relay's own: a user's stream reached a port on that host.

**Cause.** The egress policy knows the host's addresses from its routing table, where a NAT's address does not appear.

**Fix.** A relay whose connections to the internet leave from a private address is behind a NAT, and serves nobody until `public_addresses` has a public address of that family. Every relay denies those.
It looks twice a second, since the route may come after the start. The ranges for documents and benchmarks do not count as private: no NAT's inside is numbered from them, and the lab is.

| What lost | Why |
|---|---|
| Refusing to start | The operator's `refractctl set` could not reach it |
| Taking any entry of `egress.deny` for the name, which needs no new key | One relay's entry would vouch for every other |
| The fleet file alone | A node of 0.4.0 refuses a key that it does not know, so a station whose relays are all behind NATs could not upgrade without an outage. An old relay ignores `REFRACT_PUBLIC_ADDRESSES` |

**Left.** A host that has a public address, and to which a NAT forwards another. And nothing checks that the named address is the right one. Two ways for a relay to find the address by itself were tried with sockets, behind a NAT in a namespace of its own:

| The NAT | A probe to a port of the relay's own at that address | Finding the other end of the dialled connection on this host |
|---|---|---|
| Maps the whole address | Finds it | Possible, by the source port |
| Forwards one port | Misses it | Possible, by the source port |
| Forwards one port, and rewrites source ports | Misses it | Misses it: neither address nor port is the relay's |

The probe would also go to every destination. The search comes too late, since the service has been connected to by then. Where one port is forwarded, nothing but a SYN to
that port tells the address from a stranger's, and the kernel answers that SYN. A filter in the host's kernel that knows the relay's own SYNs by their sequence numbers might stop it, unless the NAT is a
proxy; that was not built. `public_addresses` closes it.

**Second fix.** The search is now made, as a second line. When a dial connects, the relay asks its kernel whether the other end is on this host, at the dialled port, and if so resets it and gives SOCKS 2.
The service sees a connection but no byte. It costs two questions to the kernel for each dial. It misses UDP, and a NAT that [masquerades](1943-a-masquerade-hides-a-loop.md), changes a port or leads to another address of the host.

**Closed by configuration.** No test from the relay finds every NAT, so `refractctl relay add` now refuses a relay whose public addresses and NAT64s are not stated, if only as `none`. A relay that was stored without them serves, and `status` asks.
A second relay on a listed host needs no statement, so that the upgrade by a spare still works among nodes that refuse the new key. The detection stays, since stored relays rely on it and a statement can be wrong.
A wrong or missing statement still leaves the hole, and nothing can check one.

| What lost, on paper | Why |
|---|---|
| Refusing to serve until stated | An upgrade would stop every station |
| The NAT64's prefix in `egress.deny`, which needs no new key | It would close IPv4 sites to a relay that has only IPv6, and `none` could not be recorded |

**Tests.** `tests/operator/test_nats.py`, `test_users_cannot_reach_the_relays_host_through_a_nat`, `test_no_byte_reaches_a_relays_host_through_*`, `WayOut.*`, `DialerTest.DialsNothingFromBehindANat*` and `test_a_relay_behind_a_nat_serves_only_once*`.
