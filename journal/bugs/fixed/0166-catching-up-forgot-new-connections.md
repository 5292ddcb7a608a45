# Bug 166: a tap that was catching up killed connections that began after its start

**Found by** an independent tester (a model) that tried to break the fixes to the taps.

**How it showed.** A group's only tap started empty soon after a relay's restart, and so was not ready for 270 s. Beside 2,000 other connections a second, all ten
ordinary connections that opened afterwards went dead within 14 s. By reading, so did any after 16 MiB of upload. 0.3.0 did not have it.

**Cause.** Such a tap passes a listed decoy's packets only on connections that it has seen begin, and it looked for those in the handshake cache. That is made to last
for a round trip, and overwrites its oldest.

**Fix.** A table of their own, since reworked for [leases](../../decisions/tap-leases.md) as `src/tap/path/fence.hpp`, which is written only until the tap is ready. A connection takes 32 bits: 19 from its hash, and the high 12
of a sequence number of its client's, which follow the decoy's acknowledgements.

Options that lost, on paper. Refreshing the cache on use still kills a connection that idles for 6 s. Entries in the flow table would leave no room for watches. A Bloom
filter errs towards a leak as it fills, while this table errs towards holding back.

**Cost.** 160 bytes for each of `max_flows`, 9% more memory, and a new layout. A ready tap does one more test for each listed decoy's SYN-ACK. An older flow passes for a new one
with a chance of about 3 in 100 million after 270 s of the usual load (calculated), and nobody can aim at that, since the hash is keyed. A flood of answered SYNs
can still fill the table: 50 million at 1.25 million `max_flows`, where the cache held 300,000.

**Test.** `tests/tap/catching_up_test.cpp`, natively and in the kernel.
