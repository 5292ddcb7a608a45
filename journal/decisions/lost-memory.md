# Flows that outlive the nodes that knew them

Subject: Faults and overload

Most of these mechanisms were later [replaced](dead-flows.md).

## Problem

The simulator's judge excused several double faults that the threat model does not: a gate that lost power with its claim, every tap wiped at once, a tap cut off after
it had the watch. With those excuses gone, a flow's fate has to survive the loss of its gate and its relay together. Nodes keep nothing on disk.

## Options

| Question | Lost | Kept |
|---|---|---|
| When may a tap that is not the gate end a watch? | After a lease that the relay renews while in doubt. It leaks if the relay dies too, and holds plain flows for 20 s. | When the others have said how it ended. |
| What if nobody knows? | Always silence: every watched flow of a wiped gate breaks. Always release: a won claim leaks. | Two witnesses hear of the claim, and only a witnessed watch is silenced. |
| What does an owner do that may have been succeeded? | Release and say nothing. Idle clients hung. | Claim the next epoch, and reset the client. |
| What if only one tap is left? | Make no claim. It stops all service there, and two leaks in 27 million handoffs remained. Two runs also lost streams, though a timeout of the client may have caused that. | That tap puts its flows in the custody of relays. |
| When do relays take custody? | While the flow's gate is away. It missed a gate whose daemon was dead, and costs a large fleet traffic that it does not need. | While fewer than three taps are sound. |

A claim to a gate that is already dead is as much in doubt as any. Not claiming once a ping is 10 ms overdue took such claims from 1.3 to 0.6 a run.

## What the campaigns found

All kinds of fault, on 3 taps and 3 relays.

| Build | Handoffs | Runs that failed |
|---|---|---|
| Witnesses, inquiries and resigning | 0.6 million | 23 of 870 |
| With custody while the gate is away | 9.7 million | 22 of 13,714 |
| After the first five fixes below, and the judge's two changes | 28.3 million | 7 of 38,349 |
| After the next three, with no claim at a lone tap | 26.6 million | 7 of 36,583 |
| After the next two, with custody at a lone tap (bc71cf4) | 12.8 million | 2 of 17,000 |
| After the last two (f38d0bb) | 12.6 million | 7 of 17,000 |
| The same rules, without the client's 17 s timeout (cdbc75b) | 12.4 million | 0 of 16,871 |

| Faults needed | Bug | Fix |
|---|---|---|
| Relay cut, gate wiped | The old owner resigned and took the epoch that its successor already held. Both gave up. | It claims only at a ready gate. |
| Relay paused | It read a Restore late and passed it on as younger, so a gate took the flow for one that it had seen end. | Ages count from the message's time. |
| Taps wiped in turn | A wiped gate dropped the mark that a claim had been witnessed. | It keeps it. |
| Gate wiped under a successor's claim | The successor forgot the flow, and was the last to know it. | It takes custody. |
| Up tap wiped, relay paused | A successor got one stale retransmission, and so never asked for the client's numbers. | It asks until it has had them. |
| Gate cut and wiped, relay paused | The owner blamed the silence on the gate, and went on at its old epoch. | Any absence of its own makes it resign. |
| Resets lost, gate away | The decoy backed off for longer than the closed entries lasted. | The release is prolonged. |
| Reordering, relay killed | The gate kept an overtaken packet's headers, and the successor waited for bytes that had been acknowledged. | It keeps those that acknowledge most. |
| Tap cut, route moved | Finished and answer passed a tap with no watch. It took the watch just before the client's second try, which satisfied rule 1. | Rule 1 allows for a first try. |
| Tap cut, gate dark | The tap did not ask the gate, which it had not heard since before the flow. | Its own absence is no evidence. |
| Gate deaf, tap cut, route moved | The gate still sent, so it never looked silent. A claim won 2.7 s after the client had acknowledged the decoy's answer. | A claim that is 80 ms old ends on such an acknowledgement. |
| Tap mute, relay killed | The tap could not inquire, and held a plain flow for 12 s. | The others tell it unasked. |

The real lab added two. A tap that had missed a release restored the flow to a wiped gate a minute later, and a successor spoke on it: now the gate tells that tap.
And a late successor made up for every timeout since the last packet, with old timestamps.

## The judge's two changes

Nine of the 22 runs seemed to be stalls of one kind. An outage made TCP back off to 11 s or more, a lossy link dropped the next try or two, and the client gave up after 30 s.
A real decoy behind the same outage would stall too, and the only cure is to abort such flows. They are now counted apart, on the evidence of the outage and the lost packets. The first wording asked for only one loss, and a review found that too weak.

