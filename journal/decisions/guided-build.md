# Building the relay by a profile

Subject: A relay's speed

## Problem

A page makes half a million calls in the relay, and no function has 2% of the time. Only the compiler can work on so many places at once, and it does that best when it knows which branches are taken.
An [earlier trial](relay-core.md) gained 9%, and was dropped because the build would have needed a recorded profile. A committed one goes stale with the first change.

## Design

The build makes its own: `cmake/Guided.cmake`. It records a tape of 100 pages in 7 s, replays it with counters, and compiles the cores again with ThinLTO.
The tape's decoys are three profiles that the tests of old releases keep, so it needs no lab and no root. Its seed and decoys differ from those of the tape that was timed.

| | |
|---|---|
| Gain alone, on a tape | 1.12 times ([method](flat-flow.md#measuring)) |
| What the shard sends | The same, in every byte and due time |
| An ordinary build | No change |
| The target `guided`, cold | 48 s more on 32 cores |

| What lost, on paper | Why |
|---|---|
| Guiding the ordinary build | Any change to a core would cost every developer minutes |
| Two more build folders | Each parses every source again, and the second can never come from a cache. Here both rounds start from one bitcode |
| The simulator's made-up visits | They are a few kilobytes each, so the profile would be one of handoffs |
| Counting while the tape is recorded | The clients share the tunnel's code, and use it the other way round |

## A trap

The guided program first had the plain one's file name. CMake then makes `ninja refract-relay` build both, and nothing says so.

## Not trained

The tape has no upload, no successor and no kernel. Code that it never runs is still compiled for speed, and the daemon's own loop comes from the plain build.
