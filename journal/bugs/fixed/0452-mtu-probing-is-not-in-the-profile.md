# Bug 452: a shard knew that a decoy probes the MTU only once a handshake had shown it

**Found** by a developer (a model), while fixing [bug 451](0451-the-relay-did-not-probe-the-mtu.md).

**How it shows.** A censor drops a flow's full segments for some seconds after its handshake. A decoy with `tcp_mtu_probing=1` shrinks them, and a shard that has not learned this does not.
A user behind a real black hole loses such flows, until one with a long handshake has taught the shard. No byte is lost. Decoys with Linux's default are not affected.

**Fix.** `profile probe` and the survey make one more handshake, and a socket filter drops its segments of over 1,024 bytes. If bytes come again after 3 s, the server has shrunk them, and the profile says so.
A handshake with no such segment is tried again with 512 and 256 bytes, which take 14 and 28 s. The answer is one more byte of the note on habits, which clients pass over, so the format needed no new version.

A shard went on learning from handshakes too, until [bug 1403](1403-one-handshake-set-mtu-probing.md).

**Tests.** `ProbingDecoyTest.*` replaces the expected failure, which wanted one shard to know what another had seen. `test_a_probe_learns_whether_a_server_probes_the_mtu` tries both settings of a real kernel.
