# Bug 762: seats swing where the pressure comes late and steeply (open)

**Found** while restoring a test of 0.4.0, that a crowd is let in only as far as it would fit once its load shows. Seats had replaced that forecast, and the test had gone with it.

**Showed** in a model with room for 100 turns, no pressure below 70, and a load that shows 2 s late. The seats rose to 132, were cut to 2, and did so again every 19 s.
In the [simulator's stations](../docs/overload.md#in-the-simulator) pressure rises sooner, and goodput holds.

**Cause.** Seats grow by a fifth to a third each second while there is no pressure, and nothing remembers where the last overload began. A shard that does not ration yet has no forecast at all.

**Lead.** Keep the number at which the pressure last passed 1, return quickly to most of it, and grow slowly near it.

**Test.** `SeatsTest.ACrowdIsSeatedOnlyAsFarAsItWouldFitOnceItsLoadShows`, expected to fail.
