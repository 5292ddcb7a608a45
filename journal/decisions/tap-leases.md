# Leaving out a silent tap by leases

Subject: Taps

Leases have been [removed](no-leases.md). The code, models and guide that this names are in f41f8b92 (0.5.0).

## Problem

One dead, slow or cut-off tap stopped its whole route group until the operator removed it ([bug 121](../bugs/fixed/0121-slow-tap-stops-handoffs.md), [bug 159](../bugs/open/0159-absent-tap-stopped-handoffs.md)). To go on without it lets the decoy be heard
if a route moves there ([bug 2](../bugs/fixed/0002-tap-left-out.md)). P1, P3 and service exclude one another here. This design keeps P1 and service, and gives up a little of P3 and P4.

A tap holds a *lease* from the other taps. One with no lease is *fenced*: it holds back what listed decoys send on connections that are new to it. A relay leaves a tap out only on the *word* of most taps that its lease has lapsed.

## Rules

Each name is a switch of the model, whose search fails without it. A tap's *list* is the taps of its roster, itself included.

| Between two taps and a shard (`lease_times.pml`) | |
|---|---|
| `LEASE_FROM_ASK`, `WORD_FROM_ASK` | A lease holds for 1.5 s and a word for 0.8 s, from the asker's own time stamp in its ping. |
| `OWN_BOOT` | An answer to a ping of an earlier run counts for nothing. |
| `LEASE_WAIT`, `WORD_WAIT` | A grantor gives no word while its lease may hold, and no lease while its word may. |
| `MARGIN` | It waits a ninth longer than the asker counts, since a clock may run at 0.9 of another's rate. |
| `BOOT_WAIT` | One that starts empty first waits out both. |
| `STEADY` | Assumed: no clock is slower, or stands still. So use the boot-time clock, and never pause a tap's virtual machine. |

| Counting (`lease_votes.pml`) | |
|---|---|
| `LEASE_MAJORITY`, `WORD_MAJORITY` | A lease takes over half of the tap's list, itself counted. To leave it out takes the word of over half of the shard's list. |
| `LISTED_LEASES`, `LISTED_WORDS`, `RECOUNT` | Only listed taps count, and both count anew when they reload. |
| `ONE_TAP`, `IN_TURN` | While leases are in use, a change adds or removes one tap, and begins only once the last has reached every tap that stays. |
| `FENCE_FIRST` | Leases come into use by two such changes: first taps need them, then shards may leave taps out. They go out of use in the other order. |

| In a handoff (`handoff.pml -DLEASES`) | |
|---|---|
| `FENCE` | A tap with no lease drops a listed decoy's packet unless it has an entry for the flow, or has *noted* the connection: passed its SYN-ACK, or any packet under its lease. |
| `FENCE_STAYS`, `LEASE_FIRST`, `REJOIN` | The fence stays until the tap has a lease again, and has caught up since, as a wiped tap does. |
| `FENCED_WITNESS` | Until then it is no witness. |
| `WORD_HOLDS`, `BEGAN_LATER` | A shard claims without a tap only while the word against it holds, and has held with no gap since before the flow's SYN. |
| `ONE_SYN_ACK` | The flow's only SYN-ACK crossed the gate alone. So neither SYN was repeated, and the operator has stated that the tap's link is in series with no other. |

One more rule is beyond a model of one flow: an entry of an earlier connection on the same ports opens no fence. The trial below leaked without it.

## What was built

[silent-taps.md](../../docs/operate/silent-taps.md) has the result. These parts go beyond the model, and rest on argument, unit tests and the simulator.

