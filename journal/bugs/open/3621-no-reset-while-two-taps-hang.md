# Bug 3621: a dead flow draws no reset through a slow tap (open)

**Found by** `./run bench promises --part routed --seed 2 --clients 4 --seconds 160`: five to twelve `unanswered` flows in one episode, and none or one with no warden.

**How it shows.** The flows' gate hung, and their owner gave them up 2.2 s later. From 3.6 s on, the only link left was that of a tap whose backplane took 250 ms there and back. The client's tries at 4.2 and 8.5 s drew nothing, and the next, after the repair, drew the reset. No decoy was heard.

**Cause.** Only a relay can time a reset, and a tap drops one that is over 200 ms late, since [a kernel answers at once or never](../../decisions/dead-flows.md). A warden adds cases because handoffs go on beside the first dead tap, so that there are flows to die with the second.

**Tried.** The warden now brings a link back sooner while its group waits. In that episode the first one opened at 17.7 s instead of 18.3, and the late tries still came before it. With no grace before a drain there were twelve.

**Why it stays.** A late reset is as unlike the decoy as none. The tap's daemon could send such resets itself, which was not built.
The simulator's judge counts a slow tap as one that reaches no relay, under clause `no-answer`. The lab's judge does not, and was left so.

**Test.** `Warden.ADeadFlowDrawsAResetThroughTheLastLinkEvenIfItsTapIsSlow`, expected to fail.
