# Bug 762: seats swing where the pressure comes late and steeply (open)

**Found** while restoring a test of 0.4.0, that a crowd is let in only as far as it would fit once its load shows. Seats had replaced that forecast, and the test had gone with it.

**Showed** in a model with room for 100 turns, no pressure below 70, and a load that shows 2 s late. The seats rose to 132, were cut to 2, and did so again every 19 s.
In the [simulator's stations](../../../docs/results.md#overload-in-the-simulator) pressure rises sooner, and goodput holds.

**Cause.** Seats grow by a fifth to a third each second while there is no pressure, and nothing remembers where the last overload began. A shard that does not ration yet has no forecast at all.

**Lead.** Keep the number at which the pressure last passed 1, return quickly to most of it, and grow slowly near it.

**Test.** `SeatsTest.ACrowdIsSeatedOnlyAsFarAsItWouldFitOnceItsLoadShows`, expected to fail.

**Tried,** for three minutes, as the most turns and the fewest after the first minute:

| Room for | 30 | 60 | 100 | 200 | 400 |
|---|---|---|---|---|---|
| Seats grow no faster in a calm than after an overload | 42, 2 | 67, 7 | 98, 15 | 187, 34 | 404, 102 |
| They also stop at a pressure of 0.75, and a long line adds less | 32, 8 | 58, 51 | 101, 30 | 195, 177 | 382, 345 |

The first passes the test, but only because its minute ends between two swings. The second is steadier, but seats then come back late after a long overload, and a noisy host rations for good. Neither was kept.

[A faster return](../../decisions/waiting-pages.md#the-targets-on-fresh-seeds) of seats after an overload did not end the swings either.
