# An error is final, and a guess never costs a byte

Subject: The client and the tunnel

## The problem

A tester (a model) left a relay's uplink dead for 70 s. Plain curl, with no `--retry`, posted twice and exited with 0 ([bug 3000](../bugs/fixed/3000-a-request-is-done-twice-after-a-dead-uplink.md)).
Four more bugs (1780, 1102, 2002, 2001) had the same root: a program was told that its stream had failed, on a guess, while the stream lived on.

The guesses served a goal of our own, an error within 5 s of a relay's loss of power. But a machine with no power and one that is cut off look the same.
Each fix had added a case: streams were stranded, spared or withdrawn, by whether their program could be told, and leftovers delivered after the error.

## Options

| Option | Result |
|---|---|
| Keep the guess, and withdraw at every error | Tried under bug 1780. Writers' and forwarders' lines were lost in silence. It cannot recall what the relay has acknowledged. |
| Guess later, after 40 s | Tried under bug 1102. It only moves the fault to longer cuts. |
| **End a stream only on proof** | Chosen. The proofs are the kernel's refusal, a restart, the operator's removal, and the failure of the relay's own socket. |

The tester's rough patch had the core of that, in 25 deleted lines. It missed three things.

- **Taps stopped probing after 3.3 s.** A relay that was killed in a cut, or booted without its daemon, would never have been given up. They now probe twice a second until the kernel refuses.
- **The horizon was the wrong way round.** The client gave up 20 s before the relay, and its farewell then carried the request. Now the relay gives up first, and drops an unfinished upload. The client follows after 16 minutes.
- **The client's own errors,** at its stop, at its cap and with no decoy left, were followed by the bytes that it held. It now drops them, and a lost FIN, unless it sees that the program has closed.

[Bug 3300](../bugs/open/3300-acknowledged-bytes-follow-a-clients-own-error.md) is what remains, where P2 and the first rule exclude one another.

A removal is proof only if the relay is off. An independent tester (a model) removed one that was merely cut off, and it delivered 511 KB after the error. A relay that reset its streams on reading of its removal would not hear of that in the cut, so the manual says to switch it off first.

The taps still wait 3.3 s, and ask each other, before they believe a refusal, since a firewall can refuse too. A firewall that rejects all of a relay's backplane traffic still looks like its death.

## The tables

What is left of `StreamEnd` is a table of 5 states for sending and one of 7 for receiving, in place of eight flags. `Streams::advance` can no longer undo a failure, and `Leftover` is gone: its one remaining job, to drop what a destination writes while it has an absent client's bytes to read, is a branch of the wait for a reader.
One test applies every set of events in every order. Another runs six things that can happen to a stream in all 720 orders, through a real tunnel.

The change took 198 lines out of `src/`, and the uplink's verdict 30 more. `StreamEnd` itself grew from 284 to 331 lines with its tables, while `relay::Stream` and `Leftover` went from 435 to 291.

## Uploads that gave way

A relay that was short of memory reset closed uploads whose sites had paused for 30 s, and then refused the stream that had asked ([bug 2201](../bugs/fixed/2201-uploads-give-way-for-a-refused-stream.md)). In the tester's script 13 of 24 were cut. Now none is, and the newcomer is refused.
One case stays: in a tunnel whose 2,560 places are all taken, a stalled upload gives way to its own user's next stream. Otherwise a hung server would lock that user out for good.

## What it costs

Measured in the lab, once each, on four cores of a busy machine. Chromium had loaded a page, its relay lost power for 40 s, and 1 s later it asked the same host for another.

| Chromium | Before | Now |
|---|---|---|
| HTTP/2, and its user reloads every 10 s | 4.3 s | 22.0 s |
| HTTP/1.1, the same | 5.1 s | 21.9 s |
| HTTP/2, and its user only waits | 4.5 s | 43.0 s: until the relay's restart |

In `absences` (100 s, 8,856 streams, seed 17883), the slowest of 58 errors came 11.2 s after a loss of power of 8 s, and 2.1 s after the restart. Before, it was 4.8 s after the loss. No stream was lost in a cut.
In `egress` (five users and the narrow one, once), no stream was lost, and 16 outlived a dead uplink of 70 s. That part still fails, with three `silent_cut`.
In one the site's answer came 59 s after the uplink's return, which fits its TCP's doubling of the time between tries. Two were the narrow user's, on the other relay, and were not traced. `absences` failed on two `long_wait` of that user, as the whole check had before.
The client also goes on probing for the silent relay: often for 45 s, and then within its idle budget.

## Why a browser's connections are not ended on suspicion

The aim was a page within 15 s. The rules allow ending a TLS stream on suspicion if none of its bytes can still arrive. But the client cannot know that. It learns what the relay has acknowledged, and hears of delivery only at a stream's end. These stand-ins were weighed, and none was built.

| Stand-in for delivery | Why it is a guess |
|---|---|
| Nothing is unacknowledged | The relay may hold a POST for a site that has stalled. `tests/lab/test_relay_cut.py` has that case. |
| The site has spoken since the last write | Under HTTP/2 those bytes may belong to another answer, which the relay had read before. |
| The stream has written less than any TCP's window | That rules out a stalled site, but not a link that carried both the uplink and the backplane. |
| A cut-off relay drops such streams by itself | That costs acknowledged bytes in a mere cut. |

What would work is a change of the protocol. The relay reports how far the destination has acknowledged each stream. The client puts no new bytes into a tunnel that is in doubt. It may then end a TLS stream of which every byte was either delivered or never sent.
That was weighed again, and not built. The client learns of a loss only when a flow fails, and by then the browser's next request has left in that flow. So the one host that the user has just asked would wait as it does now, unless the client also proved that a plain flow's bytes had reached no relay.
The gain would be 7 s after a rare fault. Every stream would pay for its reports, and a mere cut would reset idle TLS streams whose servers may have bytes under way. An operator shortens the wait by switching the relay off and removing it.
