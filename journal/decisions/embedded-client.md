# The client is a library, and a dialled stream is a socket

Subject: The client and the tunnel

## The problem

Transports reach phones by being embedded, as Conjure is in Psiphon and Tor. Ours could not be: `run_client` blocked, took three signals, raised the process's limit of descriptors, and reported its state only to a global log.
A tester (a model) also found that the only x86-64 client could not be installed on Debian 13 ([bug 3100](../bugs/fixed/3100-the-clients-package-needs-debian-12.md)), and Windows users had to copy the browsers' settings by hand.

## What a dial returns

The rules for how a stream ends took many bugs to get right ([final-errors.md](final-errors.md)), and rest on what TCP tells both ends. Only the chosen option was built; the others were judged by reading.

| Option | For | Against |
|---|---|---|
| `read` and `write` calls on buffers in memory | No kernel copy, and no descriptor | A second `tunnel::Connection`, with its own ends. No TLS library takes it without glue, and Go would need its own deadlines. |
| A Unix socket pair | One call | It has no reset. A cut download would look like a clean end, and a program could not abort an upload. |
| A TCP pair by simultaneous open | No listener at all | The first SYN draws a reset, so it needs a socket filter. |
| **A TCP pair through a listener that lasts for the call** | The proxy's own `ProxyConnection` serves it, unchanged | Loopback must be up. It is a listener, if only for microseconds, and it accepts only its own peer. |

The library speaks SOCKS5 on the pair for the program. So the dial has no state in the client, giving up is a `close`, and Go waits in its own poller. The price is SOCKS's coarse causes: an unknown name and a silent host share a code, as do the cap and a full relay.
`SO_RCVLOWAT` keeps the socket unreadable until both of the proxy's replies are there.

A dial is no faster or slower than the SOCKS port, as the shared code would have it. Two clients took turns in one lab, on a link of 50 Mbit/s and two cores of a busy machine, four rounds each:

| | Dialled | SOCKS port of `refract-client` |
|---|---|---|
| A refusal that needs no network, median of 300 | 87, 143, 73, 206 µs | 120, 155, 76, 232 µs |
| A new stream that fetches 1 KB, median of 7 | 0.24, 0.23, 0.30, 0.29 s | 0.21, 0.23, 0.26, 0.30 s |
| 20 MB | 5.1, 4.6, 5.0, 4.7 s | 4.7, 4.8, 4.9, 4.8 s |

A start took 29 ms. The same trial played a `VpnService`: a TUN device had the default route, and only sockets that `protect` had marked passed it. curl loaded a page through the device, also after a restart on the same descriptor.

## The interface

Settings are one structure that carries its size. Pairs of names and values would also grow without breaking, but lose their types, and callbacks need a structure anyway.
`refract-client` fills that structure and calls `refract_start`, so every test of the program is one of the interface too.

The log and the status go to the program on a thread of their own. A callback into Java or Go can take milliseconds, which would show in the gaps of a visit. `protect` must be answered before a socket is used, but that is before its SYN.

Code on a client's threads finds its log through a thread-local pointer. Passing it would have changed a dozen constructors, for lines that are mostly warnings.

## What a process of our own had hidden

- A thread's netlink socket was never closed, and one was opened when the program was loaded.
- No socket was closed on `exec`. A child of the app would have kept a flow open past its visit.
- Asio opens a socket by itself if `connect` finds it closed. Three places would so have gone on with an unprotected one.
- **Asio chose its allocator by the order of includes,** so one file freed with `free` what another had from `new`. AddressSanitizer found it in the first test that stopped a client with a direct stream.
- Abseil's files for pkg-config have a linker flag that Go refuses, so `refract-static.pc` lists libraries by name.
- Debian 13's g++ needed one more include.

## The static client

Static glibc would have been only another link, but it loads the system's own modules to look names up. So x86-64 is a third target of the [musl build](portable-client.md), at about 18 core-minutes on a busy machine.

## Windows' launcher

Both launchers read `packaging/browser-settings.txt`, and a test under Wine compares what they give a stand-in for the browser. One C++ launcher for both systems was not built: little but the list is common, since one has `exec` and a profile in memory, and the other a job object and a profile on the disk.
No browser for Windows could be had here, so none has been started by it.
