# Bug 1027: as Tor's transport, the arm64 client never exited on SIGTERM

**Found by** a tester (a model), on the unchanged programs of 0.5.0.

**How it showed.** It stopped listening and lived on, so Tor started no other.

**Cause.** A thread waited in `getchar()` with the lock of standard input, which musl's `exit()` takes.

**Fix.** That thread calls `read()`.

**Test.** `test_tors_transport_stops_though_its_input_is_open`, under QEMU.
