# A flow that has lost its state is over

Subject: Faults and overload

## Problem

[Each round of repair](lost-memory.md) had kept more flows alive through a fault, and each had added a mechanism and a tell: witnesses, resigning, hearsay, wills given back to a
wiped gate, and a reset at a guessed number. The lab found a reset that no decoy sends on 1.2% of flows. The simulator passed the same code, since it never asked whether a decoy could
have sent a packet, and its test for hung flows forbade what a crashed server does. That test is what had forced the guessed reset.

Streams survive on other flows, so a flow need not survive at all. It need only end believably, and a rebooted server needs no memory for that.

## The two protocols

The simulator with its new checks, all kinds of fault, 3 taps and 3 relays (`refract-sim --seed 20000 --runs 600`). The old protocol is that of 2087eac, last seen in d1e5bd1.

| Flows | d1e5bd1 | 2b98d29 |
|---|---|---|
| Handed off | 212,881 | 215,334 |
| Leaked | 0 | 0 |
| Sent a bare reset that answers nothing | 1,805 | 27 |
| Reset sooner than the decoy could answer | 2,610 | 2 |
| Spoken for after a reset | 283 | 0 |
| Reset with no cause | 126 | 1 |
| Refused, and got no page | 258 | 0 |
| **Died with their gate, or in a cut** | 3,113 | **10,742** |
| **Their client waited until it gave up** | 0 | **2,619** |
| Streams that arrived whole | 28,549 | 28,415 |

The new one was kept. Its price is that 5% of flows die at two faults a second, where 1.5% did, and an ordinary flow outlives a short wipe that ours does not. But each death is one
that servers have, no stream is lost, and a real reboot outlasts the client's patience anyway.

The recovery code went from 3,818 lines to 3,570 in that commit, and not by the 500 that were hoped for. A rough trial had removed 850, but it had no custody, answered at once from the tap, and split no file.

## Who answers, and when

| Option | Verdict |
|---|---|
| The tap turns the segment into a reset | What there was. XDP cannot wait, so the reset came a whole round trip to the decoy too soon. |
| The real decoy, which has no socket either | Exact, but it is the packet that P1 forbids, and a decoy that missed its reset would send more. Not built. |
| The tap's daemon | It has no way to put a frame on the link, and may be dead. Not built. |
| **Any relay, through the same tap** | Kept. Four bytes in the entry give the decoy's TTL and distance, so the relay needs no state. A tap that reaches no relay stays silent, as a server that is still down does. |

## How much custody

The trial had none, and kept an empty tap's link down for 270 s unless a peer remembered. That makes an outage of a double fault, so it was not built. Custody stayed, as one more state of a relay's flow.
Runs in which every node lost a flow, at two faults a second:

| Custody | 2 taps, all faults | 3 taps, wipes and kills every 0.3 s | In the lab |
|---|---|---|---|
| The old protocol (d1e5bd1) | 2 of 900 | 0 of 900 | |
| Three relays, twice a second, each passing it on to every tap (2b98d29) | | | Up to 109,000 datagrams a second, and 6 leaks in 18,470 handoffs |
| Two relays, every 5 s, at a fixed rate, passed on only to wiped taps (2132dc1) | Leaks in 6 of the first 800 | Leaks in 2 of at most 1,424 | No leak in 12,809 handoffs |
| The same, twice a second (198998a) | 5 of 900 | 0 of 900 | |
| **And the last sound tap entrusts every owned flow (03e6447)** | 3 of 900 | | |

The lab's leaks were overload that fed itself: a slow backplane made taps look away, which started custody, which slowed the backplane, until a relay left two healthy taps out of a handoff.
The simulator's backplane has no capacity, and so could not show it. A relay now also refuses handoffs while several taps have just fallen silent.

A station with one tap loses flows in a third of such runs under either protocol (57 of 150 failed before, 50 now). It had no leak under lone faults.

## Flows heard past a cut-off tap

The trial saw these rise from 594 to 1,038, with no known cause. The product does not repeat that.

| Seeds | d1e5bd1 | 2b98d29 |
|---|---|---|
| 20,000 to 20,599: flows that crossed such a tap; the decoy's packets there | 761; 3,829 | 672; 4,308 |
| 30,000 to 30,599 | 952 ± 123; 4,907 ± 1,139 | 1,025 ± 143; 8,108 ± 1,881 |

The errors are standard errors over the seeds. One cut and one route change expose every flow of a user at once, so six seeds of 600 give a quarter of the flows and half of the packets, and any
change of protocol draws other faults from the same seed. The differences are within that noise. The trial's own patch was not traced.

