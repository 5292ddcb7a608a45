# Bug 2300: a succession left a mark in two flows' headers (open)

**Found by** the promise check, on seed 419263.

**How it showed.** As one `old_epoch` in `overlapping` 419263, and one flow with a break in its headers in `crashes` 419264. In the first, the owner was paused for 1 s and woke 3 ms after the successor's claim. A packet 0.5 s later skipped an IP ID. The flow ended normally. No capture was kept.

**No packet of the deposed relay passed.** Such a packet has an IP ID that the successor uses too, so the count would repeat or go back. It only skipped. The judge calls any break after a pause `old_epoch`.

**The likely cause is [bug 3960](3960-a-doubting-successor-skips-ip-ids.md):** a successor that has just started holds back its first packets, and their IP IDs are gone. The simulator plays the first case in virtual time:

```sh
refract-sim --seed 7150 --loss 0 --quiet 30 --busy 6 --users 8 --fault-gap 250 --trace 365 \
  --faults kill-relay,pause-relay,pause-relay,pause-relay,wipe-tap
```

| Seconds | What happens |
|---|---|
| 4.40 | The owner is paused. Its last packet had the IP ID 32185 |
| 4.45 to 5.30 | Another relay restarts, and two taps are wiped, but not the gate |
| 5.41 | That relay claims the flow, 1.01 s after the pause began. It has the gate drop its first packet |
| 5.66 | The client has tried again, and hears the IP ID 32187 |

The claim comes after 1 s since a paused relay's kernel still answers the gate. So in the lab, whose longest pauses are 1 s, it is no coincidence that the owner woke just then.
In 201 such runs, at least nine flows skipped an IP ID after they were taken from a paused relay. Two were read, and both went so. With kills alone the same rule made all three skips of 24 runs, which fits the second case.

**A wrong guess.** Two labs that only paused relays did not reproduce it, in 1,060 successions. Neither had a relay that had just started, so neither could. The case was then put down to the race of [bug 1429](1429-deposed-relay-suspected.md).
That race, or a loss that the successor played on purpose, would leave the same record. So the cause of these two flows cannot be proved.

**Test.** That of bug 3960.