| Choice | Why |
|---|---|
| Nobody is left out while the list changes, in place of `ONE_TAP` and `IN_TURN` | Those cannot be kept beside a second dead tap, or with a file edited by hand. To end the leaving out needs only half of the taps. The price is that a group's handoffs stop for a second when its dead tap is removed. |
| Pings name four taps by id, not all by bit | Bits mean the same only under one list. |
| A lease or a word is one atomic word for each peer | The trial kept two times, and two processors could have given both. |
| No word on a tap whose last pong said that it needs no lease | It covers a daemon that restarts with an old fleet file. |
| Over half of the taps vouch for each other, and shards vouch for a tap that they never left out | With one tap dead, a stall of 2 s fences both others. Without these two rules they stayed fenced, with only the wait of 270 s to end that. |
| A note has both of a connection's numbers, and one must be within 64 KiB | The older table allowed 16 MiB, which is a second of initial sequence numbers. That is safe for a wiped tap, which fears only earlier connections. A fenced one fears later ones. |
| Notes are evicted by age, 16 to a line | With 8, one of 672 was lost at under a third of the table's size. |
| A client infers a repeated SYN from its connect time | It needs no call that differs by system. |
| The monotonic clock stays | Every timer and XDP share it. So no node may be suspended, which the docs say and nothing enforces. |

**Wrong guess.** A shard first called itself incomplete only to the tap that it had left out. Two wiped taps then caught up from the shards, and were witnesses to the third for a flow that the shard had forgotten. A unit test heard the decoy.

**Not built.** The last tap of three is fenced, though nobody can leave it out; all shards' promise could stand in for its lease.

**Campaigns.** No decoy was heard in 225,555 handoffs. The aim was 2 million: a core makes about 200 a second, so that takes three core-hours, which were not spent.

| Run | What else the judge found |
|---|---|
| All faults, 782 changes to the list | No violation. Flaws in 25 of 701 runs: 50 early ACKs, which were not traced; 6 timestamps, as in [bug 541](../bugs/fixed/0541-slow-tap-marks-timestamps.md); 4 refused flows with no page. |
| The same with `--drift 0.05`, 13,869 handoffs | No lease overlapped a word. Clocks so far off spoil the timing of a third of all flows, and 3 streams never ended (seeds 50015 and 50024), which was not traced. |
| A cut of 58 s | [Bug 540](../bugs/open/0540-client-waits-behind-a-cut-off-up-tap.md), twice. |

## Review

A reviewer (a model) who had not written it found three ways to hear a decoy that the old rule did not have: bugs [650](../bugs/fixed/0650-silent-tap-missed-a-decoy.md), [651](../bugs/fixed/0651-clock-stands-still.md) and [652](../bugs/fixed/0652-same-numbers.md).
No campaign could have: the simulator changes no decoy list, stops no clock, and opens no flow late enough for numbers to wrap. The early ACKs and the drift of 5% are in [bug 653](../bugs/fixed/0653-drift-behind-a-slow-tap.md).

**More campaigns.** No decoy was heard in 359,235 more handoffs, on four builds as the fixes went in. That makes 584,790 of the 2 million. Of the new ones, 309,367 were under all faults, and 24 refused flows got no page behind a fence.
Six others got none: three under an open claim, and three whose SYNs met an earlier connection on their ports. One refracted flow stalled.

| Seed, on those builds | Cause |
|---|---|
| 3403, 3461 | The earlier flow was still owned, and its gate had no link. So its answers to the SYNs were lost, and the client gave up after four. This is bug 31. |
| 3644 | The earlier connection was plain, and a tap dropped its answers to the SYNs, after wipes and relays' deaths had left nobody to vouch. The judge puts such drops down to the earlier one. |
| 1047 | A successor aborted the flow, and played its reset as lost, as it does with a share of all packets. The judge knows only of real losses. |

**With stopped clocks.** The simulator now also stops relays with their clocks, and checks at each handoff that every tap has an entry or a fence, whatever the routes.
No decoy was heard in 102,827 handoffs more, but [a stopped relay could displace an entry](../bugs/fixed/0651-clock-stands-still.md). Two refused flows met bug 13, and seven flows [bug 710](../bugs/open/0710-first-offset-behind-a-queue.md).
After that fix, `refract-sim --leases --drift 0.0002 --seed 730000 --runs 831` had 204,071 handoffs and 868 changes to the list, with no violation and 15 flawed flows. That makes 891,688 in all.
Fences held back 18 of its 16,653 ordinary flows and 299 of about 98,000 refused ones, of which 3 got no page.

