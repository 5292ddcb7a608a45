# The simulator and the model

Subject: Testing

## Problem

A claim lasts a millisecond, and the lab makes a few hundred handoffs a second. Bugs that need two faults inside one flow would never show there.

## Design

The simulator could have replaced TLS, TCP and cover with tokens, and run perhaps a hundred times faster. It runs all of them instead, at
about 4 ms of processor time a handoff, because the model already covers the protocol's skeleton and the doubt was about the code. That was
right: of the bugs below, the model could express two.

Three choices did most of the finding.

- **Ports are reused at once.** Half of all connections take the ports of one that ended a second ago. Five bugs needed that.
- **Half the faults lie in wait** for a drawn message of a handoff, and strike its sender or receiver within 600 µs.
- **Endings are judged too.** Most bugs broke no safety rule. They showed as a flow that hung, or a plain visit with no page.

libssl's server draws its own randomness, so a seed would not have replayed. The decoys use a small server of ours, with Ed25519 because its signatures
are deterministic. The same server misbehaves on request in the TLS tests.

## What they found

| Found by | Faults needed | Bug | Fix |
|---|---|---|---|
| Model | Gate wiped | A claim wins, its reply is lost, and the wiped gate answers "unknown". The relay released the flow, and the decoy was heard again (P1). | A restarted gate's answer is no verdict. |
| Simulator | None | After one setback the client never sought a tunnel again, if its scheduler would put every visit off. | It plays one anyway. |
| Simulator | None | A hello's second segment overtook its Tagged and reached the old flow on those ports, which reset the new connection (P4). | Copies are matched by sequence number. |
| Simulator | Loss | A repeated Watch named the gate, so a second tap in series denied having seen the SYN-ACK, and then silenced the relay (rule 2). | Repeats name no gate. |
| Simulator | Loss | With the Finished and the one RST both lost, the decoy sent FIN after 60 s, when its entry had gone (P1). | An entry lingers long unless the decoy had data to resend. |
| Simulator | Relay paused | It woke and announced flows that its successor had closed. The new entries ate new connections (P3). | An Own makes an entry only if the gate has just confirmed it. |
| Simulator | Tap cut | It missed a Release, and diverted those ports for 120 s (P3). | The release is kept until that tap is back. |
| Simulator | Gate wiped | Other taps sent a watched flow's packets to it, and it dropped them until the watch ran out (P4). | The relay releases at once. |
| Simulator | Relay killed, loss | A client that had lost the last packets said nothing, so the successor never learned of the hole: 8 of 590 flows hung for 30 s. | The up tap reports the client's last acknowledgement. |
| Simulator | The same, reordering | That acknowledgement could be an overtaken one, and failed the timestamp check. | The newer timestamp is used. |
| Simulator | Gate wiped, relay killed | The gate took a retransmission for the end of the stream, so the successor sent other bytes for a used range. | The claim restores the highest sequence number. |
| Simulator | Relay killed, reordering | A refused claim came again late and replaced the will, so the successor's filler was out of place. | The winning will stays. |
| Simulator | The same | The gate's last headers were an overtaken packet's, so the successor waited for bytes that were already acknowledged. | Taps note the client's progress from the watch on. |
| Lab, then simulator | Gate wiped, relay failed | A successor with no headers released the flow at once, and so never heard from the client. | It stays until it has reset the client. |

## Wrong guesses

- The model assumes that a live decoy tries twice before its entry expires. That holds only if it has unacknowledged data, and the simulator found the
  case where it has none.
- The first model restored a wiped tap from its peers alone, and failed: a tap can acknowledge a watch, be wiped, and catch up before any peer has the
  entry. Relays must tell it too, as they do.
- The first model had 22 million states and took 85 s. A relay that gives up before it claims cannot break a promise, and after the handoff one
  decoy packet is as forbidden as another. Leaving both out gave 1.2 million.
- The first mutant for rule 3 survived 40 runs. It sent packets to the gate instead of dropping them, which is safe.
- Faults lasted 3 s at most until real machines showed flows that hang when a gate is gone for longer. The fix for that let a relay that had been
  cut off come back at its old epoch, which the next 227 runs showed four times. [abandoned-flows.md](abandoned-flows.md) goes on from there.

## Control traffic

The target is 5% of refracted bytes, which at 200 KB a flow is 10 KB.

| Tried | Result |
|---|---|
| All 24 taps in one route group | 16.6%. Watch, Own and Release go to every tap, so they grow with taps times flows. |
| Eight groups of three | 7.2%, and notices stay at 2.6 to 2.7 KB a flow as the fleet triples. |
| Ten times the fleet | Not finished after 18 processor minutes for 2 virtual seconds, since it sends 48 million pings and pongs a second. Three times shows the square law. |

