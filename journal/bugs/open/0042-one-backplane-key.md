# Bug 42: one stolen node could speak as any other

**Found** by a reviewer (a model), by reading.

**Cause.** All nodes shared one key for MACs, envelopes and tokens, and a tap took any kind of message from any listed peer.

**Fixed** in version 5 of the backplane. Each node has an X25519 key, and each pair a whole MAC key of 2 KB from their agreement. A tap keeps those in a BPF array, by the
other node's id. A tag's secret is sealed under the pair's key, and wills under a key that no tap has. A tap takes each kind of message only from the kind of node that sends it.

## The pair's key

| Design | Outcome |
|---|---|
| Only the MAC's outer 16 bytes differ by pair | **Unsafe,** though this file once called it sound. NH resists collisions only while its key is secret. In a trial on `mac_of`, 87 of 100 bodies that were made with the shared inner key passed under another pair's MAC. |
| **A whole key for each pair** | Kept. None of those bodies passed. In native code, 1,500 bytes took 279 ns with one key and with 173 in random order, and 64 bytes 205 and 245 ns. |
| A key for each sender | On paper: whoever can check a MAC can make it. |
| Signatures | On paper: too slow for every packet, and XDP cannot check them. |

## Where the keys come from

Only the last row was built.

| Design | Why not |
|---|---|
| Derive the X25519 key from `node-NAME.key` | Nodes that take no orders have none. And a node key that a restored backup lacks is replaced while the node runs, which would cut it off until its files were copied. |
| Public halves in the fleet file | Nodes of 0.4.0 refuse a file with an unknown setting, so they could be sent no change during the upgrade. They store any other file. |
| Random keys in the operator's folder | Every `add` would need a backup, and two folders would give one node two keys. |
| **Derive all from the publisher's key and the backplane key, with the public halves in `peers.txt`** | No node has the first. Any backup gives the same keys, `recover` has nothing more to fetch, and `key replace-backplane` replaces them all. |

A node that lacks its key starts all the same, with a random one, so that `apply` can reach it. A peer whose public half is missing stays listed and counts as silent: to leave it out would let flows be claimed without it.

## Roles

The first plan was only to refuse a successor's claim unless the gate had offered the flow. That alone closes nothing: an Own at a higher epoch also made its sender the owner, and the gate then passed its Emits. The gate refuses that too.
An entry has no spare byte, so the offer is two bits that differ from one epoch to the next. Asking instead whether the owner is gone just now needs no bits, but then a copy of a refused claim could win later.

## What a thief can still do, until the node is removed

Recognise tokens, and with a tap tags. End or stall others' flows: a relay by a Release or an Own away from the gate, and a tap by a Restore. Read addresses, which cross the backplane in the clear.

After 0.5.0, a gate also refuses a Release from any relay but the owner. Another tap cannot: a successor's first word to it looks the same as a thief's. It would need a proof from the gate in each such message, which was not built.
Nor can a tap be kept from recognising tags and tokens, since that is its job.

## The upgrade

There is no period of two keys, since a mistake there would cut nodes off from each other while flows live. It was tried once from 9e260bd, in a lab with 2 taps, 2 relays and 3 busy clients, under the promise checker.
The old nodes took their keys from the new `apply` and went on serving. From `stop` to `start` took 284 s, 270 of them the first new tap's wait. The 12 streams that were open ended with errors, and all that they had got was intact.
The checker found nothing else in 155 handoffs, 385 plain flows and 512 ordinary ones.

**Tests.** `tests/tap/authentication_test.cpp`, natively and in the kernel, and `test_a_stolen_tap_has_no_key_that_two_other_nodes_speak_under`. That one wanted no key in common at all, which tokens rule out. It now names the two that are.
`Path.AStolenRelayEndsNoFlowOfAnother` is expected to fail.
