# What 0.6.1 changes in the backplane's protocol

Subject: The backplane

## The problem

Some open bugs had waited for a release that changes the protocol or a tap's tables anyway. All such changes were to be made at once, and a loaded station of 0.6.0 had to be upgradable with no stream lost.

## The decision

The version stays 5. Each new field lies in bytes that 0.6.0 sends as zeros and never reads, or behind the end of a Briefing, and zero means what 0.6.0 did. A new version would have needed either two protocols in every node, or a stop of the whole station, which [last cost 284 s and every stream](../bugs/open/0042-one-backplane-key.md#the-upgrade).
The tap's tables change once, from layout 50 to 51. That takes an empty start of each tap, which `roll` gives.

## Bugs that needed a change

| Bug | Change |
|---|---|
| 3962, a take-back exposes live flows | `Briefing::taken_back` |
| 1472 and 1409, an outdated relay draws users | `Ping::edition` |
| 1404, bursts of loss are played singly | `WatchReply::bursts` |
| Races that a late relay loses | `Watch::detour_from`, which a tap of 0.6.0 takes for a repeated Watch, and the kind Detour, which goes only to a relay that asked for it |
| Races that a late watch loses | The gate's daemon sends the decoy's flight as FromDecoy, from a new table |
| 5405, a tap takes too few shards | A table of places by id |

## Bugs that need none

| Bug | Why |
|---|---|
| 21, skipped IP IDs | A shard decides alone when to repeat |
| 5104, old flows are reset | The owner can close them |
| 5105, a bundle's longer member | A flow's own handshake shows its member |
| 2101, old timestamps | The packets wait in the relay |
| 3960 and 2300, a doubting successor | The successor decides what it writes |
| 6001, 6002 and 3981, narrow or lossy links | A Measure may have any length already, and a shard rations alone |
| 1472's way back | A Tagged may already be sent without its segment |
| 3621, no reset through a slow tap | The tap's daemon would send it |
| 6121, no witness | It needs a relay's disk |
| 1429, a recorded packet that is stopped | A mark in the entry is the tap's own matter. It would cost each Emit a second atomic step |

## Changes that were weighed and not made

None of these was built.

| Bug | The change | Why not |
|---|---|---|
| 37, a replayed first flow | A Claim names its tag, and the gate refuses a spent one | The replay needs the decoy's packets to be forged. Whoever can do that picks another gate, and finds users by bug 6 anyway. To spend a tag at every tap, with the Watch, would let a censor block all first flows by sending a copy of each hello ahead |
| 42, a stolen relay ends flows | A proof from the gate in each Own and Release | It protects nothing until taps require it, which shuts out relays of 0.6.0. A stolen tap could still end flows by a Restore |
| 1456, addresses in the clear | A cipher in XDP | A new version, and a second pass over every byte. MACsec does it below the station |
| 294, no reset under MPLS | More of the gate's headers at other taps | Labels hold for one link, so no tap that can send has one |
| 407, a watch at a tap that is cut off | An owner sends little until every tap has its notice | Short flows would still hang, and every handoff would pay |
| 13, a wiped gate's grant | A field in Release and Emit | What is left has a twin that no living node can tell apart, whatever they say to each other |
| 191, a link that fails unseen | The hook's `down` in the Briefing | The far router could then have users reset |
| 1405, a successor's window | One more note at the gate | It would cost one of five SACK blocks |
| 11 and 88, flows die with their gate | Moving the gate | A new design |

## The upgrade

Each run began on the programs of 3222be88, with three taps, three relays and three clients, two of which stayed old. Every client opened a checked stream each second, and two fetched pages. The lab's judge read the wire.

| Run | Streams | Pages | Handoffs | Streams failed, pages failed, decoys heard |
|---|---|---|---|---|
| `roll --detach --routes` | 183 | 104 | 145 | None |
| `roll --detach` among real routers, with a warden that drains | 297 | 153 | 182 | None |
| Two new taps, one old, and old relays | 147 | 82 | 83 | None |

The second was made before the detour and the late watch were added. Two earlier runs of the first, with 618 streams, lost none either. In the third, two taps got their empty start by hand though `drain` had refused, and one flow was reset.
