# Flows that nobody is left to end

Subject: Faults and overload

## Problem

The first design had the owner end every flow: it reset the client, released the taps, and kept insisting. Each way of losing the owner, the gate or
a message then needed a repair of its own, and three were missing. In the lab a decoy's RST reached a client 85 s after a gate was wiped. In the
simulator 11 of 100 runs failed, although it excused three kinds of double fault and, by an oversight, one flow in eight.

## Options

| Who decides that a flow is over | Result |
|---|---|
| The owner, with more retries | Not built further. It fails whenever the owner is the one that died, and it was already most of `flow.cpp`'s state. |
| The tap, when the owner's pings stop | What there was. A tap that hears but cannot send still gets pings, and so ate new connections until it healed. |
| **The tap, when the owner does not answer for that flow** | 7 of 100 runs failed at once, with those excuses gone. |

The question rides on a packet that is diverted anyway, and only when the client retransmits, closes or sends a SYN. The answer waits 100 ms, so a
release usually makes it needless. A censor's forged SYN therefore gets the relay's challenge, as before.

## What the campaigns found

| Build | Handoffs | Runs that failed |
|---|---|---|
| After the change above, and a dozen fixes found in the first few hundred seeds | 13.1 million | 167 of 15,798 |
| After the fixes below | 9.2 million | 19 of 11,562 |
| A third campaign; its runs with all kinds of fault | 15.1 million | 26 of 20,235 |
| After the first seven fixes of the second table | 15.6 million | 10 of 20,977 |
| After all but its last two | 15.4 million | 6 of 20,785 |

Many of the 167 were the judge's own errors: it took a tap for informed when the notice had arrived, although a tap that cannot send never
accepts a restarted relay's counter.

| Faults needed | Bug | Fix |
|---|---|---|
| Loss | The relay claimed while it lacked client bytes that the decoy had acknowledged. Nobody would send them again. | The claim waits for them. |
| Relay paused | It woke, repeated its Watch and then its Own, and so brought back a flow that a successor had closed. | A gate that is ready takes an unconfirmed owner only for a flow that it knows as owned. |
| Relay cut, gate wiped | An idle owner never learned of its successor, and restored the flow at its old epoch. | Pongs count successions, and a relay that was away restores nothing. |
| Gate cannot send | It granted a claim, and the other taps' watches ran out before the relay knew. | The watch is held while a claim is in doubt. |
| Gate cut, then wiped | The claim counted as won although the decoy's answer had passed, and the relay sent other bytes for that range. | In doubt, nobody speaks. |
| Tap cut, ports reused | A stale watch took the next connection for its client, and reset it when the release came. | Only the flow's own segments are noted. |
| Two taps wiped | Each took the other's word that there were no flows. | A tap waits for one that remembers. |
| Tap cut, tap wiped | An old connection's entry was restored over the new one's. | Notices carry an age. |

The third campaign and those after it found these.

| Faults needed | Bug | Fix |
|---|---|---|
| Relay cut, gate wiped | The owner forgot the flow without a word. Taps kept it as a live relay's, or never heard of it. Most flows that ended in silence began so. | It releases the flow at its own epoch, and says no more to the client. |
| Tap wiped | It needed three tries of the client to reset it. | The first bytes that it sees raise the doubt. |
| Tap without power, resets lost | The decoy backed off behind the dead link, for longer than the restored entry lasted. | Such an entry lingers for 130 s. |
| Gate cut, relay killed | The gate's watch expired before the held ones, and it dropped their strays. | An expired watch still passes them. |
| Gate cut | A successor gave up after 10 s on a claim that had won. | It tries for 120 s. |
| Gate wiped | Each repeated hello started a watch with no gate. | None starts 5 s after the SYN. |
| Gate away, relay cut or paused | An owner in doubt released before any tap had answered. Another took its own pause for the gate's return. | It waits for one answer. A pause excuses only a second of silence. |
| Gate wiped | It waited for a successor to catch it up, which waited for its answer to a claim. | The successor drops the claim. |
| Relay cut, ports reused | An old owner prodded the client of a later epoch or connection. | No prod after a refusal, or 10 s after the release. |
| Relay cut, successor killed | The old owner succeeded to its own flow, and took a refusal of its old notice for a verdict. | That is ignored. |
| Tap cut, relay killed, gate away | Nobody was left to tell the tap. | Taps tell each other of flows with a dead owner. |
| Gate cut, route moved | The gate fell silent before the claim's first retry, so no watch was held. | Silence is doubt too. |
| Gate cut for 10 s | An expired watch began again at zero, and the old claim matched its count. | A late watch makes no gate. |

## Wrong guesses

- A held watch first lasted 120 s. On a starved machine claims are often slow, and where the relay then died, plain flows stood still for two
  minutes. It now lasts 20 s unless it is renewed. That lets a leak back in if a tap also stays cut off and the relay dies.
- Restoring each entry only from its gate looked thrifty. A gate that pings but is deaf then restores nothing, so every tap sends everything.
- The client gave up on a handshake after 10 s, exactly as long as a dead relay's watch can hold the decoy up. It now waits 30 s, as Chromium does.
- Letting a successor claim for 120 s kept a wiped gate's link down for as long. The deadlock had always been there, and the 10 s limit had hidden it.
- A profile of the simulator promised no cheap multiple: public-key work is a third of it, the allocator an eighth, and no function over 6%.
  Ten million handoffs take 5 to 9 core-hours, so the time went into the bugs.

## The authenticator

The MAC covered 104 bytes of a carried packet, on the argument that the censor can alter the rest anyway. But the censor cannot make a *tap* send
bytes of its choice, and whoever could alter a datagram could. Times are the least of 200 batches on one core.

| MAC | 52 bytes | 1,500 bytes |
|---|---|---|
| SipHash of the first 104 bytes | 49 ns | 73 ns |
| NH twice and then SipHash, left to the compiler to vectorise | 43 ns | 124 ns |
| **The same with vector types** | 41 ns | 74 ns |

Inlined in XDP, the loop took the verifier past its million instructions. It is a global function, which is verified once.

## Afterwards

What these campaigns left open, and the excuses that the judge still made, are taken up in [lost-memory.md](lost-memory.md).

**Wrong guess: that a longer life for a closed entry costs only memory.** At 300 s, one ordinary flow of the lab was reset. It had the ports of a
flow that had begun 274.9 s earlier, which is the period of Linux's initial sequence numbers, and its SYN had passed another tap. The life now
counts from the flow's start and stops at 270 s. A flow that is over 140 s old when it closes, or has stragglers then, still outlives the wrap.
