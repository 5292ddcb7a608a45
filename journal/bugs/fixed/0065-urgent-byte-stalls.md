# Bug 65: bytes behind an urgent byte never arrived

**Found** by two independent testers (models), and by a reviewer (a model), by reading.

**Showed** as a prompt that never came after telnet's answer to an interrupt.

**Cause.** Linux ends a read at the urgent mark. The relay took a short read for an empty queue, and its epoll set is edge-triggered.

**Fix.** A socket that has shown `POLLPRI` is read until `EAGAIN`. The urgent byte itself is left out, as it is for any reader that does not ask for it.

**Test.** `TcpSocketTest.ReadsWhatIsBehindAnUrgentByte`.
