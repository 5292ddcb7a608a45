# Bug 429: a listener's last push comes tens of seconds late if its flow dies

**Found by** an independent tester (a model), on the running programs.

**How it showed.** Twelve users only listened, on long visits with no room upward, to 70 bytes every 2 s. After 200 s a firewall forgot the open flows, and one last message was sent.
Six users waited 20 to 33 s for it. Version 0.3.0 has the bug too: 4 of 12 waited 19 to 47 s. In another run one user had nothing after 65 s, but the machine seems to have paused during that run, which was not repeated.
With no fault the wait was 2 s at most, and after only 5 s of pushes 3 s. It did not show in one run with 540 s of pushes, nor in the `--get-only` lab. No byte was lost or wrong, and no stream was reset.

**Cause.** With no room upward no push is acknowledged, so `Ledger::expire` counts each as lost after 5 s, again and again. Once they are more than 5 s of records can carry, the queue of lost frames never empties.
`Tunnel::lose` does not tell the one frame that is really lost from those that the client's TCP took long ago. Both of its branches fail:

| The stream holds | Lost frames join the queue | The push that is really lost |
|---|---|---|
| Up to 6 KiB | At the front | Is overtaken by each frame that expires later, for as long as no ack comes |
| More | At the back | Waits for one round of all the others |

No later byte shows the client a gap, so it starts no visit with room. That last step is from reading the code. The rest was measured on a bare tunnel, below, where no ack ever comes.

**Attempts,** in virtual time, with two records of 120 bytes a second. The figures count the new flow's records until the push has arrived.

| Earlier pushes | 2 | 10 | 20 | 40 | 80 | 100 | 270 |
|---|---|---|---|---|---|---|---|
| As it is | 2 | 10 | none in 1,000 | none in 1,000 | none in 1,000 | 78 | 254 |
| Lost frames always join at the back | 1 | 1 | 9 | 29 | 67 | 89 | 254 |
| That, and an ended flow's undelivered frames go to the front | 1 | 1 | 1 | 1 | 1 | 1 | 1 |

The second attempt passed the tunnel's other unit tests. It was not kept, since it came too late to be tried in the simulator, with the client or on the running programs. It takes the front of the queue from short streams,
which were given it for censors that break every flow. Nor does it cover a frame that is written off by a last ack, or one that expires before its flow ends.

**Fix.** A frame that expires after the peer's TCP took it is marked, and its later copies keep the mark. `Resends` sends all unmarked frames first, and within each sort short streams first, in order.
To judge each copy by itself would not do: while a flow is dead, the old pushes are sent into it too, and would all look lost. A forged acknowledgement now puts a frame behind other lost ones, and still ahead of new data.

**Tests.** `UnansweredPushes.*`.
