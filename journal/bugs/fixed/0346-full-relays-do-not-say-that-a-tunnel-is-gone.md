# Bug 346: full relays did not say that a tunnel is gone

**Found** by a developer (a model), by reading, while fixing bug 122. A tester (a model) then showed that the probes themselves fill the other relays.

**Showed** when a relay stayed away and every other had no room for a new tunnel: its users' streams got their error after 45 s. The promise is 5 s.
With 20 users, and 23 places at the surviving relay, 6 of 11, 14 of 14 and 12 of 12 streams waited 42 to 46 s.

**Cause.** Only another relay's greeting tells a client that its tunnel is gone, and three rules kept the greeting from it.

| The rule was | It now is |
|---|---|
| A tap gives a tag whose relay is gone only to a relay that accepts new tunnels, and reports it as a new user's. So it is refused at its hello. | The tap marks it as a probe, and takes a full relay if none has room. |
| Each greeted probe leaves a tunnel that holds a place for 50 s, though its client has mostly found another by then. A moved user took about 2.4 places. | A tunnel that replaces another takes its place when it is first used. If the last has gone by then, its client is sent away. |
| At `max_flows` a relay refuses every flow, and above 90% it greets one former user for every 16 flows. | Probes have spare flows, a quarter of `max_flows`, which the other limits on flows do not count. |

The mark is a third value of the byte in `Tagged` that said whether the tag named this shard. A relay of 0.4.0 reads it as yes, and so greets the probe if it has a flow for it.

**Measured** with the same 20 users, on four cores of a busy machine. The three changes were not measured apart.

| The survivor | Streams | Errors after |
|---|---|---|
| 23 places, two runs | 15; 12 | 3.6 to 4.4 s; 3.5 to 4.2 s |
| `max_flows = 24`, and at that limit, one run | 8 | 3.6 to 4.7 s, and one after 5.5 s, which was not traced |
| The same, four deaths in a row, run by a tester (a model) | 30 | 3.6 to 4.8 s, and five after 5.3 to 7.3 s |
| `max_flows = 40`, likewise | 39 | 3.5 to 5.0 s, and one after 5.1 s |

The late clients' probes had stayed plain, and the survivor refused flows only as `flow_limit`. At 24 it has six spare flows for eight users, and a greeted probe keeps its flow for a whole visit.

**Options that lost,** by reasoning.
- To follow every new user's flow up to its offer needs no mark. But a relay would lose its cheap refusal just when it is full.
- To make every probe's tunnel one that takes no stream is simpler than a place at first use. But after a restart the first greeting is also the user's new tunnel, and that would cost every user a second handshake.
- To keep the spare flows within `max_flows` would idle a quarter of each relay for a rare event, or let forged probes take flows from real users: anyone can name a relay that is not listed.

**Cost.** A relay may have a quarter more flows than `max_flows`, as a dead relay's orphans could already make it. `max_megabytes` still counts them, and lateness and the limits on a source and a decoy still refuse them.
That rest is [bug 277](../open/0277-late-errors-after-a-power-loss.md).

**Tests.** `OddRelay.AGoneOnesProbesGoToAFullOneIfNoneHasRoom`, `Probes.*`, `SessionTest.AProbesTunnel*`, and for the client's side `ClientTest.AStreamFailsSoonAfterItsRelayHasLostPowerThoughTheOthersAreFull`.
