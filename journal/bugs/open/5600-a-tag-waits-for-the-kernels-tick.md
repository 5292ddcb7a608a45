# Bug 5600: a tag waits 5 ms on its way to the shard (open)

**Found by** a tester (a model), on the running programs.

**How it shows.** With a decoy within 3 ms, 6 to 14% of flows stayed plain as late watches. The tap daemon's datagrams took 5.3 ms to reach the shard, and 0.5 ms with `SO_NO_CHECK`, which left 0.1 to 1.2% plain.

**Cause.** Not confirmed. It fits GRO keeping datagrams with a checksum until the next tick on polled ports, as the lab's are.

**Not yet tried.** Confirm that, and look for it on every backplane socket.

**No test yet.** It is a matter of timing, which `./run bench stalls` measures.
