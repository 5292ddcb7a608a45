# Finding decoys with a census

Subject: Running a station

**Problem.** A decoy must cross the taps in both directions, and lie farther from them than the relays. The survey took names, and a carrier had no way to tell which were worth twenty minutes each.

## What is counted

| Option | Verdict |
|---|---|
| Two counters for each address, one for each direction | Misleads. If half of the clients cross only on the way out and the others only on the way back, the counts are equal and no flow could be taken. |
| A table of connections, joined afterwards | Exact, but it is a log of who connected when, and has no bound. |
| For each address and direction, the 32 connections with the lowest hash | Chosen. Every tap picks the same ones unasked, and samples of any number of taps join. Over 40 sites whose true share was 40%, the mean was within 4 points. |

The hash takes the client's port and first sequence number, which the SYN and the SYN-ACK both bear. No address goes into it, so none can be guessed from it.
The round trip is from the SYN to the SYN-ACK; the hellos would add the server's time to sign. Where those two cross different taps, only two clocks can time them. Such a figure is marked and refuses nothing, since the survey measures it again.
Times are kept modulo 4 s.

The survey needs names, so the first segment of each hello is read. Chromium's hello takes two segments and shuffles its extensions, so some of its names are missed. That lowers counts, and was not measured.

## How the frames get out of XDP

A packet socket sees nothing that XDP forwards.

| Option | Verdict |
|---|---|
| A tracing program on the data path's entry, which needs no hook | Built first. The development machine's kernel refused to load it, and a hardened tap may too. It would also have read kernel memory. |
| Second entry points that the census swaps in | Not built: a second process would replace the programs that keep the link up. |
| One flag, beside others that every frame reads, and a ring of the census's own | Chosen. The data path clears the flag when the ring is full, so a killed census ends by itself. Until the next, its last 64 MB of handshakes stay in the kernel's memory. |

A mirror port uses a socket's filter, so that it needs no XDP driver. Its limit was not measured, and it does not know what the card has dropped.

## Cost

On the tap's rig, with veth and two cores of a busy machine, in turns:

| | Without a census | During one |
|---|---|---|
| ns for each frame, with veth's own | 749, 773, 789, 843 | 752, 907, 865, 866 |

At 25,000 handshakes a second with two servers, it counted 99,999 of 100,000 hellos with 2.5% of a core, and all 600,000 frames arrived intact. The test of the flag alone was not measured.