Four more broke a new bound on how long a SYN may go to an old flow's owner. In each the old flow was still owned, which rule 9 allows. The bound now starts at the release, or at the owner's death.

## Flows that would not end

A check in the lab found three plain flows that were sent packets on the ports of flows that had closed 80 s before. The first guess was a stale copy of an entry, and reading did find ways for one to come back.
They were closed: a copy is hearsay until an owner vouches for it, and expired entries and later SYN-ACKs refuse an old flow. But the next run still harmed an ordinary flow, and had 273 flows that were reset or sent
a stale packet over 2 s after their close.

Their claims showed up to 27 successions, most of them after the close. A successor took a FIN that its predecessor had acknowledged for a byte, and never heard of a client's RST. It then waited 60 s, but a relay
fails more often than that, and each successor began again. With all three mended, the same seed had 5 such flows, none later than 5 s. The simulator had missed it, as its faults last 10 s and its judge does not mind an entry that stays.

## Resetting a client whose number nobody knows

A gate that is wiped while its flow's owner dies takes the last headers with it. Both judges took any RST for a close, which hid 20 clients in one lab of 38,000 handoffs that ignored theirs and waited for 20 to 30 s.
The RST had the number of a tap that the route had left.

| Option | Result |
|---|---|
| A RST at the most that any tap has seen acknowledged | Those 20. A RST that is behind is also one that no decoy sends. |
| Always a stale ACK first, which the client must answer | No client waited in two labs, and one in a third for another cause. But 160 to 290 flows a lab had a break in their headers other than lost IP IDs. That gives a user away to save a wait. |
| One RST, 28,000 bytes ahead, and the owner reports its place when its gate falls silent | Kept. It looks like an abort whose last bytes were lost. |

Once the simulator asked for a lost packet before it excused a stall after a reset, it found more.

| Faults needed | Bug | Fix |
|---|---|---|
| Two relays killed | A successor aborted at a hole, released the flow, and died before it had answered the challenge. | It keeps the flow for 0.5 s. |
| Up tap cut | The challenge was diverted to nobody. | The answer to the release has the client's numbers. |
| Relay paused, gate wiped | Taps diverted the challenge to a voice that was gone. | A repeated reset leaves the answer to the taps. |
| Up tap wiped, route moved (in the lab) | The abort's RST lay at the end of a window that was long out of date. | It lies at the last byte sent. |

A second reset at the client's last known number, when no challenge had come, lost too: in the lab it was mostly behind the client, since the hole itself came of a tap's old word.

Dropping the voice at a hole, so that the taps would answer, made it worse: the challenge often comes before the release.

A review found by reading that a successor took the answer to an earlier claim for a refusal, that a late offer displaced a newer flow, that a wiped tap no longer waited for custody,
and that offers and catch-ups were repeated with no backoff.

## The campaigns at f38d0bb and cdbc75b

The failures at f38d0bb were one leak (seed 30006714), plain flows held behind a watch (30011017, 30011425), and stale entries that came back to a gate (30007224, 30015001).
At cdbc75b, `--singly` (2.0 million handoffs) and `--taps 6 --relays 24` (1.5 million) had no failure, and `--faults none` (1.0 million) had one false succession that aborted.

## Left open

Two causes follow from the design.

- No finite number of copies outlasts every run of wipes. With twice the usual rate of faults, and only those of nodes and routes, one run in 726 lost every tap and every relay that knew of its flows within 1.1 s.
- A tap that is cut off cannot learn how a watch ended, and must hold the decoy back. After 11 s the decoy's next try is at 22 s, and one more loss costs the page. To let through what only repeats
  the decoy's first flight would trade P1 for P4. A tap that can still hear is now told several times, and a gate ends a dead relay's watch after 0.3 s instead of 5 s.

While a flow's up tap is cut off, a successor may believe another tap's old report, miss bytes that the client has, and abort. If the flow had closed meanwhile, it is reset seconds after its close:
about 10 flows in a lab of 25,000 handoffs on a busy machine.

A tap that is deaf diverts the challenge to a reset to the owner that it last knew. If the successor dies before that tap is back, nobody answers, and the client waits until it gives up:
one run in 1,064 with all kinds of fault (seed 65000472 at d58411f).

A SYN whose TTL a tap misjudges still reaches the decoy. The gate could silence the answer only if the up tap told it first, since it must pass a new connection's. That would stop the leak, but
not the tell, which any other segment with that TTL gives too. The cure is to measure the way to each decoy.
