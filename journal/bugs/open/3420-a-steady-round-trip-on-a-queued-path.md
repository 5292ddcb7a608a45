# Bug 3420: on a path with queues, a refracted flow's round trip is too steady (open)

**Found by** the classifier, when it first judged [queued paths](../../decisions/queued-paths.md#the-classifier): 99.9% at 5b999a08, and 99.5% once such flows were no longer refused. On calm paths it scores 77%.

**Mended in part.** Taps now measure the queues, and relays [play them](../../decisions/playing-queues.md). A small run with libcurl fell from 98.8% to 88.4%, and one with another shape of queue did not fall.

**What is left.** A flow is never answered sooner than its own handshake was, since that may have been on a longer path ([bug 3491](../fixed/3491-a-queue-on-a-rare-longer-path.md)). An ordinary flow mostly is, once the queue has drained.

**Lead.** The decoy's silenced answer to the request is a third trip of the flow's own, and could lower its floor safely.

**Test,** expected to fail: `QueuesTest.AFlowSpeedsUpOnceTheQueueThatItsHandshakeMetHasDrained`.
