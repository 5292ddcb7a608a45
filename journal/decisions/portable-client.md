# One client for Linux, Windows and ARM

Subject: The client and the tunnel

The client ran only on Debian for x86-64, and its users have Windows laptops and ARM phones. A trial port, with `#ifdef`s and MinGW, loaded pages under Wine and QEMU, but broke two promises:
9 of 48 random streams lost the bytes before a destination's reset, and a stream outlived its program. **Nothing here ran on real Windows or ARM.** What is said of Windows itself is from its documented or commonly reported behaviour.

## The compiler

| Option | For | Against |
|---|---|---|
| MinGW's g++ 12, for Windows | Debian has it | Its paths garbled Cyrillic and Persian names. A second compiler to please. |
| Debian's arm64 libraries with static glibc | No library to build | It calls `rseq` and `set_robust_list`, for which Android kills a program. Not built again after the trial. |
| zig 0.15.2 for both, last in 0c79bfe6 | One clang, with musl or the UCRT, and libc++ | It needs conda-forge, and so micromamba, which Debian lacks. It rebuilds its C library for each `-m` flag that a `configure` tries: 40 s each on two busy cores, until the answers were given in advance. |
| **Debian's clang 19, with musl or MinGW's UCRT, and libc++, built from source** | The same libraries, and a bare Debian 12 has all that it takes | About five core-minutes more. Debian 12's MinGW 10 clashes with clang's `__cpuidex`, so that and musl come from Debian 13's sources. zig had set the stacks to 16 MB, which we now do. |

A manifest sets the code page to UTF-8, so no code converts names. That needs Windows 10, version 1903.

A cold build of both takes about half an hour on two cores, and the tests on each about three minutes. At first that was kept out of CI, and within a day a variable named `far` had broken the Windows build unnoticed. Now both are built beside the unit tests, and tested side by side at the end.

## Bytes before a reset

An error may only be passed on once the program's TCP has the bytes before it. Linux counts unacknowledged bytes; Windows has no such call.

| Option | |
|---|---|
| Say zero, as the trial did | 9 of 48 streams lost bytes. |
| `SIO_TCP_INFO` | Wine 8 is not known to have it, so it could not have been tested. Not built. |
| Overlapped sends with no send buffer | They end on the ACK on Windows, but Wine hands them to Linux's buffer. Not built. |
| **Shrink the send buffer to one byte, ask for room, and restore it** | Says only "all" or "not all", which is enough. 0 of 48 lost. |

Two gaps remain, and each has a rule. After a FIN, room means nothing, so the FIN is held until the bytes have arrived. And Windows drops unread bytes when a reset comes, so a reset waits for another second.
That second also covers Wine, where Linux's smallest buffer can still hold about 2 KB. It proved too short, and is now three ([bug 825](../bugs/open/0825-last-bytes-before-a-reset-on-windows.md)).

Each part was then taken out by itself, for one run of the 48 streams under Wine. Without the count, 2 ended otherwise than directly. Without the second, or without holding the FIN, none did:
those two rules rest on how Windows is said to behave, and **no test here needs them**.

## Speed

One lab on two shared cores, with the native client and Wine's in turn, three times on IPv4 and three on IPv6. Every download was checked.

| | Native | Wine |
|---|---|---|
| Small page, median of 9, s | 0.59, 0.74, 0.57; 0.56, 0.60, 0.74 | 0.67, 0.56, 0.66; 0.69, 0.59, 0.66 |
| 10 MB, Mbit/s | 26.2, 22.6, 24.5; 14.5, 17.2, 18.3 | 24.2, 22.3, 22.8; 19.3, 19.5, 9.6 |

By the medians Wine has 90% of the speed on pages and 102% on downloads. The one run at 9.6 was not traced. How fine the timers are on Windows cannot be measured under Wine.

## The stream that outlived its program

The trial set `TCP_KEEPIDLE`, and never found the cause. With `SIO_KEEPALIVE_VALS` the stream goes as on Linux, so Wine 8 most likely ignores the first.

## A heap overflow from the order of includes

Asio is compiled apart on Windows, so that its timer can be a high-resolution one. The first build crashed in many of its runs, in the heap, in unrelated places.
The guesses were wrong: a list of sockets with a freed entry, and Wine writing to a finished operation. Wine's own heap checks hid it. A throwaway `operator new` with a canary found it in one run:
under MinGW's headers Asio decides whether there are threads by whether `windows.h` came first, so one file's mutex was empty and another's 40 bytes. The build now says so itself.

## Smaller things

- Asio sets `SO_REUSEADDR` on a listener, which on Windows lets any program take the port over. It gets `SO_EXCLUSIVEADDRUSE`.
- The trial's question about the publisher seemed to hang. Wine's console takes only a carriage return for Enter, and the test's terminal sent a line feed.
- Under Wine and QEMU the client cannot see what a program has read. So the test's programs that never read are judged as its destinations are: their error waits behind their bytes.
