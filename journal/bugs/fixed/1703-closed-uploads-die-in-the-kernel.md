# Bug 1703: closed uploads died in their programs' kernel

**Found by** a tester (a model), on the running programs.

**How it showed.** Programs wrote 1 MB each and closed. After 400 s offline, or with only a slow decoy, 5 of 12 and 8 of 20 were cut.

**Cause.** The client reads only as the tunnel has room. The rest stayed in the program's closed socket, which Linux aborts after five minutes of a shut window.

**Fix.** While it does not read a socket, the client looks once a second whether its program has closed. If so, it enlarges its own socket's receive buffer, and the kernel moves the bytes over.
The client's heap does not grow, and the kernel held those bytes already. A program that is still there stays blocked.

**What lost,** on paper. `SO_RCVBUF` stops at `rmem_max`, 208 KB on most machines; `SO_RCVLOWAT` gave 17 MB, and 3.6 MB with the `tcp_rmem` of older kernels. To read the bytes needs a budget, beyond which they are lost again.

**Cost.** Four system calls a second for each blocked upload. The kernel keeps the bytes for as long as the stream lasts, and charges them to the client. [Bug 1881](../open/1881-an-unseen-programs-closed-upload-dies.md) is what remains.

**Test.** `test_a_closed_programs_bytes_are_not_left_in_its_socket`.
