# Bug 711: a tap whose daemon had been away gave a living relay up

**Found by** `refract-sim --leases --drift 0.0002 --seed 740021`, at 290cb1f9. Two streams ended with an error, though their relay had only paused for 2.1 s. No byte was wrong, and leases had no part in it.

| Second | |
|---|---|
| 1.70 | One tap and the relay are cut off from each other, for 12 s. That tap now knows of the relay only by asking the others ([bug 64](0064-one-tap-loses-one-relay.md)). |
| 2.14 to 4.23 | The relay is paused. |
| 3.84 to 5.46 | The tap's daemon is paused, and so does not learn that the relay is back. It wakes to a silence of 3.32 s. |
| 5.82 | Another relay has been given a client's flow, and its greeting ends the tunnel. |

**Cause.** The data path hears relays, but the daemon asks the other taps. Time in which nobody had asked counted as silence.
So the relay need not pause at all: during such a cut it was enough that the daemon was stopped for 3.3 s.

**Fix.** After an absence of over 80 ms the daemon leaves itself as long again to ask, up to 600 ms.
That alone still failed after pauses of 120 ms. On waking, no other tap seems to answer pings, so the round of questions was skipped, and the next came 250 ms later. A round now waits only until a tap answers.

To treat the absence as a gap in hearing ([bug 199](0199-short-stalls-hid-a-dead-relay.md)) was not built. It would put a dead relay's errors off by up to 3.3 s at each restart of a daemon.

**Cost.** A dead relay's streams get their error up to 600 ms later if the daemon has just been away.

**How rare.** `--faults cut-pair,pause-tap,kill-tap,pause-relay --seed 750000` did not show it in 93 runs before the fix, nor in 96 after.

**Tests.** `AbsentDaemon.*`, each with a pause and with a restart. `StillGivesADeadRelayUpSoon` holds the other side, and the rest fail without the fix.
