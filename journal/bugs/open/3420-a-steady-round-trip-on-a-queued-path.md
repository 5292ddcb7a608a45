# Bug 3420: on a path with queues, a refracted flow's round trip is too steady (open)

**Found by** the classifier, when it first judged [queued paths](../../decisions/queued-paths.md#the-classifier): 99.9% at 5b999a08, and 99.5% once such flows were no longer refused. On calm paths it scores 77%.

**Mended in part.** Taps now measure the queues, and relays [play them](../../decisions/playing-queues.md). A small run with libcurl fell from 98.8% to 88.4%, and one with another shape of queue did not fall.

A flow now also [falls as far as its own packets prove](../../decisions/shortest-trip.md). In small paired runs Chromium went from 76 to 65%, and behind a slow queue from 80 to 76%.

**What is left.** A flow falls no further, since it may be on a longer path ([bug 3491](../fixed/3491-a-queue-on-a-rare-longer-path.md)). An ordinary flow does, once the queue has drained. No reading of a tap's can tell the two apart.

**Test,** expected to fail: `QueuesTest.AFlowSpeedsUpOnceTheQueueThatItsHandshakeMetHasDrained`.
