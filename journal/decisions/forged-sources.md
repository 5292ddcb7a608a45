# Packets forged with the decoy's address

Subject: Tags and the handoff

## Problem

Reading the forwarding function showed two things that a censor could do with one packet that bears the decoy's address and enters a tap's
decoy port. A SYN-ACK for another connection erased the entry, so the decoy was heard. And any other such packet reached an ordinary
client, but was silenced for a refracted one.

## The SYN-ACK

A gate on a split route never sees the SYN, so it has no way to tell a true SYN-ACK from a forged one. It no longer tries. The SYN-ACK
passes, the entry stays, and each later packet is judged by its numbers: the old socket's are still silenced, and a new connection's pass.
A replayed SYN gives both connections the same client numbers, so on a closed entry the decoy's own numbers decide too.

## The other packets

| Option | Why not |
|---|---|
| Drop a listed decoy's source address at the client port, for every flow alike | A decoy is listed for the whole fleet but lies behind only some taps. At the others its true packets enter by the client port, and ordinary flows would be cut. |
| Remember a packet that went out through the client port, and pass it when it comes back | It may come back through another tap. Worse, where the carrier does filter, the censor could announce the decoy's own predictable RST, and so have it heard. |
| Pass what the decoy cannot have sent | The censor sees every number, and can forge exactly what it would send. |
| **The carrier's source filter** | Kept. It is in the operator's guide and the threat model. |

None of the first three was built.
