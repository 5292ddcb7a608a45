# Bug 351: a paced upload outran the gate's resets, and the decoy was heard

**Found by** an independent tester (a model), on the running programs at 9f973d2.

**How it showed.** On split routes the owner's notices to the client's tap were lost, and nothing else. Clients whose kernel paces (BBR) uploaded through Apache.
The decoy's acknowledgements, and then its alert and FIN, reached the client once it had heard 128 KiB.

**Cause.** A tap that has only the watch forwards the upload. The gate answers each of the decoy's acknowledgements with a RST at that number, and Linux takes a RST only at the next byte that it expects.
CUBIC sends in bursts, and a RST lands in the pause between two. A paced upload has no pause, so the socket has always moved on. The rest is [bug 338](../open/0338-upload-behind-lost-resets.md), with no RST lost.

**Fix.** None of its own. That of bug 338 had been merged meanwhile, and its gate follows the upload by the owner's acknowledgements. What is left of that bug is left of this one.
The resets still miss such a socket, but silence does not rest on them.

A developer (a model) repeated it, with uploads of up to 3 MB a flow and 40 s for each row. Both builds had the first fix of bug 350, without which no tap loaded on that kernel.

| Clients | Before: flows heard | After | Most that the decoy acknowledged, after |
|---|---|---|---|
| BBR, on the lab's links | 1 of 214 | 0 of 249 | 129 KiB |
| BBR, 200 Mbit/s up, the decoy 80 ms from the taps | 34 of 232 | 0 of 197 | 158 KiB |
| CUBIC, on those links | 0 of 185 | not run | |
| BBR, 200 Mbit/s up, 40 ms, and every RST to the decoy lost | not run | 0 of 295 | 260 KiB |

Apache gives up at the first record that it cannot open. It acknowledged 340 KiB at most in any run, so the bound beyond 576 KiB is tested only on single taps.

**Cost.** That of bug 338.

**Test.** `OldSocket.OneThatOutrunsEachResetIsNeverHeardAtItsGate`.
