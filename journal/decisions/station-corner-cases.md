# Corner cases of running a station

Subject: Running a station

These add to [station.md](../../docs/operate/station.md) and [silent-taps.md](../../docs/operate/silent-taps.md), as of 0.5.0.

## Nodes and keys

- `--check` also names what only the unit would lack: a file that the folder's owner cannot read, one in a home or temporary folder, a port below 1024.
- A running node must be drained before it gets a new `id`, `address` or `port`, since others look for it there at once. After a new `address` or `port`, export it again and restart it; a tap's route group stays plain until then if its address is new, or if a relay restarts first. Run `refract-tap --detach` on a machine that a tap has left.
- A port that only has a new name needs only that name in the fleet file, before the next restart or reboot. If its daemon has already refused to start, export it again after that.
- A command that meets a full disk changes nothing. One that is killed finishes when you run it again, or run `apply`.
- An upload that its destination never reads holds a drain up for good, or for 15 minutes if it was reset; a restart then loses that upload.
- The bundle gets the new key only once every node has it. If one was down, run `key rotate` again: with two keys live it makes no new one, and once the bundle has the newer it refuses. Between the two commands, each hello without a token costs a tap two checks.
- If two keys were live at the theft, the thief has both, and `key rotate` makes no third. After `remove`, end that rotation first: `key rotate` if the bundle still has the older key, then `key retire`, which needs every node to answer and locks out users who have not fetched the newer.
- With an IPv4 address in hand a relay waits only 50 ms for the IPv6 answer, which some name servers never give.

## Recovery

`recover` also mends a folder that has lost a key, a profile, the persona or the roots.
It sends nothing, and keeps the fleet file that it replaces as `fleet.toml.old`. An opt-out that only the folder has is kept, and `apply` sends it.
If the folder signed a bundle before `recover`, users may hold a later one than the relays do. `apply` then signs another, and `key retire` refuses until it has. The profiles that the folder last listed are kept as earlier ones.

## Two folders

After `recover --from`, the first change that reaches a relay of the other folder takes in its decoys, their addresses and profiles, and its opt-outs. A decoy that either folder lists is listed,
unless either has [refused](refusals.md) it, or found it unfit. Until then that relay gets no change, and neither it nor a relay that has not answered since can be removed or exported.

| A command is refused, since | To keep those users | To lock them out |
|---|---|---|
| Such a relay has not been heard | Run `apply` while it answers. | `refractctl apply --give-up RELAY` |
| A decoy has another port there, or a profile that your persona cannot play | Edit `fleet.toml` to match, and run `apply`. Users who have only your port or persona are locked out instead. | The same. All else is still taken in. |
| A node is in use with another id, address or port | Edit `fleet.toml` to match, and run `apply`. | `refractctl drain NAME`, restart it and `resume` it. That moves it at once, and can cost its streams, but locks nobody out. For several such nodes, set `draining = true` for all in `fleet.toml`. |

## Fences

- A group here is all the taps that share clients, directly or through others. At most four of them are left out at once, and none of a group of over 64.
- A fence stands for 270 s if over half of the taps have started empty, and a relay has restarted or has left this tap out.
- A connection also counts as new if it has been silent since before the tap held leases or for over two minutes after its server closed it, has sent over 64 KiB both ways or 10 MiB one way by another link, does not go on at the very next byte after a pause of 17 s, or has [lost its note](../../docs/design/tap.md).
- A decoy or address that you list meanwhile serves that group only once the tap is back or removed. If all the group's other taps reboot meanwhile, that holds for every decoy.
- Above about `max_flows` / 400 new flows a second, the other taps keep only [remnants](../../docs/design/tap.md) of older flows, which they cannot copy. A tap that returns after minutes then stays fenced until those are 270 s old.
- A tap's pong gives a shard its *word* on the taps whose leases from it have run out. That holds for 0.8 s, and it gives them no lease meanwhile.
- Nodes use the boot-time clock, which counts a suspension. A relay's may even stand still. **Never pause a tap's virtual machine together with its clock, or resume one from a snapshot:** it has no fence until a relay's next ping ([bug 651](../bugs/fixed/0651-clock-stands-still.md)).

With `refract-sim --leases`:

| One tap stays silent: `--faults none` | Handoffs again after | Streams lost |
|---|---|---|
| `--outage power-tap --busy 62 --runs 2` | 1.9 s | 0 of 604 |
| `--outage long-cut-tap --busy 62 --runs 2` | 2.0 s | 0 of 580 |
| `--outage slow-tap --busy 62 --runs 2` | 1.8 s | 0 of 638 |
| `--outage long-cut-tap --busy 9 --taps 24 --relays 96` | 2.2 s | 0 of 48 |

Noting connections costs less than `./run bench tap --only standard --seconds 1 --lanes 2` can tell on four cores of a busy machine.
At 5 Gbit/s the tap added 24 µs at p99 with it and 23 without, and harmed no frame.