That is one real attempt, not three. What remains is 10.9 KB of copies a flow, much of it the sample visits' uploads and answers that pass before the
claim takes effect. Two ideas were not built: telling a tap of the owner only once it reports a packet (a third of the notices), and copying only the headers of client
packets that follow the offer.

## The campaigns of version 0.3.0

**Faults. The simulator meets its bar under lone faults, and misses it by two flows where they overlap**, in 10,010,756 handoffs at commit 3274abf on AMD EPYC VMs. The decoy was never heard,
no stream had a wrong byte, hung or failed without cause, and no ordinary flow was harmed. A core makes 350 to 550 handoffs a second. The campaigns ran `refract-sim --minutes 24 --runs 50000`, and
one of 40 runs filled the count. A seed replays only on the code that it ran on.

| | `--lone` | Overlapping |
|---|---|---|
| First seeds | 803090000, 803190000, 803240000 | 803040000, 803140000 |
| Runs; those that failed | 12,836; 0 | 20,545; **2** |
| Handoffs; users' flows | 4,712,686; 5,193,611 | 5,298,070; 7,301,452 |
| Flows that died: `gate-wiped`; `cut-off`; `no-successor` | 29,277; 14,270; 0 | 205,560; 66,064; 17 |
| Segments excused by `open-claim` | 20 | 41 |
| Flows with a violation | 0 | **2** |
| Flows with a flaw | 0 | 24, or 0.03 in 10,000 |

| Kind | Flows | Seed, flow | Cause |
|---|---|---|---|
| **Reset with no cause** | 1 | 803149889, 97 | A wiped tap took an owner notice before it knew that relay's boot, and so took it for restarted. Its copy went by custody and a second empty tap, came back 3.5 s later, and overrode the owner's word. An unknown boot now counts as no restart. |
| **A segment drew nothing** | 1 | 803149317, 172 | The flow lived. After a cut of its gate, its relay took neither of two tries, most likely by playing its decoy's loss on both. It now spares tries that are 2 s apart. |
| A client waits after a successor's abort | 13 | 803142182, 206 | In seven of nine traced, the relay that got the client's challenge was killed or paused before it answered. In two, the client's tap did not know of the end. |
| A refused flow is reset | 4 | 803140727, 260 | `late-owner`, in all three traced |
| A refused flow gets no page | 3 | 803042242, 111 | Two of those; and `held-watch`, when the gate was wiped and the tap on the way back then cut off |
| An acknowledgement comes too soon | 3 | 803043249, 172 | The route moved or lost packets in the handshake. A SYN and a SYN-ACK that were not a pair probably gave its first round trip. |
| A flow label returns | 2 | 803041257, 6 | In the one traced, an overtaken packet was the gate's last, and a successor took its label. IPv6 has no IP ID to show the order. |
| A plain flow's IP ID goes back | 1 | 803046180, 217 | A stray waited 126 ms at a relay, and later packets passed it. |

The causes of the last three kinds are mended too. The campaign has not been repeated. With the first two changes, at 0b1cb13, 76,229 handoffs had no violation (`--seed 6200000 --runs 120`, and `--lone --seed 6100000`).

## The first campaign of version 0.4.0

**Faults. `./run bench sim --seed 851888 --minutes 2` fails, on 28 flows in 3,638,580 handoffs** (commit b963709, a 32-core AMD EPYC VM). The decoy was never heard,
and no stream had a wrong byte, hung or failed without cause. A seed replays only on the code that it ran on.

| | All faults, lone | Overlapping | 13 kinds, lone | Overlapping |
|---|---|---|---|---|
| Handoffs | 974,901 | 708,518 | 1,178,824 | 776,337 |
| Flows that died: `gate-wiped`; `cut-off` | 4,486; 991 | 17,951; 3,630 | 7,878; 1,716 | 23,519; 6,390 |
| ... `gate-unreachable`; `no-successor` | 1,416; 78 | 3,241; 94 | 0; 0 | 0; 9 |
| **A refused flow got no page** | 0 | 8 | [1](../bugs/open/0336-old-socket-behind-a-cut-tap.md) | 17 |
| **A gap at the handoff** | 0 | [1](../bugs/fixed/0335-successor-gap-after-a-dead-link.md) | 0 | 0 |
| **A client waited after a successor's abort** | 0 | 1 | 0 | 0 |

Four of the 25 refused flows under overlapping faults were looked at. Each had a tap wiped during its watch, as in `held-watch`. The wait after an abort (seed 851888001216, flow 54) was not traced.
