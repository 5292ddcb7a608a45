# Authenticating the backplane

Subject: The backplane

## Problem

A forged or replayed datagram must change nothing. The check runs in XDP on any core, with no shared clock, no disk, and either end
free to restart.

## Replay

- **A timestamp** needs clocks that agree, which rule 12 forbids.
- **A counter alone** starts again when the sender restarts, and the receiver forgets it when it restarts.
- **The receiver's boot number and a counter** (kept). A restart of the receiver voids all old datagrams. A restarted sender is told in a
  pong how far the counter had come, and leaps a million past it, which also voids whatever its old self has in flight.

The window is 64 words, each a block number over 16 bits, changed by one compare-and-swap. A first sketch had 32 bits for the block; at a
million datagrams a second it would have wrapped in 38 hours.

## What the MAC covers

BPF has no rotate instruction, so a SipHash round is about 26 instructions. These figures are counts, not measurements.

| Option | Rounds for a full packet | Why not |
|---|---|---|
| All 1,500 bytes | 390 | Over a microsecond a packet on the tap, and several times the record's AES-GCM on the relay. |
| A 32-bit NH hash of the payload, then SipHash | 18, and 190 multiplies | One forgery in four billion tries succeeds, and leaks a word of the key. |
| The first 104 bytes (kept) | 42 | |

The bytes left out are TLS records, which the client and relay authenticate themselves. Someone on the backplane can corrupt a packet in
flight, as the censor can on the link, but cannot add one, repeat one, or change where it goes.
