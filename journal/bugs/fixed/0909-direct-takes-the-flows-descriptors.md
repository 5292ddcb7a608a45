# Bug 909: direct connections took the descriptors that flows need

**Found by** a tester (a model), on the unchanged programs of 0.5.0.

**How it showed.** With a limit of 1,024, 600 direct connections left none, and a chat in the tunnel stalled or was reset.

**Cause.** The limit counted connections, though a direct one and a UDP association take two descriptors.

**Fix.** Each of those sockets takes a permit from one pool. Without one, a new connection waits in the kernel's queue, and a direct stream or an association gets SOCKS 1.

**Test.** `test_direct_connections_leave_the_flows_their_descriptors`.
