# Bug 42: one stolen node can speak as any other

**Found** by a reviewer (a model), by reading.

**Showed** in the design: a thief with a node's folder and a place on the backplane can forge any node's datagrams, and recognise tokens. Clients'
addresses cross the backplane in the clear.

**Cause.** All nodes share one key for MACs, envelopes and tokens.

**Open.** No fix was built. It needs a key for each pair of nodes, looked up for each datagram in the tap's kernel path, and so a new backplane
version and an outage to upgrade. Tokens would stay shared, since any tap must recognise any relay's. The guide has the steps after a theft.

**Test.** The expected failure `test_a_stolen_tap_has_no_key_that_two_other_nodes_speak_under` in `tests/operator/test_refractctl.py`. It shows the
shared key, and forges nothing.
