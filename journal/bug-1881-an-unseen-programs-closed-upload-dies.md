# Bug 1881: a closed upload still dies in a kernel that the client cannot see

**Open. Found by** a developer (a model), as the rest of [bug 1703](bug-1703-closed-uploads-die-in-the-kernel.md).

**How it shows.** A Linux program on another machine, or in a container, closes with bytes unsent. If the tunnel takes none for five minutes, its server gets a part and a reset. So it does on this machine if a fast transfer has already grown the client's buffer to about half of `tcp_rmem`'s maximum, and has filled it. That was seen with direct uploads of 22 and 30 MB on loopback.

**Cause.** Behind a shut window a close looks like a blocked write.

**What lost,** on paper. To widen every window that has long been shut: each blocked program could then leave 17 MB more, which it takes for sent. To read a byte now and then opens no window.

**Test.** The second case of `test_a_closed_programs_bytes_are_not_left_in_its_socket`, expected to fail. So is the first under Wine, where the fix of bug 1703 does nothing, and under QEMU, which likely hides the program's socket.
