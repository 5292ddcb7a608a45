# Bug 42: one stolen node can speak as any other

**Found** by a reviewer (a model), by reading.

**Showed** in the design: a thief with a node's folder and a place on the backplane can forge any node's datagrams, and recognise tokens. Clients'
addresses cross the backplane in the clear.

**Cause.** All nodes share one key for MACs, envelopes and tokens.

**Open.** No fix was built, and none is shown to be impossible. These were weighed on paper:

| Design | Why not |
|---|---|
| A key for each pair of nodes | It works, and can be cheap: only the MAC's outer key of 16 bytes need differ. But taps look it up in the kernel for each datagram, envelopes need the same, every `add` sends a key to every node, and recovery must cover them all. |
| The same, upgraded node by node | Both keys must be taken until the last node has its own, and a further order must then end the shared one. A mistake there cuts nodes off from each other, which lets decoys be heard. It could not be built and run under faults in the time there was. |
| A key for each sender | Whoever can check a MAC can make it, so a stolen receiver still speaks as any sender. |
| Signatures | Too slow for every packet, and XDP cannot check them. |

Tokens would stay shared in any of them, since any tap must recognise any relay's. The guide has the steps after a theft.

**Test.** The expected failure `test_a_stolen_tap_has_no_key_that_two_other_nodes_speak_under` in `tests/operator/test_refractctl.py`. It shows the
shared key, and forges nothing.
