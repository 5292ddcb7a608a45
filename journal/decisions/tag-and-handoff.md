# The tag and the handoff

Subject: Tags and the handoff

## Problem

A station has to find its users among 600,000 handshakes a second, take a live TLS 1.3 connection over on routes that are mostly
asymmetric, and never let the decoy be heard afterwards. These choices were made from the published designs
([docs/design/comparison.md](../../docs/design/comparison.md)) before any code, so the losers here have reasons and no numbers of ours.

## Where the tag goes

| Option | Why not, or why |
|---|---|
| TCP sequence numbers (Cirripede) | 32 bits a connection, and the client needs raw sockets, so root. |
| The first request's ciphertext (TapDance) | The tap must follow every flow to its first request, and learns of a user too late to set up a gate before the decoy answers. |
| Registration beforehand (Conjure) | A second channel to block, and a wait before the first byte. |
| **The hello's random and session id** (after Telex) | TLS 1.3 gives 64 free bytes in the first segment: a whole Curve25519 point and a sealed note. No reassembly and no state for untagged flows. It leaves a round trip to tell the other taps. |

## How the relay gets the keys

| Option | Why not, or why |
|---|---|
| Derive the client's key share from the tag (Telex) | The relay repeats each key exchange, ML-KEM included, and whoever holds the tag key can open the whole handshake. |
| **Spell them in the first request** | One AES-GCM open on the relay, for any key exchange. The decoy gets a valid request, so fallback is free. |

Five bits a character, where six would fit: with six, one of the 64 values needs a backslash, which a cookie may not hold. Four would
need 262 characters, more than the shortest cookies of ordinary visits. A keyed marker replaces a fixed offset because a POST may
put its body in the same record.

The offer was later [halved](small-offer.md), and now has six.

The first plan was a time window of minutes. But the offer is bound to its connection, so a replayed tag gains nothing, and the window
only locked out users with wrong clocks. It is 26 hours.

## Who speaks

| Option | Why not, or why |
|---|---|
| Leave the request unfinished so that the decoy stays quiet (TapDance) | The decoy's timeout bounds the flow, and a probe can make it speak. |
| Hold packets while the stations agree | The delay is a tell, and a crash leaves the flow stuck. |
| Swap bytes in the decoy's live answers (Slitheen) | Perfect shape, but the decoy serves every byte of cover, and both directions must be rewritten in line. |
| **Follow, then claim at one gate** | Nothing is held, and a lost race is a plain connection. The price is that a decoy nearer than the relay cannot be used. |

The relay, not the up tap's daemon, drives the watch and the claim. It costs one more backplane trip before the watch, and in return a
tap's daemon keeps no state about a flow, so it can be killed or upgraded at any point.

## Probing the handshake

Rule 6 was checked only in the simulator and unit tests, until `lab/probes/handshake.py` altered, raced and replayed real handshakes. With the offer's
binding taken out of the code, four of its probes got a page from the relay where the decoy hung up. Writing them also showed that a request whose TTL
ends between tap and decoy would be answered, so the relay now leaves a flow plain if any data has a shorter TTL than its SYN.