## What the campaigns found

| Faults needed | Bug | Fix |
|---|---|---|
| Reordering | The relay went on from the IP ID that passed last, and so used one twice, on 0.6% of flows. | From the highest. |
| Reordering | Its first acknowledgement was behind the decoy's last. | It takes in whatever the decoy has acknowledged. |
| One slow sample among three | The jitter looked huge, and answers came early. | Until there are 16, no answer is much sooner than the quickest. |
| Relay paused | Its resets and strays left a second late. | They are dropped after 200 ms, by the tap too. |
| Gate deaf | It still sent, so it never looked silent. | Only a pong counts. |
| Up tap cut, one datagram lost | The tap closed a flow that its owner served. | A live owner is asked twice. |
| Relay paused, gate wiped | The relay read its grant 2 s late, and ended a flow that had gone on as plain. | It asks again. |
| Taps in series, one wiped | That tap denied having seen the SYN-ACK. | It refuses flows that are older than its memory. |

## Skipped IP IDs

Lone faults and no loss, 40 runs each. The share of IPv4 flows that skip an ID:

| Fault | Refracted, d1e5bd1 | Refracted, 7af1cc2 | Plain, 7af1cc2 |
|---|---|---|---|
| A tap is wiped | 4.8% | 0.04% | 12.5% |
| A tap is cut off | 2.0% | 1.0% | 0.05% |

Packets that a relay sends to a gate that is cut off are lost, and an ordinary flow loses nothing then. The gate could number the packets itself, but a hole in the bytes with no hole in the IDs is a pattern that no
server sends. To send the lost packets again, the relay would have to keep a copy of each, and the flow would still stall where an ordinary one does not. Neither was built.

On a lossy backplane the cure is to repeat. The lab's `loss-1` and `loss-2`, one run each:

| Copies of each Emit | Flows that skip an IP ID at 1% loss | At 2% |
|---|---|---|
| Two | 3.5% | 12% |
| **Three (1a26b21)** | 3.5% on the same seed; 1.3% on another | 0.6% |

With two, skips came evenly, as both copies of one Emit in 10,000 were lost. With three they come only in bursts, while the shard repeats nothing: in the 3 s that it needs to notice the loss,
and for a second or two now and then, on that first seed mostly to one user. Whether its shard had grown too busy to repeat or its count of lost pings had dipped was not traced.

## Wrong guesses

- That custody could ride on the relay's notices, which go to every tap. It multiplied the taps' repeats by the number of taps.
- That a copy need be sent only once. With three relays, both custodians often die within five seconds.
- That a tap should count its doubt only while it has heard relays without a gap. Any gap of 45 ms began the count again, and on the lab's jammed backplane dead flows went unanswered for 16 s.

## A successor that speaks for a dead flow

If a gate is cut off for over 2 s, the owner releases the flow at the other taps. If the owner then dies, the returning gate still has an owned entry, and
offers it. The successor speaks at once, perhaps after the client has had a reset. The lab showed that twice in 12,347 handoffs under overlapping faults.

Cures were tried on 900 simulated runs from seed 800000, about 243,000 handoffs, which had 7 violations before.

| Cure | Segments that drew no reset | |
|---|---|---|
| A gate that has heard no shard for 2 s offers no flow born before it was back | 17 | Its own doubt then takes 3 s more |
| It closes them | 15 | The lab caught it closing a flow that was born during the cut and granted after it |
| It closes those born before the cut (f5b4107) | 14 to 18 | It told no other tap, and cured only two of seven runs with a packet after a reset |
| **The successor asks first (61b7aca)** | 0 | Chosen |

The gate's rule guessed from its own history what other taps might have done. A successor can simply ask them, since it sends each an owner notice anyway, and it had already
waited 3 ms for their reports on the client. That leaves two cases in which nobody can answer:

- The tap that had the client reset is itself cut off or wiped by then. But a tap does that only after seconds without an owner, so the gate marks an orphan of that age as over.
  The successor then releases it at every tap, which is why the missing resets went too.
- An owner aborts, and dies in the millisecond before its release. The gate kept no reset among a flow's last headers, and now does.

Time alone would not do: the owner's release can come at any moment, and an idle flow's last packet is no measure of its owner's silence.

## A successor's abort skipped IP IDs

The lab counted 17 such flows as `old_epoch`, though no deposed relay had spoken. The TCP numbers a segment when it is sent, and the segment then waits for its bytes to be recalled. If they were lost,
all that waited was dropped, and the abort took the next ID. Now the first waiting segment itself becomes the abort, at the last byte that really left.

## An owner's pause passed for its gate's silence

