# Bug 671: at the daily cap a destination could still wait over a minute

**Found** by a reviewer (a model), in virtual time, in the fix of [bug 524](0524-a-blocked-farewell.md).

**How it shows.** No decoy with room upward works, and a quiet stream's user reaches the cap. The destination gets its error 58 s after the relay's last contact. No byte is lost or wrong.

| The listening visit pauses for | Contact after the program's reset | The destination waits |
|---|---|---|
| 2 s | 4 to 5 s | 62 to 63 s |
| 10 s | 13 to 20 s | 71 to 78 s |
| 25 s | 29 to 36 s | 87 to 94 s |
| 40 s | 49 to 63 s | 107 to 121 s |

**Cause.** The farewell starts, and the visit is left, only at a record from the relay.

**A worse case, fixed.** If the other decoys were resting, the farewell itself went to the listening decoy. Only older visits were left, so that one played to its end: contact went on for over 500 s in 7 of 32 runs.
Such a visit is now left 5 s later than the older ones, which can add a pause or two to the table's figures.

**Fix.** Timers decide, not the relay's records. Half a second after the cap a farewell's visit starts, and after 1.5 s every older visit is left unless the relay has acknowledged the farewell.
A farewell goes only on a visit that has room upward at once, also away from the cap, so the rule of 5 s is gone.

**Cost.** On a path of over about 300 ms the farewell is too late, and the older visits are cut short though it arrives.

**Test.** `SlowListener.AtTheDailyCapNoDestinationWaitsAMinute`.
