# Bug 951: after a firewall's reload, `down` sent resets in the clear

**Found** by a tester (a model). The resets went from the device's IPv6 address to the tunnelled destinations.

**Cause.** The block was set once, and its parts ended by themselves. After a reload only the owned table was left, and its holder ended with the device, before `down` had aborted the connections.
The same root gave two known faults: `up` checked its bundle before it blocked, and a program that had kept a made-up address dialled it after `down`.

**Fix.** The block stands from the first step of `up`, and only `down` ends any part of it.

- A keeper restores both filters, the device and the routes whenever something changes. The holder does not depend on it.
- With no usable account, `up` blocks with nobody exempt.
- `down` first retires the device's addresses by a table and a routing rule, which stay. The filters go last.

| For the retired addresses | Why not |
|---|---|
| A rule for all that goes to 240.0.0.0/5 | Answers to a neighbour who uses such an address would stop, which is bug 952 again. It also misses a socket that is bound to an interface |
| A table that a process owns | No saved ruleset would load until the next restart |
| **A rule for unbound sockets, and a plain table that spares answers** | Chosen. It leaves [bug 1121](1121-a-bound-socket-reaches-a-retired-address.md), and its first form caused [bug 1204](1204-one-packet-shows-the-client-after-down.md) |

**Cost.** A slip in typing cuts the network until `down`. `down` no longer undoes everything, and its table turns connection tracking on.

**Tests.** `test_only_decoys_flows_and_the_links_upkeep_leave_the_device`, `test_an_up_that_fails_still_blocks`, `test_the_devices_addresses_stay_off_the_link_after_down`.
