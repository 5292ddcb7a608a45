# Bug 350: the kernel refused the tap's program as too large

**Found by** a developer (a model) while timing a benchmark at 9f973d2.

**How it showed.** No tap started: "BPF program is too large. Processed 1000001 insn", for `tap_backplane`. It repeated every time on Linux 6.18.44. Debian's 6.1, 6.12 and 7.3 loaded the same object, so a newer kernel is not the safer one.

**Cause.** The verifier walks inlined code again for each state that reaches it and that it cannot prove to be covered by an earlier one. Fix after fix had added branches ahead of long loops, and nothing watched the count: b66f7db already took 691,000.
The log ended in `has_accepted_other`, but that was only where the million ran out. The largest share was the archive's search, 128 steps walked over 100 times.

**Fix.** Such code is in global functions, which are verified once. `REFRACT_VERIFIED_ONCE` makes one anywhere in the path, and is a plain inline function in user space. It also replaces the callbacks by which three earlier ones were handed down.

| Instructions verified for `tap_backplane` | 6.1.197 | 6.12.117 | 6.18.44 | 7.3.11 |
|---|---|---|---|---|
| Before (4782fb5) | 394,000 | 560,000 | Refused | 508,000 |
| The searches for a later handshake and for a free way | | | 854,000 | |
| And the archive's search (4db32b1) | 238,000 | 299,000 | 305,000 | 278,000 |
| And a notice's effect, with its reply | 215,000 | 220,000 | 218,000 | 185,000 |
| **And a stray's forwarding** | 173,000 | 187,000 | 185,000 | 192,000 |

The walk over IPv6 extensions is one too. On 6.18 that takes `tap_decoy` from 270,000 to 129,000, and `tap_client` from 139,000 to 96,000. `tap_egress` takes 165,000 on 6.1, and 29,000 on the others.

**What lost.** The whole request as one global function gained nothing (306,000). A stray's forwarding without the notice's effect made it worse (423,000): the count turns on how the compiler lays out registers.

**Cost.** No new call for an ordinary frame or an Emit. A notice makes one to four calls, and a recall, a stray or an unusual IPv6 packet one more than it did. Each looks up two arrays. Those calls were not timed by themselves.

Untagged traffic shows no cost against 0.3.0. These are three runs of each in turn of `./run bench tap --only standard --seed 7101`, with `LINK_GBPS` at 20, on a 32-core EPYC VM with Linux 6.18.44.
No frame was harmed. Every run missed the targets for tags found, flows sent (5.8 million) and rate (19.9 Gbps). In the first run of 0.3.0 the VM waited 29 s for its host.

| | 0.3.0 | 8c93a75 |
|---|---|---|
| Flat out, Gbps (the wire) | 45.9 (70.3), 54.0 (79.0), 50.4 (75.9) | 48.4 (71.6), 51.6 (74.8), 50.6 (76.4) |
| µs added at p99, median round | 25.2, 11.3, 13.5 | 10.6, 12.0, 9.7 |
| The same, worst round | 26.3, 16.3, 23.7 | 16.0, 14.9, 11.3 |
| Tags found, % | 96.04, 99.69, 99.78 | 99.87, 99.83, 99.78 |
| Memory, MB; the growth is from earlier fixes | 1,981 | 3,171 |

**Seen on the way.** On Debian's 6.12.117 every test that needs the tap's answer fails, with the old code too. The tap's veth counts each as `XDP_TX`, and the far end, which has GRO on and no program, never gets it. A program that only returns `XDP_TX` loses its frames there likewise, and not on 7.3. Nothing was changed for it.

**Test.** `Verifier.WalksEachProgramWellWithinItsLimit` holds every program under 300,000. The old code exceeds that on all four kernels.

**Later.** Nothing ran that test on another kernel, and within two days fixes had taken `tap_decoy` to 330,000 on 6.1, and 203,000 on 6.18. `./run test` now boots 6.1, 6.12 and 6.18. With the decoy's
reset as a global function it takes 128,000 to 130,000 on all of them, and on 7.2. A silenced packet pays one more call; no other does. The far ends of the tests' veths now run a program that passes
everything, and all 163 tests pass on those kernels. The guest's clock counts instructions (`-icount`), which takes 50 to 65 s in place of 35 to 45, but makes the host's load invisible to the tests.
`refract-tap --check` had only probed for one helper, and so approved a host on which the tap could not start. It now loads the programs.
