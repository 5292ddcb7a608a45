# Bug 3490: a flow that had met a queue was answered sooner than its decoy could

**Found by** a second reader (a model) of [queued paths](../../decisions/queued-paths.md), before any release had it. The simulator has one fixed way to each decoy, and so could not show it.

**How it showed,** in virtual time.

1. A route had paths of 10 and 30 ms, and a third of its flows took the longer. A flow with trips of 38 and 34 ms lay near neither, and got the median of all samples as its least distance. It could then follow other flows down to 10 ms.
2. A way had grown from 10 to 40 ms. A SYN-ACK that answered an earlier SYN showed 6 ms, which became the route's latest trip, and a queued flow fell from 40 to 10 ms.
3. That SYN-ACK's own flow was played at 10 ms too, though its hello had shown 40. This was so before that change as well.

**Fix.** A trip that lies near no path belongs to the longest one below it that has an eighth of the route's samples. Only a flow whose timestamps pair its SYN and SYN-ACK sets the latest trip, and a SYN-ACK that echoes another SYN counts for nothing.

The eighth was chosen, not measured. With no such share, the scattered samples of any queue would pass for paths, and no flow would speed up as its queue drains.

**Tests.** `DistancesTest.AQueueOnTheLongerOfTwoPaths*`, `TooSoon.NorWithASynAckThatMayAnswerAnEarlierSyn` and `TooSoon.AnEchoOfAnEarlierSynDoesNotHide*`.
