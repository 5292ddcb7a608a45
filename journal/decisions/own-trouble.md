# A relay's own trouble passed for the destination's

Subject: Faults and overload

Testers (models) found four faults with one root: whatever kept a dial from succeeding was reported as "the destination does not answer" or "no host has that name".
A dial now has an outcome for the relay's own failures, which a program sees as SOCKS 1. [Bug 212](../bugs/fixed/0212-a-relay-with-no-uplink-drew-users.md) has the dead uplink, and the other three are here.

## Ports

Three users' short streams to one address and port took a shard from 0.13 to 0.7 of a core, and other users' pages from 2 to 7 or 12 s. Linux's `connect()` tries the even ports first, one by one,
so past 14,116 sockets to one destination, TIME-WAIT included, each call searches them all.

CPU for one connection to one destination on loopback, with the earlier ones held open, on Linux 7.3 (one run each):

| Open already | The kernel chooses | The relay chooses, socket options and epoll included |
|---|---|---|
| Up to 14,000 | 12 to 17 µs | 17 to 21 µs |
| 14,000 to 18,000 | 504 to 541 µs | 21 to 22 µs |
| Every port, of a range of 10,000 | not run | Refused in 130 to 150 µs |
| The same, with a second address | not run | Served from that in 150 to 180 µs |

The relay binds a port with `SO_REUSEADDR`, so that destinations share ports, and gives up after 24 that are taken. Linux lets a socket with a port of its own replace one in TIME-WAIT, whatever `tcp_tw_reuse` says.
In the testers' trial, 60,606 streams at 1,100 a second then kept the shard at 0.14 to 0.18 of a core, with 24,700 sockets in TIME-WAIT, and others' pages at 2.1 s.

| What lost, on paper | Why |
|---|---|
| `tcp_tw_reuse` | The operator must set it, and it does nothing for open connections |
| `IP_LOCAL_PORT_RANGE`, with a narrow range for each call | Debian 12's kernel lacks it |
| A bound for each destination | It must count TIME-WAIT, which would allow 235 streams a second |
| Dialling on another thread | The search would still take half a core for each 1,000 dials a second |
| Random ports | A quiet relay would now and then reuse a port within seconds, which middleboxes punish. So ports take turns, in a secret order, and only retries are random |
| Using every ephemeral port | The kernel gives a bound port to no `connect()`, so the host's other programs would get none. One in eight is left |

**Cost.** A destination can have 24,700 connections from one address, where the kernel allowed 28,200. One that is full does not close the relay to new users, since 50 tunnels could then close any relay; taps prefer other relays instead.

## Descriptors

With a limit of 1,024, 193 streams got SOCKS 4, and the relay took no orders. Admission now counts descriptors as it does memory. Beneath that, a stream's or lookup's socket is refused if its number is among the highest,
which needs no count across threads and covers dials that hold several. In the same trial the relay holds 802 streams, and is `ready`.

## The resolver

c-ares 1.18 reads `/etc/resolv.conf` only for a new channel, and a quiet shard kept one for good. Channels that use the system's servers now last 5 s, and end at a reload. Watching the file lost: it is often a link to a file that is replaced.
A lookup that no server answered was reported as an unknown name. c-ares does not tell a dead resolver from a name whose own servers fail, so both are now SOCKS 1.

**Tests.** `Scarcity.*`, `ResolverTest.FollowsTheSystemsFile*` and `.AServerThatIsGone*`, `DialerTest.AnAttemptThatCannotStart*` and `SessionTest.ARelayThatIsShortOfDescriptors*`.
