# Bug 452: a shard knows that a decoy probes the MTU only once a handshake has shown it (open)

**Found** by a developer (a model), while fixing [bug 451](bug-451-the-relay-did-not-probe-the-mtu.md).

**How it shows.** A censor drops a flow's full segments for some seconds after its handshake. A decoy with `tcp_mtu_probing=1` shrinks them, and a shard that has not learned this does not.
A user behind a real black hole loses such flows, until one with a long handshake has taught the shard. No byte is lost. Decoys with Linux's default are not affected.

**Lead, not built.** `profile probe` could drop its own long packets with a socket filter for 7 s, and store the answer among the decoy's habits. That takes a new version of their format. It would also tell when a decoy has stopped probing, which a shard now learns only by a restart.

**Test.** `SegmentSizesTest.LostSegmentsShrinkThoughOnlyAnotherShardHasSeenTheDecoyProbe` is expected to fail.
