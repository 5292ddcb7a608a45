# How the lab and the simulators stall a machine

Subject: A relay's speed

**The problem.** On 80 real cells, hosts withheld up to 73% of a machine's time and 30% of pages failed. No benchmark on one machine showed that, so no cure could be judged.
A tester (a model) reproduced much of it with a patched simulator and a real-time hog on the node's core. Its stalled lab runs each lost 4,000 to 13,000 frames, so part of what they measured was the rig.

## How to stop a machine

| Way | Stops | Why not |
|---|---|---|
| `SIGSTOP` alone, as the promise check's `stalls` does | The daemon | A tap's data path and a relay's kernel go on, so a tap would hardly notice |
| A real-time hog on the node's cores | The daemon, and ports that threads poll | The relay's ports are polled in a softirq, which interrupts the hog. It also needs cores that only this node has, which the promise check's seven nodes lack, and two taps on one core stall together |
| A `plug` or `netem` queue | Frames | Not in every kernel, and not in the one that this was built on |
| **`SIGSTOP`, and the link simulators hold the host's frames** | The daemon, and all that frames set off | Chosen. The kernel's timers go on |

Only the last was built. One header, `lab/linksim/stalls.hpp`, turns a seed into the schedule for the links, for `lab-stall` and for both simulators, so nothing has to be told when a stall begins.

A cure that reads stolen time or a thread's wait for its core would see nothing on this bed. It would need the hog.

## Where the frames went

They were counted as sent and dropped by the taps' `west` and `backplane`, never by a link simulator or a queue. XDP sends past any queueing discipline, into the far end's ring of 256 frames.
The rig polled that ring from a thread on another core, so that its work would not count as the tap's. A tap that catches up fills the ring first: of 2,000 frames held for one stall, 1,744 were lost, which is all but 256.

In `bench stalls` those far ends are not polled. They run on the tap's core after each of its polls, which take 64 frames at most, and each of the tap's cores has a ring of its own. The same burst then loses none, though [a few frames can still go](../bugs/open/6223-the-rig-can-still-lose-a-taps-frames.md).
The price is that the taps' cores include that work. `bench relay` keeps its polled ends, since it reports the taps' cores and its figures are to stay comparable.

The case `near` keeps the backplane's far end polled too. Tags are thought to wait for a tick on polled ports (bug 5600), and taking one such port away might have flattered the product.

## What a page waits for

A page's state is read every 10 ms from the cores' private members, in two files that are compiled without access control. Accessors would have been tidier, but 0.6.0 has none, and the point is to time it beside later commits.
For the same reason `REFRACT_PRODUCT` now reaches the crowd and the simulator: they hold cores, and used to measure this checkout's whatever the variable said. This checkout's driver is compiled against the other's headers and libraries.
That works while both have the members that `bench/design_load` and `bench/crowd/waits.cpp` use.

Sampling runs on one thread between the simulator's rounds, so it is off unless `--waits` asks for it. Its cost at the fleet's full size was not measured.

## Wrong guesses

- That one ring would do once it was no longer polled. It did with one core for the taps. With four, on Linux 6.18, [stalled runs](../runs/stalls-of-060.md) still lost up to 14,000 frames there, and called themselves invalid. The likely cause is that a ring is emptied on the core that first filled it, while another goes on filling. With a ring for each core, a run at 4 pages a second with two cores for the taps lost none. That is weak evidence: the full size has not been run again.
- That three cores would do for a light load. With one core for the whole rig, the crowd fell seconds behind at two pages a second, on a virtual machine that lost a tenth of its time. Few frames were lost, so such a run could have passed for valid. Late links now make a run invalid too.
- That a backplane of 45 ms would only cost some handoffs. It is longer than the way to any decoy and back, so no flow is won at all.