A gate was cut off for 1.5 s, its owner was paused just before it came back, and on waking the owner gave up its flows without having asked. The guard against this existed for
rule 1, but its clock was never set after start-up. An owner now has to have run for 80 ms.

## Dead flows that drew no reset

This was the simulator's largest kind: 226 in 24 million handoffs. A tap counted 3 s of doubt from the first repeated segment that *it* saw, so a new route or a wipe began the count again,
and with the client backing off, the next try was 11 s away. Each trace had the same two facts in it, which every tap knew long before: the owner was gone, and no successor had come.

| Option | Verdict |
|---|---|
| The tap that doubts tells the others | Not built. The doubt still dies with a tap that is wiped in its 3 s, and nothing starts before a client tries twice. |
| Taps inquire about every orphan | Not built. A relay's crash would cost a datagram for each flow and pair of taps, at the worst time. |
| Each tap goes by when it last heard the relay | Not built. A second restart, or a wipe of the tap, hides the first. |
| **The entry holds the time at which the flow lost its relay, and copies carry it (c7dafd2)** | Kept. Runs with a missing reset fell from 11 to 0 in 2,000 (`--seed 800000`). |

With that, a tap no longer needs to close a flow whose owner pings. A relay that lacks the flow says so, and the second round of doubt went, with the judges' excuse for a cut of the client's tap.

Three wrong guesses followed, each of them that a tap may count time in which it could not have heard of a successor. One that hears but cannot send is sent no notices. One that is
cut off finds every owner gone. And one that comes back may meet a successor that is stalled. The lab found the second, which the simulator's short pauses had hidden.

`open-claim` was the rest. Taking an unused grant back after a time, and ending the flow after a time, both fail in the model. A second phase only moves the doubt to its own reply. So it became a clause.
Two things around it were avoidable: a repeat of a claim could win seconds late, only to be released, and a grant that was confirmed late ended its flow.

### What else the campaigns found

12 million handoffs, half of them with denser faults than the default.

| Faults needed | Bug | Fix |
|---|---|---|
| A cut of 65 to 80 ms | A flow stopped repeating its claim to a silent gate, and no tick saw that silence, so none reminded it. It hung. | It looks again after two ticks. |
| Gate wiped under a claim | The taps waited 5 s for a relay that had forgotten the flow. The next fault then cost its page. | The relay disowns it. |
| Client's tap cut for 11 s | The relay played a loss on the client's last try. Or its own next try was due after the client's 30 s. | No played loss there; it takes the tap's report. |
| Route moved, relay killed | A bare ACK behind a lost FIN passed for a byte, so the successor sent a reset, and too soon. | The FIN corrects the report, which is dated by its ACK too. |
| Relay paused | A closed flow's TCP answered 1.6 s late. | It is released. |
| Reordering, as IP IDs wrap | The ID 0 never counted as overtaken, so 1 was used twice. | It does. |

### A station with one tap

Runs of 300 in which the decoy was heard (`refract-sim --taps 1 --seed 43000000`):

| | All | With an owner that still knew the flow |
|---|---|---|
| Before | 100 | 54 |
| A wiped tap waits for silent relays | 59 | 0 |
| And entrusts every owned flow | 42 | 0 |
| **To relays other than its owner** | 32 | 0 |

The wait (957bdbb) was taken out again in e542e8f. It kept a station's only link down for up to 30 s where 0.24 s had done, and no link may stay down longer than it did. Custody alone gives 75.

In those that were traced with the wait, the tap lost power and the owner died before it was back. The copy had not been made, because the flow was new or the daemon was away, or its keepers died too.
The simulator's small table flatters custody: a real tap finds a flow within 10 s, and keeps about 1,000 entrusted. Only copies from relay to relay would close this, and relays do not talk to each other.

## A paused owner's closed flows

A tap counts a stalled relay as live for a second, and sent it the segments of its closed flows. The relay drops those that have waited 200 ms, so two clients got no reset until their next try, 10 s later.
Such segments now go to another relay once the owner has been silent for about 150 ms. Sooner would put a bare reset in front of what a briefly stalled owner still answers from TIME-WAIT.

### Still open

The last campaign ([results](../../docs/results.md#the-simulator-and-the-model)) had two violations in 5.3 million handoffs under overlapping faults. Neither cure is built.

- A copy at the same epoch should not replace the boot that an entry has from its owner, and a boot of 0 should count as unknown.
- A relay should spare a try from played loss after 2 s of silence, and not 8. The judge cannot see such a loss.

The recovery code grew by about 150 lines in this work, against a target of 250 fewer.
