# Bug 152: the client chokes a slow link with cover

**Open.** Found by an independent tester (a model) that tested the client.

**Shows** with no fault at 128 kbit/s, and less often at 256: 39 of 48 streams had no byte and no error for over a minute. Directly, the same answers took under 40 s.

**Cause,** by reading. A flow that is 0.7 s late counts as no supply, so more are started. A backlog buys 16 KB/s, which is the whole link, at any price. Eight flows to each decoy
are allowed on any link, and the link's meter starts at 6 MB/s. The tunnel is still heard, so no limit ends the stream.

**To do.** Start no flow while those that are open owe more than the link has shown that it carries, and fail a stream whose announced bytes stand still. Not tried yet.

**Test.** `tests/lab/test_throttled_link.py`, expected to fail in most runs. The client's model does not show it: its TCP has no timeouts.
