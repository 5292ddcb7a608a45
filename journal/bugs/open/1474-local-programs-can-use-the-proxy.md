# Bug 1474: other local programs can use the proxy's port

**Found by** a reviewer (a model), by reading [the threat model](../../../docs/design/threat-model.md). It was once listed as K53.

**How it shows.** Any local program can use the proxy, and even without its password can seize a UDP association that named no port. A web page may find the port by timing.

**Cause.** The proxy listens on loopback, which every local program can reach, and SOCKS datagrams carry no password.

**Fix, on Linux.** Before an association takes a socket for its program's, the client asks the kernel whose that is. It must belong to the account that made the request, which could read the password anyway.
A socket that has closed by then cannot be identified. Its datagram is dropped if the proxy has a password. Otherwise it is sent, but the association stays free.

**Cost.** With a password, a program that sends one datagram and closes that socket at once can lose it, unless its request named the port. So must one that uses two accounts.

**Left.** Windows, a kernel without `udp_diag`, and programs on another machine. Windows has tables of sockets' owners; they were not tried.
With no password any local program can use the proxy, and browsers cannot give a SOCKS password. No fix was tried for the timing.

**Tests.** `test_another_account_cannot_seize_an_association`. Its case `elsewhere` is expected to fail.
