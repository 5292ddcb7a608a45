# Bug 5600: a tag waited 5 ms on its way to the shard (fixed)

**Found by** a tester (a model), on the running programs.

**How it showed.** With a decoy within 3 ms, 6 to 14% of flows stayed plain as late watches. The tap daemon's datagrams took 5.3 ms to reach the shard.

**Cause.** Read in Linux's source. A shard's socket has `UDP_GRO`, so `udp_gro_receive_segment` keeps each datagram for it that has a checksum, until a later one of that sender is joined to it or displaces it. At the end of a poll, `napi_complete_done` normally hands over all that was kept. But on a port with a `gro_flush_timeout` it hands over only what came before the current tick, which lasts 4 ms in this kernel. A datagram with no checksum is never kept.

The report took the data path's datagrams to have no checksum. They have had one since 9ae987f, so an offer's copy or a gate's reply could wait too, as could a warden's answer. Why those waited less was not measured; on a busy tap the next datagram soon displaces them.

**Fix.** No urgent datagram has a checksum, whoever sends it. Taps, relays and wardens now open their sockets in one place, which sets `SO_NO_CHECK`, and the data path leaves the checksum out by the message's kind. The backplane has no IPv6. On seed 418207 at 10 pages a second, in one lab, the socket option alone took plain flows from 11.1% to 0.1%, wire bytes from 2.54 to 1.95, and the median page from 3.05 to 2.66 s.

**Cost.** None seen: the MAC covers every byte. Diverted packets keep their checksum, since joining them saves the shard work, so on such a port the last of a run can still wait for a tick. Only the benchmarks' ports are polled by default.

**Tests.** `BackplaneSocket.SendsWithoutAChecksum`, and every `Path` test checks each datagram of the data path. `./run bench stalls --only near` measures it.