**No page behind a fence.** One run with 11 such flows was traced. While one tap was fenced, both others lost their memory and a relay was killed, so nobody could vouch for it, and the fence stood for 270 s.
To open it sooner would be a guess against P1. The judge now counts a missing page against a fence only if the connection never went on after it.

**Entries of 270 s.** At first every entry stayed for 270 s while a tap was left out, since its decoy may be trying at the fence, and a remnant cannot be copied to the tap that returns.
The default table then took 4,600 to 9,000 flows a second, and a group's design load is 9,000.

| Option | |
|---|---|
| Remnants that keep their addresses and ports | On paper: 52 bytes for 16, so half as much memory again, always. |
| **Entries expire as always, and a tap is no witness until the remnants that it had have run out** | Kept. Service has its full capacity. The returning tap stays fenced for 270 s less the age of the youngest remnant, and no longer than before if none is from its absence. By arithmetic that is up to 170 s at the design load, after an absence of over 100 s. |

## Searches

| Model | States | Switches |
|---|---|---|
| `lease_times.pml`: lease 6, word 3, one tick in 4 lost | 61,284 | 8 |
| The same with the real times: `-DLEASE=15 -DWORD=8 -DSLIP=10` | 6.0 million | |
| `lease_votes.pml`: up to five taps, any run of changes | 66,096 | 8 |
| `handoff.pml -DLEASES -DLOSSES=1`: the lease returns and lapses again | 6.1 million | 8 |

None has an error. The three fit together by argument, and not by a search: a grantor has a lease or a word outstanding but never both; so a tap has no lease while a shard leaves it out; so the fence is up.
A first model with times and two grantors together had 3.9 million states and no list of taps. The search with leases leaves out expiry, split tickets, forged offers and lost resets, and has one loss of memory where the other has two.
Two taps left out at once were not searched.

**Wrong guess.** The trial switched leases on by the length of the list. A tap that still has a list of two then needs no lease, while a shard with three leaves it out. Hence `FENCE_FIRST`.

## The trial

A rough version ran in the simulator and the lab on 0.4.0, with no drift, no change of the list and no routes in series.

| | Today's rule | Leases |
|---|---|---|
| One tap of three dead; cut off; 250 ms slow, for 58 s: streams that failed | 206; 171; 138 | 0; 0; 0 |
| Handoffs again, with 24 taps | Never | Within 2 s |
| All faults | No leak in 94,474 handoffs | None in 77,900. 2 of 6,133 ordinary flows, and 14 refused ones, got no page behind a fence |

It did not time the noting of connections against the 50 µs, and one of its four lab starts was not ready in 60 s, which left no logs.

**A start that hangs** was found later by reading, and shown in `Leases.AFirstStartOutlastsAStallJustAsOneTapIsReady`. If all leases lapse just as the first tap is ready, a shard may not have heard that.
The tap then spoke of earlier service, so the shard never learned that it had seen the first start, and nobody could vouch for anybody for 270 s. A pong now says that its tap began the service. That the trial's start hung so is likely on its one core, but unproved.

## A narrower fence

| Lead | Result |
|---|---|
| Fence only bare resets | Leaked in 38 of 40 of the trial's runs. |
| Also hold each moved flow for 1 s | Leaked in 25 of 40. |
| Fence only bare resets, and keep a tagged flow's Finished from the decoy until its claim is decided | Fails in the model, as below. |
| The carrier's word that a link is dark | Not modelled. It would keep P3 whole, for dead taps only. |

`held_finished.pml` passes only if all of three things are assumed, and a network gives none.

| Assumption | Without it |
|---|---|
| `RESET_ARRIVES` | One lost reset leaves the decoy's socket open. It resends its flight or gives up on the handshake, and that passes a fenced tap. |
| `RESET_FIRST` | The client's next try crosses the fenced tap, which holds nothing, and the decoy answers it. |
| `FIRST_TRY` | So has an earlier try that the relay never saw. |

A relay could probe the decoy after its reset, and speak only once a RST confirms it. That was not modelled. It takes the very round trip in which the answer is due, a firewall that drops never confirms,
and a flow whose reset is not confirmed is then neither plain nor served. The lead would also break the rule that nothing is done to a connection before a claim wins. So the whole fence stays.
