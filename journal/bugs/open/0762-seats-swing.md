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

**Tried again,** in the same model, as the fewest, the mean and the most turns in the second and third minute. The aim is 81% of the room.

| Room for | 30 | 100 | 400 | Seats 15 s after a long overload, of 85 | A noisy host rations for |
|---|---|---|---|---|---|
| As it is | 1, 17, 35 | 1, 40, 124 | 38, 218, 421 | 74 | 64 s |
| The gain stays low however long ago the overload was, and beyond the target seats only creep | 2, 17, 34 | 13, 66, 97 | 100, 307, 361 | 50 | 120 s |
| It also stays low near the count of the last overload ([patch](../../prototypes/seats-that-creep.patch)) | 4, 21, 30 | 12, 62, 94 | 132, 311, 364 | 48 | 110 s |

Both keep within the room, and neither ends the dips: no turn begins above a pressure of 1, and that lasts for the whole delay. Both come back more slowly, which a surge needs most, so neither was kept. On a real shard at ten times its users the turns stayed between 15 and 29.
