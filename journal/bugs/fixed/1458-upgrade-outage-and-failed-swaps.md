# Bug 1458: an upgrade stopped service, and swaps failed

**Found** by a reviewer (a model), in the changelog and a [fault record](../../runs/third-fault-record-of-050.md). It was once listed as K60.

**The swaps.** The ten failures' output was not kept. [Bug 1155](1155-swap-right-after-a-restart.md) is the one cause that has been reproduced. With its fix, 21 of 21 swaps passed under load, each right after the spare's restart.

**The upgrade.** Nodes of 0.4.0 share one key and later ones do not, so they cannot hear each other ([bug 42](../open/0042-one-backplane-key.md)). Their clients' tag differs too, so no stream could outlive that upgrade. Its outage stays.

The upgrade from 0.5.0 has none. It was tried in a lab with three taps, leases, two relays and split routes, by the guide's steps. Two clients of 0.5.0 and a new one downloaded and chatted throughout.

| Relays by | Downloads | Chats | Ordinary visits | Failed | Flows taken over | Decoy heard |
|---|---|---|---|---|---|---|
| `drain` | 143 | 22 | 161 | 0 | 732 | 0 |
| `relay swap` | 609 | 80 | 650 | 0 | 3,837 | 0 |

**Tests.** `tests/lab/test_relay_swap.py`, and `test_a_rolling_upgrade_and_a_new_key_harm_no_flow_and_no_stream`.
