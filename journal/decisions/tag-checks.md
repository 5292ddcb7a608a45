# Checking tags quickly

Subject: Tags and the handoff

## Problem

Every candidate hello costs an Elligator decode and an X25519. libsodium does about 28,000 bare X25519 a second on one core of the
development machine (a Xeon with AVX-512 IFMA), and the aim was ten times that for a whole check.

Figures are microseconds a point in batches of 32, best of 2,000, beside libsodium at 36.3 in the same run.

| Attempt | Ladder | Decode | Against libsodium |
|---|---|---|---|
| 1. Eight lanes, 51-bit limbs, carries only before a product, one inversion a batch, one power for both the square test and the inverse (04abf94) | 5.53 | 0.61 | 6.3x |
| 2a. Fold the top half by 19 with additions only, to spare the one port that shifts and multiplies | 5.71 | 0.57 | 5.9x |
| 2b. With one shift and four additions | 5.01 | 0.50 | 6.8x |
| 2c. With the 64-bit multiply of AVX-512 DQ (115e18c, kept) | 4.56 | 0.54 | 7.1x |
| 3. Sixteen lanes, as two interleaved vectors, to hide latency | 4.48 | 0.43 | 7.4x |

The wrong guess was 2a: the port for 512-bit multiplies is the limit, but the longer chain cost more than it freed. Attempt 3
gains 4% and doubles the time of a lone check, which has a race to win, so it was not kept.

## What the limit really is

We had believed that the processor starts one IFMA instruction a cycle. Timed alone, it starts two, on the same two ports as every other
512-bit instruction. So an addition costs as much as a product, and what counts is the total: about 900 a ladder step, of which 385 multiply.

| Attempt | Ladder | Decode |
|---|---|---|
| Attempt 2c again, beside libsodium at 35 to 37 | 4.88 | 0.54 |
| 4. 52-bit limbs: no doubling of high halves, no masks, and the fold by IFMA. About 750 instructions a step | 4.33 | 0.77 |
| 5. The decode's four groups in step, since each square waits for the last (a3a2027, with 4) | 4.38 | 0.37 |
| 6. The step's statements ordered so that each carry overlaps a product (9da981d, kept) | 3.94 | 0.37 |

Ten times libsodium leaves 3.6 µs for everything. The instructions of the ladder alone take 3.5 at two a cycle, so no schedule reaches it.
A windowed Edwards multiplication needs about as many once its table is read in constant time, so it was not built.

## Without IFMA

Such taps used libsodium, at 0.81 to 0.85 times its bare rate. The ladder is now a template over its lanes, and AVX2 has four of them, in ten limbs of 25 and 26 bits.
Each row is the best of 300 batches on a busy Xeon, where libsodium took 55 µs.

| | Ladder, µs a point | Elligator |
|---|---|---|
| Products by inline assembly, sums left to the compiler | 34.1 | 3.3 |
| Product and sum in one piece of assembly, with a factor in memory | 32.2 | 5.1 |
| Each sum pinned to a register | 27.5 | 3.2 |
| That, with the intrinsic for all but the factor 19 (kept) | 26.1 | 3.1 |
| That, with products not inlined | 28.5 | 3.1 |

That is 1.85 times libsodium. On an EPYC without IFMA, three runs in turn gave only 1.21, 1.38 and 1.39 times for the whole check: ours takes as long there, and libsodium just 37 µs.
By count a step has about 1,950 vector instructions, so at three a cycle and 3 GHz a check cannot take under 16 µs. The step really had 17 KB of code, since ten limbs of two factors do not fit into 16 registers.

So limbs became doubles. Two fused multiply-adds give the high and the low half of a product of 51 bits exactly, which makes five limbs enough, and signed limbs need no chain of carries. The ten limbs were last in cc835ad.

| | Xeon: ladder; Elligator, µs (libsodium 46) | EPYC: the whole check against libsodium, three runs |
|---|---|---|
| Ten limbs of integers | 20.9; 2.2 | 1.21, 1.38, 1.39 |
| Five limbs of doubles (kept) | 15.0; 1.8 | 2.25, 2.25, 2.14 |

Pinning the sums to registers no longer gains anything. Chaining the high halves in floating point would save one instruction in five of each product; it was not built.

## The design that avoids it

A client with a tunnel uses one-time tokens, and a tap dismisses a hello without one in a single AES block, over a thousand times
faster than libsodium. Taps check tokens first, so a flood that swamps the ladder delays only new tunnels.

## Guard

A low-order point ends the ladder with z = 0, which would zero the shared inversion for its whole lane. Such a lane becomes 0 / 1 first.
`tests/crypto/ladder_test.cpp` fills half of each batch with those points.
