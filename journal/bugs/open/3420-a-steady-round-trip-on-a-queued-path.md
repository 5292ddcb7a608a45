# Bug 3420: on a path with queues, a refracted flow's round trip is too steady (open)

**Found by** the classifier, when it first judged [queued paths](../../decisions/queued-paths.md#the-classifier): 99.9% at 5b999a08, and 99.5% once such flows were no longer refused. On calm paths it scores 77%.

**Cause,** inferred from the strongest feature, the spread of the server's clock against arrival times. An ordinary flow's packets each wait in the queue of the moment. A relay's do not cross that queue.
Most flows keep one distance for life, and the others change only when the shard sees another handshake.

**Lead.** A gate sees the queue all the time, in the timestamps of the decoy's ordinary flows. It could report that to relays, and every flow could follow it. That changes the backplane's messages.
The way out and the way back need separate figures, since only the second shows against the server's timestamps. Following the shard's own handshakes is too sparse, and on a calm path one stall would delay every flow.

**Test,** expected to fail: `TooSoon.ACalmFlowSlowsDownOnceAllOthersMeetAQueue`.
